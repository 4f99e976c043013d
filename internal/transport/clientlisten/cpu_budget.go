package clientlisten

import (
	"runtime"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/cpuload"
)

const (
	// maxCPUShare is the use of the process's cores above which handshakes are refused. The
	// remainder is the reserve of established sessions for a storm or a garbage collection.
	maxCPUShare = 0.9
	// maxCPUBalance, per core, lets an idle relay spend 0.3 s on handshakes before it refuses one. Until
	// then quic-go drops the packets that exceed its queue, and their senders need an answer soon.
	maxCPUBalance = 30 * time.Millisecond
	// maxCPUDebt, per core, is the excess that a burst of other work can leave.
	maxCPUDebt = 100 * time.Millisecond
	// maxShortageDuration exceeds the time for which one frame for every viewer fills the run queue.
	maxShortageDuration = 500 * time.Millisecond
)

// cpuSample is the state of the process at one time.
type cpuSample struct {
	time    time.Time
	cpuTime time.Duration
	// isShortOfCPU reports a long scheduling delay. It shows that other processes or a quota leave the relay less than its cores.
	isShortOfCPU bool
}

// cpuBudget is a token bucket that fills at maxCPUShare of the cores, and that all CPU time of the process
// drains. Handshakes thus get what established sessions leave, whatever either costs on this machine.
type cpuBudget struct {
	takeSample func() cpuSample

	mutex             sync.Mutex // Guards the fields below.
	balance           time.Duration
	previous          cpuSample
	shortageStartTime time.Time
}

func (b *cpuBudget) hasSpareCPU() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current, coreCount := b.takeSample(), float64(runtime.GOMAXPROCS(0))
	change := maxCPUShare*coreCount*float64(current.time.Sub(b.previous.time)) - float64(current.cpuTime-b.previous.cpuTime)
	b.balance = time.Duration(min(max(float64(b.balance)+change, -coreCount*float64(maxCPUDebt)), coreCount*float64(maxCPUBalance)))
	if !current.isShortOfCPU || !b.previous.isShortOfCPU {
		b.shortageStartTime = current.time
	}
	b.previous = current
	return b.balance > 0 && current.time.Sub(b.shortageStartTime) < maxShortageDuration
}

func newProcessSampler() func() cpuSample {
	var monitor cpuload.Monitor
	return func() cpuSample { return cpuSample{time.Now(), readCPUTime(), monitor.IsShortOfCPU()} }
}
