package cpuload

import "time"

// IsTimeVirtual reports whether the caller runs in a bubble of testing/synctest, the only place where the clock has no
// monotonic reading. Work takes no time there, so this package reports no load.
func IsTimeVirtual() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal ignores the monotonic reading.
}
