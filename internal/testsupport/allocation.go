package testsupport

import "runtime"

// MeasureAllocatedBytes returns what the process allocates during action. The test must not run in parallel with another.
func MeasureAllocatedBytes(action func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}
