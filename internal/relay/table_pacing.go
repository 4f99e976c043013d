package relay

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// tableTurnsPerCore large outputs take about 5 ms of CPU time, most of it in the transport's goroutines.
const tableTurnsPerCore = 16

// tablePacer bounds the large outputs for new watchers that all sessions start in one round of the
// scheduler. The excess waits here, and not in the run queue, where publishers' pings would wait behind it.
type tablePacer struct {
	// largeWriteCount is the session's clientlisten.Session.LargeWriteCount.
	largeWriteCount *atomic.Int32
	// mutex lets one watcher of the session wait for a turn, so that sessions get equal shares.
	mutex sync.Mutex
}

// waitForTurn takes a slot of the semaphore turns for one round of the scheduler.
func (p *tablePacer) waitForTurn(turns chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	turns <- struct{}{}
	go func() {
		runtime.Gosched()
		<-turns
	}()
}
