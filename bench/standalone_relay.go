//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
	"github.com/relaymesh/relaymesh/internal/wait"
)

var addressPattern = regexp.MustCompile(`(?s) listen=(\S+) peer_listen=(\S+).* admin_listen=(\S+)`)

// standaloneRelay is a `relaymesh relay --dev` process.
type standaloneRelay struct {
	processes                                *runner.ProcessGroup
	directory                                string
	clientAddress, peerAddress, adminAddress string
}

// waitUntil polls isDone for up to readyTimeout.
func waitUntil(ctx context.Context, description string, isDone func() bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("timeout after %v", readyTimeout))
	defer cancel()
	for !isDone() {
		if err := sleepUnlessCancelled(ctx, 10*time.Millisecond); err != nil {
			return fmt.Errorf("waiting for %s: %w", description, err)
		}
	}
	return nil
}

func sleepUnlessCancelled(ctx context.Context, duration time.Duration) error {
	wait.Sleep(ctx, duration)
	return context.Cause(ctx)
}

// startRelay adds the arguments of a relay to command, which ends with the binary, and returns once
// the relay has logged its addresses. Its exit calls cancel.
func (r *standaloneRelay) startRelay(ctx context.Context, cancel context.CancelCauseFunc, command *exec.Cmd, flags ...string) error {
	logFile, err := os.Create(filepath.Join(r.directory, "relay.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	const freePort = "127.0.0.1:0"
	command.Args = slices.Concat(command.Args, []string{"relay", "--dev", "--listen", freePort, "--peer-listen", freePort, "--admin-listen", freePort}, flags)
	command.Stdout, command.Stderr = logFile, logFile
	exited, err := r.processes.StartProcess(command)
	if err != nil {
		return err
	}
	go func() {
		<-exited
		cancel(fmt.Errorf("the relay exited; see %s", logFile.Name()))
	}()
	return waitUntil(ctx, "the relay's addresses", func() bool {
		log, _ := os.ReadFile(logFile.Name()) // An unreadable log has no match.
		match := addressPattern.FindStringSubmatch(string(log))
		if match != nil {
			r.clientAddress, r.peerAddress, r.adminAddress = match[1], match[2], match[3]
		}
		return match != nil
	})
}

// saveProfile saves the relay's /debug/pprof/QUERY as fileName.
func (r *standaloneRelay) saveProfile(ctx context.Context, query, fileName string) error {
	return admin.Client{Address: r.adminAddress}.SaveProfile(ctx, query, filepath.Join(r.directory, fileName))
}
