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

// holdProgram makes the process of command wait for a line of input before it becomes the program. It exits if this process does first.
func holdProgram(command *exec.Cmd) {
	const script = `read -r _ && exec "$@" </dev/null`
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", script, "sh", command.Path}, command.Args[1:]...)
}

// IsProcessRunning implements Operator. A process that leads no session has only inherited the ID, and a zombie has exited.
func (Commands) IsProcessRunning(processID int) bool {
	sessionID, err := unix.Getsid(processID)
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	return err == nil && sessionID == processID && !bytes.Contains(status, []byte("\nState:\tZ"))
}
