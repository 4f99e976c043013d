//go:build !unix

package rollout

import (
	"os"
	"os/exec"
)

func isolateProcessGroup(*exec.Cmd) {}

func holdProgram(*exec.Cmd) {}

// IsProcessRunning implements Operator.
func (Commands) IsProcessRunning(processID int) bool {
	process, err := os.FindProcess(processID)
	return err == nil && process.Release() == nil
}
