//go:build linux

package main

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/relaymesh/relaymesh/bench/bird"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

type birdCommand struct {
	Flags comparisonFlags `embed:"" set:"peer=bird" set:"relays=600" set:"names=40000" set:"burst=5000"` //nolint:staticcheck // kong reads repeated tags.
	Bird  string          `default:"/usr/sbin/bird" help:"BIRD 2 executable (Debian package bird2)."`
}

func (c *birdCommand) Run(ctx context.Context, settings *environment) error {
	return c.Flags.compareSystems(ctx, settings, false, c.Bird, system{name: "bird", runTrace: c.runTrace})
}

func (c *birdCommand) runTrace(ctx context.Context, _ *trace.Trace, directory string) error {
	worker := exec.CommandContext(ctx, selfPath, "worker", workerBird, c.Bird, filepath.Join(directory, trace.FileName))
	worker.Stderr, worker.SysProcAttr = os.Stderr, bird.GetNamespaceAttributes()
	worker.Cancel = func() error { return worker.Process.Signal(syscall.SIGTERM) }
	if err := worker.Start(); err != nil {
		return fmt.Errorf("create a user and a network namespace: %w", err)
	}
	return worker.Wait()
}
