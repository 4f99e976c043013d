//go:build linux

package runner

import (
	"context"
	"fmt"
	"os"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// Kinds of the lab's child processes, other than relays.
const (
	WorkerEmulator = "emulator"
	WorkerCPULoad  = "cpu-load"
)

// RunWorker is the body of the process that Options.BuildWorkerCommand describes.
func RunWorker(ctx context.Context, kind string) error {
	switch kind {
	case WorkerEmulator:
		return netem.ServeClient(os.Stdin, os.Stdout)
	case WorkerCPULoad:
		for ctx.Err() == nil { //nolint:revive // The empty loop is the load.
		}
		return nil
	}
	return fmt.Errorf("unknown worker kind %q", kind)
}
