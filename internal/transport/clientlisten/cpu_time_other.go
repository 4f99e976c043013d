//go:build !unix

package clientlisten

import "time"

// readCPUTime reports no CPU time, which leaves the scheduling delay as the only sign of overload.
func readCPUTime() time.Duration { return 0 }
