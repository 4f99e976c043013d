//go:build !linux

package bootclock

import "time"

// readSystemSuspended returns 0, because only Linux reports its suspends here.
func readSystemSuspended() time.Duration { return 0 }
