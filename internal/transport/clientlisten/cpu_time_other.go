//go:build !unix

package clientlisten

import "time"

// readProcessTimes reports no CPU time, which leaves the scheduling delay as the only sign of overload.
func readProcessTimes() (now time.Time, cpuTime time.Duration) { return time.Now(), 0 }
