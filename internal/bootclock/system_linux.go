package bootclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSystemSuspended returns for how long the system has been suspended since its boot, or 0 if that is unknown.
// A preemption between the two readings lowers a sample, so it takes the highest of three.
func readSystemSuspended() (suspended time.Duration) {
	for range 3 {
		var boot, monotonic unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) == nil && unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) == nil {
			suspended = max(suspended, time.Duration(boot.Nano()-monotonic.Nano()))
		}
	}
	return suspended
}
