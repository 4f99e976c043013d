package testsupport

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const processTimeout = time.Minute

// RunCommand runs command to completion, and returns its trimmed output.
func RunCommand(t *testing.T, command *exec.Cmd, expectedExitCode int) string {
	t.Helper()
	output, err := command.CombinedOutput()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%q: %v\n%s", command.Args, err, output)
	return strings.TrimSpace(string(output))
}

// Process is a process that ends with its test, which prints the process's log if it has failed.
type Process struct {
	*os.Process
	log *OutputBuffer
}

// StartProcess starts command. The log is its standard error, and its standard output unless that is
// set. At the end of the test, stop asks the process to exit; if stop is nil the process is killed.
func StartProcess(t *testing.T, command *exec.Cmd, stop func() error) Process {
	t.Helper()
	log := &OutputBuffer{}
	if command.Stderr = log; command.Stdout == nil {
		command.Stdout = log
	}
	require.NoError(t, command.Start())
	if stop == nil {
		stop = command.Process.Kill
	}
	t.Cleanup(func() {
		_ = stop() // The test may have stopped it already.
		defer time.AfterFunc(processTimeout, func() { _ = command.Process.Kill() }).Stop()
		_ = command.Wait()
		if t.Failed() {
			t.Logf("log of %s %q:\n%s", filepath.Base(command.Path), command.Args[1:], log.GetTail())
		}
	})
	return Process{command.Process, log}
}

// WrapLog returns a Process that has only a log, for a relay that runs in the test's process.
func WrapLog(log *OutputBuffer) Process { return Process{log: log} }

// GetLog returns the log so far.
func (p Process) GetLog() string { return p.log.String() }

// WaitForLog returns the submatches of the first match of pattern in the log.
func (p Process) WaitForLog(t *testing.T, pattern string) []string {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Regexp(t, pattern, p.GetLog()) }, processTimeout, 20*time.Millisecond)
	return regexp.MustCompile(pattern).FindStringSubmatch(p.GetLog())[1:]
}

// WaitForRelayAddresses returns the addresses that `relaymesh relay` has bound.
func (p Process) WaitForRelayAddresses(t *testing.T) (clientAddress, peerAddress, adminAddress string) {
	t.Helper()
	addresses := p.WaitForLog(t, `(?s) listen=(\S+) peer_listen=(\S+)\s.*admin_listen=(\S+)\s`)
	return addresses[0], addresses[1], addresses[2]
}
