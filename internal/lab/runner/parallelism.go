//go:build linux

package runner

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	parallelismInterval = 250 * time.Millisecond
	// All processors are used from burstLead before a storm or fault until burstDuration after it.
	burstLead, burstDuration = sampleLead, 750 * time.Millisecond
	// A storm is more than stormEventCount events within stormWindow.
	stormEventCount, stormWindow = 50, 50 * time.Millisecond
	// More than burstBytes of announcements in one burstPollInterval are a burst too, such as the ends after a lease.
	burstBytes, burstPollInterval = 600_000, 25 * time.Millisecond
	// All processors are also used for burstDuration after a poll was more than maxPollLateness late.
	maxPollLateness = 20 * time.Millisecond
	// A processor count is kept while its utilization is within these bounds.
	minUtilization, maxUtilization = 0.6, 0.85
	minProcessorCount              = 2
	relaysPerProcessor             = 200 // For the first count.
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

// adjustParallelism fits GOMAXPROCS to the clients' load until ctx ends, except around storms and faults, and while
// the observers receive a burst. With idle processors, each handover between goroutines wakes a thread, which
// doubles the cost of a lone packet. See journal/lab-clients.md.
func (r *run) adjustParallelism(ctx context.Context) error {
	defer runtime.GOMAXPROCS(maxProcessorCount)
	var previousTime, previousCPUTime, polledAt, starvedUntil time.Duration
	quietCount := min(max(len(r.plan.localRelays)/relaysPerProcessor, minProcessorCount), maxProcessorCount)
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, burstPollInterval) {
		now, isBurst := getTime(), r.announcedBytes.Swap(0) > burstBytes || r.isNearBurst()
		r.isInBurst.Store(isBurst)
		// On a saturated machine each thread gets only a part of a core, so the CPU time understates the load.
		if polledAt > 0 && now-polledAt > burstPollInterval+maxPollLateness {
			starvedUntil = now + burstDuration
		}
		if polledAt, isBurst = now, isBurst || now < starvedUntil; !isBurst && now-previousTime < parallelismInterval {
			continue
		}
		cpuTime, err := readOwnCPUTime()
		if err != nil {
			return err
		}
		if isBurst {
			runtime.GOMAXPROCS(maxProcessorCount)
		} else {
			if runtime.GOMAXPROCS(0) == quietCount && previousTime > 0 {
				quietCount = chooseProcessorCount(quietCount, float64(cpuTime-previousCPUTime)/float64(now-previousTime))
			}
			quietCount = min(quietCount, maxProcessorCount)
			runtime.GOMAXPROCS(quietCount)
		}
		previousTime, previousCPUTime = now, cpuTime
	}
	return nil
}

func readOwnCPUTime() (time.Duration, error) {
	var used unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano()), err
}

// chooseProcessorCount prefers currentCount, since a change stops all goroutines.
func chooseProcessorCount(currentCount int, usedCores float64) int {
	if utilization := usedCores / float64(currentCount); utilization >= minUtilization && utilization <= maxUtilization {
		return currentCount
	}
	return max(int(math.Ceil(usedCores/maxUtilization)), minProcessorCount)
}
