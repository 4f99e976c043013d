//go:build unix

package cpuload

import (
	"syscall"
	"time"
)

// ReadCPUTime returns the CPU time that the process has used.
func ReadCPUTime() time.Duration {
	if IsTimeVirtual() {
		return 0
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
