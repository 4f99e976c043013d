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
	// All processors are used from burstLead before a storm or fault until the promises' limit after it.
	burstLead, burstDuration = 2 * parallelismInterval, 5 * time.Second
	// A processor count is kept while its utilization is within these bounds.
	minUtilization, maxUtilization = 0.45, 0.7
	minProcessorCount              = 2
)

// maxProcessorCount is the GOMAXPROCS with which the process started.
var maxProcessorCount = runtime.GOMAXPROCS(0)

// listBurstTimes returns the times of the storms and faults of all hosts, in order.
func listBurstTimes(events []trace.Event) (burstTimes []time.Duration) {
	firstIndex := 0
	for index := range events {
		event := &events[index]
		if event.Time != events[firstIndex].Time {
			firstIndex = index
		}
		isFault := event.Type.HasLink() || event.Type.HasRelay() && !event.Type.HasName()
		if event.Time >= 0 && (isFault || index-firstIndex+1 == stormEventCount) {
			burstTimes = append(burstTimes, event.Time)
		}
	}
	return burstTimes
}

// adjustParallelism fits GOMAXPROCS to the clients' load until ctx ends, except around storms and
// faults. With idle processors, each handover between goroutines wakes a thread, which doubles
// the cost of a lone packet. See journal/steady-cpu.md.
func (r *run) adjustParallelism(ctx context.Context) error {
	defer runtime.GOMAXPROCS(maxProcessorCount)
	burstTimes := listBurstTimes(r.plan.Events)
	var previousTime, previousCPUTime time.Duration
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, parallelismInterval) {
		usage, err := readProcessUsage(os.Getpid())
		if err != nil {
			return err
		}
		now, processorCount := getTime(), maxProcessorCount
		next, _ := slices.BinarySearch(burstTimes, now-r.timeZero-burstDuration)
		if previousTime > 0 && (next == len(burstTimes) || now-r.timeZero < burstTimes[next]-burstLead) {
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
