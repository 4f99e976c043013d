package clientlisten

import (
	"runtime"
	"sync"
	"time"
)

const (
	// maxCPUShare is the use of the process's cores above which handshakes are refused. The
	// remainder is the reserve of established sessions for a storm or a garbage collection.
	maxCPUShare = 0.85
	// maxCPUBalance, per core, lets an idle relay spend 0.7 s on handshakes before it refuses one.
	maxCPUBalance = 100 * time.Millisecond
)

// cpuBudget is a token bucket that fills at maxCPUShare of the cores, and that all CPU time of the process
// drains. Handshakes thus get what established sessions leave, whatever either costs on this machine.
type cpuBudget struct {
	mutex      sync.Mutex
	balance    time.Duration
	updateTime time.Time
	cpuTime    time.Duration // Of the process, at updateTime.
}

// hasBalance takes the current time and the process's CPU time from readTimes.
func (b *cpuBudget) hasBalance(readTimes func() (now time.Time, cpuTime time.Duration)) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, cpuTime := readTimes()
	coreCount := float64(runtime.GOMAXPROCS(0))
	change := maxCPUShare*coreCount*float64(now.Sub(b.updateTime)) - float64(cpuTime-b.cpuTime)
	limit := coreCount * float64(maxCPUBalance)
	b.balance = time.Duration(min(max(float64(b.balance)+change, -limit), limit))
	b.updateTime, b.cpuTime = now, cpuTime
	return b.balance > 0
}
