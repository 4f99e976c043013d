package rollout

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
)

const (
	// protocolVariable tells the deploy command which peer protocol the relay is to run.
	protocolVariable = "RELAYMESH_ROLLOUT_PROTOCOL"
	// healthLogName cannot be that of a relay, whose name begins with a letter or digit.
	healthLogName   = "_health"
	outputTailBytes = 300
)

// Commands runs the operator's programs, without a shell. Their output goes to
// files in Directory and not to pipes, so they complete even if the rollout is killed.
type Commands struct {
	Directory Directory
	// DeployCommand gets the name of one relay as a further argument.
	DeployCommand []string
	// HealthProgram gets the names of a batch as arguments. It may be empty.
	HealthProgram string
	Timeout       time.Duration
}

// StartDeployment implements Operator.
func (c Commands) StartDeployment(name, protocol string) (processID int, waitForExit func() error, err error) {
	if err := identity.ValidateName(name); err != nil { // It is from an unauthenticated admin server.
		return 0, nil, err
	}
	return c.startProgram(name, slices.Concat(c.DeployCommand, []string{name}), protocolVariable+"="+protocol)
}

// FindDeployment implements Operator.
func (c Commands) FindDeployment(name string, processID int) string {
	if processID != 0 {
		if isProcessRunning(processID) {
			return fmt.Sprintf("process group %d", processID)
		}
	} else if log, err := os.Open(c.getLogPath(name)); err == nil {
		defer log.Close()
		if lockLog(log) != nil {
			return "the processes that have " + log.Name() + " open"
		}
	}
	return ""
}

// CheckHealth implements Operator.
func (c Commands) CheckHealth(names []string) error {
	if c.HealthProgram == "" {
		return nil
	}
	_, waitForExit, err := c.startProgram(healthLogName, slices.Concat([]string{c.HealthProgram}, names))
	if err != nil {
		return err
	}
	return waitForExit()
}

func (c Commands) getLogPath(logName string) string {
	return filepath.Join(string(c.Directory), logName+".log")
}

func (c Commands) startProgram(logName string, arguments []string, variables ...string) (processID int, waitForExit func() error, err error) {
	_ = os.Remove(c.getLogPath(logName)) // A process that an earlier command has left running can hold its lock.
	log, err := os.Create(c.getLogPath(logName))
	if err != nil {
		return 0, nil, err
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), c.Timeout, fmt.Errorf("timeout after %v", c.Timeout))
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), variables...)
	isolateProcessGroup(command)
	if err = lockLog(log); err == nil {
		err = command.Start()
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		cancel()
		_ = log.Close()
		return 0, nil, err
	}
	return command.Process.Pid, func() error {
		defer cancel()
		defer log.Close()
		err := command.Wait()
		if err == nil {
			return nil
		}
		return fmt.Errorf("%s: %w; %s ends with %q", arguments[0], cmp.Or(context.Cause(ctx), err), log.Name(), readLastLine(log))
	}, nil
}

func readLastLine(log *os.File) string {
	size, _ := log.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(log, max(0, size-outputTailBytes), outputTailBytes))
	text := strings.TrimSpace(string(tail))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
