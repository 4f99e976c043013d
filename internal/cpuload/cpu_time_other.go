//go:build !unix

package cpuload

import "time"

// ReadCPUTime reports no CPU time, which leaves the scheduling delay as the only sign of overload.
func ReadCPUTime() time.Duration { return 0 }
