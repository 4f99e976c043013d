//go:build !unix

package rollout

import (
	"os"
	"os/exec"
)

func isolateProcessGroup(*exec.Cmd) {}

func lockLog(*os.File) error { return nil }

func isProcessRunning(processID int) bool {
	process, err := os.FindProcess(processID)
	return err == nil && process.Release() == nil
}
