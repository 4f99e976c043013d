//go:build linux

// Command bench compares relaymesh with BIRD and moq-relay, and measures restarts,
// growth and many client sessions. README.md describes the method.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/relaymesh/relaymesh/bench/bird"
	"github.com/relaymesh/relaymesh/internal/lab/runner"
)

const (
	// relayNice keeps the relays of every system from delaying the clients that measure them.
	relayNice = 10
	// minAvailableBytes ends a benchmark before the kernel's out-of-memory killer does.
	minAvailableBytes = 1 << 30
)

type commandLine struct {
	environment
	Bird          birdCommand          `cmd:"" help:"Compare with BIRD 2 on the same graph and workload."`
	Moq           moqCommand           `cmd:"" help:"Compare with moq-relay on the same graph, workload and clients."`
	Restart       restartCommand       `cmd:"" help:"Measure the time in which a restarted relay shows all names."`
	Growth        growthCommand        `cmd:"" help:"Run the production scenario at several sizes, and print CSV."`
	Announcements announcementsCommand `cmd:"" help:"Measure the storms, cold table, CPU time and memory of 600 relays, beside another build."`
	Chart         chartCommand         `cmd:"" help:"Print the SVG chart of a growth table."`
	Edge          edgeCommand          `cmd:"" help:"Measure one relay under clients with a connection each, beside another build and moq-relay."`
	EdgeTrial     edgeTrialCommand     `cmd:"" hidden:""`
	Herd          herdCommand          `cmd:"" help:"Measure a relay on one core, and its established tenant, while many clients dial at once."`
	HerdRole      herdRoleCommand      `cmd:"" hidden:""`
	Tracks        tracksCommand        `cmd:"" help:"Measure two linked relays with many tracks, at and beyond their limits."`
	Worker        workerCommand        `cmd:"" hidden:""`
}

// environment holds the flags of all benchmarks.
type environment struct {
	Out       string `type:"path" placeholder:"DIRECTORY" help:"Keep traces, histories, logs and profiles here (default: a temporary directory, removed after success)."`
	Relaymesh string `type:"existingfile" placeholder:"FILE" help:"Build of relaymesh to measure (default: built from this module)."`
}

// runBenchmark calls run with Out and Relaymesh set, and cancels it if the machine runs out of memory.
func (e *environment) runBenchmark(ctx context.Context, run func(context.Context) error) (err error) {
	isTemporary := e.Out == ""
	if isTemporary {
		e.Out, err = os.MkdirTemp("", "relaymesh-bench-")
	}
	if err = cmp.Or(err, os.MkdirAll(e.Out, 0o755)); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	if e.Relaymesh == "" {
		e.Relaymesh = filepath.Join(e.Out, "relaymesh")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", e.Relaymesh, "github.com/relaymesh/relaymesh/cmd/relaymesh").CombinedOutput(); err != nil {
			return fmt.Errorf("build relaymesh (run inside the module, or pass --relaymesh): %w\n%s", err, output)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			if availableBytes, err := runner.ReadAvailableMemory(); err == nil && availableBytes < minAvailableBytes {
				cancel(fmt.Errorf("only %d MiB of memory are left; use a smaller size", availableBytes>>20))
			}
		}
	}()
	if err := run(ctx); err != nil {
		return fmt.Errorf("%w\noutput directory: %s", cmp.Or(context.Cause(ctx), err), e.Out)
	}
	if isTemporary {
		return os.RemoveAll(e.Out)
	}
	return nil
}

const workerBird = "bird"

// workerCommand is a child process: one of the lab's workers, or the BIRD run in its network namespace.
type workerCommand struct {
	Kind       string `arg:""`
	Executable string `arg:"" optional:""`
	TracePath  string `arg:"" optional:""`
}

func (c *workerCommand) Run(ctx context.Context) error {
	if c.Kind == workerBird {
		return bird.RunTrace(ctx, bird.Options{Executable: c.Executable, TracePath: c.TracePath, NiceIncrement: relayNice})
	}
	return runner.RunWorker(ctx, c.Kind)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var flags commandLine
	command := kong.Parse(&flags, kong.Name("bench"), kong.BindTo(ctx, (*context.Context)(nil)), kong.Bind(&flags.environment))
	command.FatalIfErrorf(command.Run())
}
