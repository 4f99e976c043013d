//go:build unix

package main

import (
	"os"
	"syscall"
)

// cordonSignals maps each signal to the argument of Relay.SetCordoned.
var cordonSignals = map[os.Signal]bool{syscall.SIGUSR1: true, syscall.SIGUSR2: false}
