//go:build !unix

package rollout

import "os/exec"

func isolateProcessGroup(*exec.Cmd) {}
