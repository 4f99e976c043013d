// Package cpuload measures whether the process is short of CPU time, so that work of low priority can wait or be refused.
package cpuload

import (
	"runtime"
	"sync"
	"time"
)

const (
	// ShortageDelay is the scheduling delay from which IsShortOfCPU reports true.
	ShortageDelay = 20 * time.Millisecond

	probeInterval = 10 * time.Millisecond
	// idleTimeout is how long probes continue after the last query. An idle process has no wake-up for them.
	idleTimeout = 500 * time.Millisecond
)

// Monitor measures how long a runnable goroutine waits for a processor, in Go's run queue and in
// the operating system's. The zero value is ready to use, and is safe for concurrent use.
type Monitor struct {
	mutex     sync.Mutex
	queryTime time.Time
	// dueTime is when the current probe should run. It is zero while no probes run.
	dueTime time.Time
	// delays are those of the last two probes, the newer one first.
	delays [2]time.Duration
}

// GetSchedulingDelay returns the delay that two consecutive probes have reached, so a single pause does
// not count. It does not block. After idleTimeout without a query it returns 0 until new probes have run.
func (m *Monitor) GetSchedulingDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.queryTime = time.Now()
	if m.dueTime.IsZero() {
		m.dueTime = m.queryTime
		go m.runProbes()
	}
	return min(m.delays[0], max(m.delays[1], m.queryTime.Sub(m.dueTime)))
}

// IsShortOfCPU reports whether GetSchedulingDelay has reached ShortageDelay.
func (m *Monitor) IsShortOfCPU() bool { return m.GetSchedulingDelay() >= ShortageDelay }

func (m *Monitor) runProbes() {
	for {
		// A goroutine that a timer wakes runs ahead of the run queue. Gosched moves it to the back.
		runtime.Gosched()
		if !m.recordProbe(time.Now()) {
			return
		}
		time.Sleep(probeInterval)
	}
}

func (m *Monitor) recordProbe(now time.Time) (needsMore bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.dueTime.Sub(m.queryTime) > idleTimeout {
		m.dueTime, m.delays = time.Time{}, [2]time.Duration{}
		return false
	}
	m.delays = [2]time.Duration{now.Sub(m.dueTime), m.delays[0]}
	m.dueTime = now.Add(probeInterval)
	return true
}
