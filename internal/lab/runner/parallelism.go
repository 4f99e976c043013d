//go:build linux

package runner

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	parallelismInterval = 250 * time.Millisecond
	// All processors are used from burstLead before a storm or fault until burstDuration after it.
	burstLead, burstDuration = sampleLead, 750 * time.Millisecond
	// A storm is more than stormEventCount events within stormWindow.
	stormEventCount, stormWindow = 50, 50 * time.Millisecond
	// A processor count is kept while its utilization is within these bounds.
	minUtilization, maxUtilization = 0.45, 0.7
	minProcessorCount              = 2
)

// maxProcessorCount is the GOMAXPROCS with which the process started.
var maxProcessorCount = runtime.GOMAXPROCS(0)

// listBurstTimes returns the times of the storms and faults of all hosts, in order.
func listBurstTimes(events []trace.Event) (burstTimes []time.Duration) {
	for index := range events {
		event := &events[index]
		isFault := event.Type.HasLink() || event.Type.HasRelay() && !event.Type.HasName()
		isStorm := index >= stormEventCount && events[index-stormEventCount].Time >= max(event.Time-stormWindow, 0)
		if event.Time >= 0 && (isFault || isStorm) {
			burstTimes = append(burstTimes, event.Time)
		}
	}
	return slices.Compact(burstTimes)
}

// isNearBurst reports whether a storm or fault of the trace is due within burstLead, or was within burstDuration.
func (r *run) isNearBurst() bool {
	now := getTime() - r.timeZero
	next, _ := slices.BinarySearch(r.plan.burstTimes, now-burstDuration)
	return next < len(r.plan.burstTimes) && r.plan.burstTimes[next] <= now+burstLead
}

// adjustParallelism fits GOMAXPROCS to the load of the publishers and subscribers until ctx ends, except around storms
// and faults. With idle processors, each handover between goroutines wakes a thread, which doubles the cost of a lone
// packet. See journal/lab-clients.md.
func (r *run) adjustParallelism(ctx context.Context) error {
	defer runtime.GOMAXPROCS(maxProcessorCount)
	var previousTime, previousCPUTime time.Duration
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, parallelismInterval) {
		usage, err := readProcessUsage(os.Getpid())
		if err != nil {
			return err
		}
		now, processorCount := getTime(), maxProcessorCount
		if previousTime > 0 && !r.isNearBurst() {
			usedCores := float64(usage.cpuTime-previousCPUTime) / float64(now-previousTime)
			processorCount = min(chooseProcessorCount(runtime.GOMAXPROCS(0), usedCores), maxProcessorCount)
		}
		runtime.GOMAXPROCS(processorCount)
		previousTime, previousCPUTime = now, usage.cpuTime
	}
	return nil
}

// chooseProcessorCount prefers currentCount, since a change stops all goroutines.
func chooseProcessorCount(currentCount int, usedCores float64) int {
	if utilization := usedCores / float64(currentCount); utilization >= minUtilization && utilization <= maxUtilization {
		return currentCount
	}
	return max(int(math.Ceil(usedCores/maxUtilization)), minProcessorCount)
}
