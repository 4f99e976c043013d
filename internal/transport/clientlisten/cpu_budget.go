package clientlisten

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/cpuload"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// cpuLimits are the shares of the process's cores above which handshakes are refused. An idle relay can exceed the
// first for a second, and the second for about 15. The remainder is the reserve of established sessions: without it, a
// garbage collection, whose work grows with their number, delays acknowledgements until retransmissions overload the relay.
var cpuLimits = [...]struct {
	share float64
	burst time.Duration // Per core.
	// sessionReserve is the part of a core that is subtracted for each session.
	sessionReserve float64
}{{0.9, 100 * time.Millisecond, 0}, {0.85, 2250 * time.Millisecond, 0.05 / 1000}}

const (
	// maxCPUDebt, per core, is the excess that other work can leave.
	maxCPUDebt = 100 * time.Millisecond
	// maxShortageDuration exceeds the time for which one frame for every viewer fills the run queue.
	maxShortageDuration = 500 * time.Millisecond
)

// loopSessionsPerReserve sessions of an event loop need the reserve of one of a blocking transport. They have no goroutine
// stacks to scan, and no run queue in which acknowledgements would wait.
const loopSessionsPerReserve = 16

// sharedHandshakeLimit is in CPU time of the process. It gives handshakes about a third of what other processes leave it.
var sharedHandshakeLimit = quicloop.RateLimit{Interval: 3 * time.Millisecond, BurstCount: 100}

// cpuSample is the state of the process at one time.
type cpuSample struct {
	time    time.Time
	cpuTime time.Duration
	// isShortOfCPU reports a long scheduling delay. It shows that other processes or a quota leave the relay less than its cores.
	isShortOfCPU bool
}

// cpuBudget has a token bucket for each of cpuLimits, which all CPU time of the process
// drains. Handshakes thus get what established sessions leave, whatever either costs on this machine.
type cpuBudget struct {
	takeSample func() cpuSample

	mutex             sync.Mutex // Guards the fields below.
	balances          [len(cpuLimits)]time.Duration
	previous          cpuSample
	shortageStartTime time.Time
	sharedHandshakes  quicloop.TokenBucket // On the clock cpuSample.cpuTime.
}

func (b *cpuBudget) hasSpareCPU(sessionCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current, coreCount := b.takeSample(), float64(runtime.GOMAXPROCS(0))
	for index, limit := range cpuLimits {
		allowedCores := limit.share*coreCount - limit.sessionReserve*float64(sessionCount)
		change := allowedCores*float64(current.time.Sub(b.previous.time)) - float64(current.cpuTime-b.previous.cpuTime)
		b.balances[index] = time.Duration(min(max(float64(b.balances[index])+change, -coreCount*float64(maxCPUDebt)), coreCount*float64(limit.burst)))
	}
	if !current.isShortOfCPU || !b.previous.isShortOfCPU {
		b.shortageStartTime = current.time
	}
	b.previous = current
	return slices.Min(b.balances[:]) > 0 && current.time.Sub(b.shortageStartTime) < maxShortageDuration
}

// takeSharedHandshake follows a refusal by hasSpareCPU. It reports whether the only cause was the scheduling delay, and a handshake fits
// sharedHandshakeLimit. A host can stay busy for good, and the sessions of an event loop do not wait in the run queue behind handshakes.
func (b *cpuBudget) takeSharedHandshake() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Min(b.balances[:]) > 0 && b.sharedHandshakes.TakeToken(b.previous.cpuTime, sharedHandshakeLimit)
}

func newProcessSampler() func() cpuSample {
	var monitor cpuload.Monitor
	return func() cpuSample { return cpuSample{time.Now(), cpuload.ReadCPUTime(), monitor.IsShortOfCPU()} }
}
