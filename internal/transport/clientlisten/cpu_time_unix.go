//go:build unix

package clientlisten

import (
	"syscall"
	"time"
)

func readProcessTimes() (now time.Time, cpuTime time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
