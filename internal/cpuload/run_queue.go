package cpuload

import "runtime/metrics"

// CountRunnableGoroutines returns the approximate number of goroutines that wait for a processor.
func CountRunnableGoroutines() int {
	if IsTimeVirtual() {
		return 0
	}
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}
