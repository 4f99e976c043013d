//go:build unix

package rollout

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// isolateProcessGroup keeps the terminal's SIGINT and SIGHUP from a deployment in
// progress, and makes its timeout end its children too, such as an ssh of a script.
func isolateProcessGroup(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}

// lockLog takes a lock that lasts while any process has this opening of log, as the program that inherits it does.
func lockLog(log *os.File) error { return unix.Flock(int(log.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// isProcessRunning is false for a process that leads no session, which has only inherited the ID, and for a zombie.
func isProcessRunning(processID int) bool {
	sessionID, err := unix.Getsid(processID)
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	return err == nil && sessionID == processID && !bytes.Contains(status, []byte("\nState:\tZ"))
}
