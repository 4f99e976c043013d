package forward

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tasksPerYield bounds the time for which a backlog of tasks delays other goroutines.
	tasksPerYield = 128

	// From minBatchedTracks, an idle executor resumes at most once per batch interval, which grows with
	// the number of tracks. Their frames then share packets and wake-ups. See journal/subscriptions.md.
	minBatchedTracks      = 256
	batchIntervalPerTrack = 8 * time.Microsecond
	maxBatchInterval      = 10 * time.Millisecond
)

// executor runs tasks that usually return at once but may block, such as stream
// writes. While tasks are queued, one more worker is always about to start, so
// a task that blocks delays no other. Tasks that do not block share a worker, so
// a frame for 20,000 subscribers needs a few goroutine stacks, not 20,000.
//
// The queue is bounded by its users: each has a fixed number of tasks in it.
type executor struct {
	trackCount *atomic.Int64

	mutex            sync.Mutex
	tasks            []func()
	isWorkerStarting bool
	// startedCount is the number of tasks that were started since a worker last yielded.
	startedCount int
	// batchTime is when the latest batch started, or will start.
	batchTime time.Time
}

func (e *executor) submitTask(task func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tasks = append(e.tasks, task)
	if !e.isWorkerStarting {
		e.startWorkerLocked(e.scheduleBatchLocked())
	}
}

// scheduleBatchLocked returns the time until the next batch may start.
func (e *executor) scheduleBatchLocked() time.Duration {
	trackCount := e.trackCount.Load()
	if trackCount < minBatchedTracks {
		return 0
	}
	now, interval := time.Now(), min(time.Duration(trackCount)*batchIntervalPerTrack, maxBatchInterval)
	delay := max(interval-now.Sub(e.batchTime), 0)
	e.batchTime = now.Add(delay)
	return delay
}

func (e *executor) startWorkerLocked(delay time.Duration) {
	e.isWorkerStarting = true
	if delay > 0 {
		time.AfterFunc(delay, e.runWorker)
	} else {
		go e.runWorker()
	}
}

// runWorker leaves the rest of a backlog to the starting worker, which first lets all runnable goroutines run.
func (e *executor) runWorker() {
	e.mutex.Lock()
	if e.startedCount == tasksPerYield {
		e.mutex.Unlock()
		runtime.Gosched()
		e.mutex.Lock()
		e.startedCount = 0
	}
	e.isWorkerStarting = false
	for len(e.tasks) > 0 && e.startedCount < tasksPerYield {
		e.startedCount++
		task := e.tasks[0]
		e.tasks[0] = nil
		e.tasks = e.tasks[1:]
		if len(e.tasks) > 0 && !e.isWorkerStarting {
			e.startWorkerLocked(0)
		}
		e.mutex.Unlock()
		task()
		e.mutex.Lock()
	}
	e.mutex.Unlock()
}
