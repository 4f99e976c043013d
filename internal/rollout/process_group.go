//go:build unix

package rollout

import (
	"os/exec"
	"syscall"
)

// isolateProcessGroup keeps the terminal's SIGINT and SIGHUP from a deployment in
// progress, and makes its timeout end its children too, such as an ssh of a script.
func isolateProcessGroup(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}
