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
// Writes of groups and all other tasks have a queue each, and alternate, so frames
// do not wait for a backlog of new subscriptions, nor the reverse.
// The queues are bounded by their users: each has a fixed number of tasks in them.
type executor struct {
	trackCount *atomic.Int64

	mutex            sync.Mutex
	writeTasks       []func()
	controlTasks     []func()
	isWorkerStarting bool
	// startedCount is the number of tasks that were started since a worker last yielded.
	startedCount int
	// batchTime is when the latest batch started, or will start.
	batchTime time.Time
}

// submitWrite queues a task that sends a group.
func (e *executor) submitWrite(task func()) { e.appendTask(&e.writeTasks, task) }

// submitTask queues any other task.
func (e *executor) submitTask(task func()) { e.appendTask(&e.controlTasks, task) }

func (e *executor) appendTask(queue *[]func(), task func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	*queue = append(*queue, task)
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

func (e *executor) hasTasksLocked() bool { return len(e.writeTasks)+len(e.controlTasks) > 0 }

func (e *executor) takeTaskLocked() func() {
	queue := &e.writeTasks
	if len(e.writeTasks) == 0 || len(e.controlTasks) > 0 && e.startedCount%2 == 1 {
		queue = &e.controlTasks
	}
	e.startedCount++
	task := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return task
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
	for e.hasTasksLocked() && e.startedCount < tasksPerYield {
		task := e.takeTaskLocked()
		if e.hasTasksLocked() && !e.isWorkerStarting {
			e.startWorkerLocked(0)
		}
		e.mutex.Unlock()
		task()
		e.mutex.Lock()
	}
	e.mutex.Unlock()
}
