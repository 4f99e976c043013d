package relay

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/cpuload"
)

// A probe of a blocking transport wakes three goroutines. Hundreds at once fill the run queue of a starved relay for seconds, ahead of its ends and of the
// socket's reader. Both sides of each session then retransmit, which sustains the backlog. Probes therefore wait here, and not in that queue.

const (
	// maxRunnablePerCore is the length of the run queue up to which a batch adds probes.
	maxRunnablePerCore = 16
	// batchInterval is shorter than the work of a batch, so the process does not sleep and wait for the operating system again.
	batchInterval = 150 * time.Microsecond
	// cpuTimePerProbe of the process allows one probe whatever the run queue, so that other work cannot displace the pings.
	cpuTimePerProbe = 500 * time.Microsecond
)

// processLoad is a sample of the process.
type processLoad struct {
	cpuTime time.Duration
	// freeSlotCount is by how many goroutines the run queue is below its limit.
	freeSlotCount int
}

func readProcessLoad() processLoad {
	return processLoad{cpuload.ReadCPUTime(), maxRunnablePerCore*runtime.GOMAXPROCS(0) - cpuload.CountRunnableGoroutines()}
}

// probePacer is guarded by Relay.mutex.
type probePacer struct {
	// probeBudget of the tickProbeCount probes of this tick are left.
	tickProbeCount, probeBudget int
	tickedAt, nextBatchAt       timing.Time
	// batchCPUTime is processLoad.cpuTime at the last batch of this tick, or 0.
	batchCPUTime time.Duration
}

// measureTick returns how many probes the tick that ends now has sent, and how long that took.
func (p *probePacer) measureTick(now timing.Time) (probeCount int, duration time.Duration) {
	if p.probeBudget > 0 {
		return p.tickProbeCount - p.probeBudget, now - p.tickedAt
	}
	return p.tickProbeCount, p.nextBatchAt - p.tickedAt
}

// startProbeBatches sends the first batch of a tick. A relay with few publishers needs no other, and no sample of its load.
func (p *pingRound) startProbeBatches(now timing.Time, probeCount int) {
	p.unansweredClients = slices.Delete(p.unansweredClients, 0, len(p.unansweredClients))
	p.probePacer = probePacer{tickProbeCount: probeCount, probeBudget: probeCount, tickedAt: now, nextBatchAt: now + batchInterval}
	p.sendProbes(now, maxRunnablePerCore)
}

// sendProbeBatch follows a round of the event loop, and returns when the next batch is due.
func (p *pingRound) sendProbeBatch(now timing.Time, readLoad func() processLoad) (next timing.Time) {
	if p.probeBudget > 0 && now >= p.nextBatchAt {
		blockingCount := 0
		if p.dueClients.peekItem().conn == nil {
			blockingCount = p.countAffordableProbes(readLoad())
		}
		p.sendProbes(now, blockingCount)
		p.nextBatchAt = now + batchInterval
	}
	if p.probeBudget == 0 {
		return timing.Infinity
	}
	return p.nextBatchAt
}

func (p *probePacer) countAffordableProbes(load processLoad) int {
	p.batchCPUTime = cmp.Or(p.batchCPUTime, load.cpuTime)
	probeCount := max(load.freeSlotCount, int((load.cpuTime-p.batchCPUTime)/cpuTimePerProbe))
	if probeCount > 0 {
		p.batchCPUTime = load.cpuTime
	}
	return probeCount
}
