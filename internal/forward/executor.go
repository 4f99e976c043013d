package forward

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A cost unit is 10 to 25 µs of CPU time, most of which a task causes in the transport's goroutines.
const (
	// costPerYield, per processor, bounds the time for which a backlog of tasks delays other goroutines. It
	// is about cpuload.ShortageDelay, so new sessions are held back before established media is.
	costPerYield = 1024
	// controlCost is that of a task other than a write, such as a new subscription.
	controlCost = 8
	// A write costs 1, plus 1 per bytesPerCost, plus sessionCost if it wakes another client's session.
	bytesPerCost = 2048
	sessionCost  = 3
)

// From minBatchedTracks, an idle executor resumes at most once per batch interval, which grows with
// the number of tracks. Their frames then share packets and wake-ups. See journal/subscriptions.md.
const (
	minBatchedTracks      = 256
	batchIntervalPerTrack = 8 * time.Microsecond
	maxBatchInterval      = 10 * time.Millisecond
)

// A worker that blocks is replaced only after a scheduling delay. That keeps one processor's run queue short, but would
// leave further processors idle. For each of those, unstartedPerProcessor tasks that may block can wait in goroutines of their own.
const unstartedPerProcessor = 4

// Workers contend for the same mutexes. While one per processorsPerWorker runs and they complete
// tasks, a starting worker only checks again after standbyInterval.
const (
	processorsPerWorker = 4
	standbyInterval     = 200 * time.Microsecond
)

type task interface{ runTask() }

type taskFunc func()

func (run taskFunc) runTask() { run() }

// executor runs tasks that usually return at once but may block, such as stream
// writes. While tasks are queued, one more worker is always about to start, so
// a task that blocks delays no other. Tasks that do not block share a worker, so
// a frame for 20,000 subscribers needs a few goroutine stacks, not 20,000.
//
// After costPerYield it lets all runnable goroutines run. Excess media therefore
// waits here, and not in Go's run queue, where announcements would wait behind it.
//
// Three queues take turns, so none waits for the backlog of another. Each user has a fixed number of tasks in them.
type executor struct {
	trackCount     *atomic.Int64
	processorCount int
	// clientCost is the cost of all writes to clients so far.
	clientCost atomic.Int64
	// unstartedCount is the number of tasks whose own goroutine has not run yet.
	unstartedCount atomic.Int32

	mutex            sync.Mutex
	controlTasks     taskQueue
	relayWrites      taskQueue
	clientWrites     clientQueue
	turn             uint
	lastSession      *Session // Of the latest write to a client.
	isWorkerStarting bool
	workerCount      int
	hasProgressed    bool // A worker has completed a task since a starting worker last checked.
	// startedCost is the cost of the tasks that were started since a worker last yielded.
	startedCost int
	// batchTime is when the latest batch started, or will start.
	batchTime time.Time
}

type costedTask struct {
	task     task
	cost     int
	mayBlock bool
}

// taskQueue is first in, first out.
type taskQueue []costedTask

func (q *taskQueue) takeFirst() costedTask {
	first := (*q)[0]
	(*q)[0] = costedTask{}
	*q = (*q)[1:]
	return first
}

// submitTask queues a task other than a write of a group.
func (e *executor) submitTask(run func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.controlTasks = append(e.controlTasks, costedTask{task: taskFunc(run), cost: controlCost})
	e.wakeWorkerLocked(true)
}

// submitWrite queues a task that sends about byteCount bytes to d. It waits for no batch if it continues an earlier write.
func (e *executor) submitWrite(write task, d *downstream, byteCount int, isContinuation bool) {
	costed := costedTask{task: write, cost: 1 + byteCount/bytesPerCost, mayBlock: d.hasBlocked || byteCount > maxCoalescedBytes}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if d.isRelay {
		e.relayWrites = append(e.relayWrites, costed)
	} else {
		e.clientWrites.addWrite(clientWrite{costed, d.session, d.number}, isContinuation)
	}
	e.wakeWorkerLocked(!isContinuation)
}

func (e *executor) wakeWorkerLocked(mayWait bool) {
	if e.isWorkerStarting {
		return
	}
	e.isWorkerStarting = true
	if trackCount := e.trackCount.Load(); mayWait && trackCount >= minBatchedTracks {
		now, interval := time.Now(), min(time.Duration(trackCount)*batchIntervalPerTrack, maxBatchInterval)
		delay := max(interval-now.Sub(e.batchTime), 0)
		if e.batchTime = now.Add(delay); delay > 0 {
			time.AfterFunc(delay, e.runWorker)
			return
		}
	}
	go e.runWorker()
}

func (e *executor) hasTasksLocked() bool {
	return len(e.controlTasks)+len(e.relayWrites)+e.clientWrites.countWrites() > 0
}

// takeTaskLocked requires hasTasksLocked.
func (e *executor) takeTaskLocked() costedTask {
	for {
		switch e.turn = (e.turn + 1) % 3; {
		case e.turn == 0 && len(e.controlTasks) > 0:
			return e.controlTasks.takeFirst()
		case e.turn == 1 && len(e.relayWrites) > 0:
			return e.relayWrites.takeFirst()
		case e.turn == 2 && e.clientWrites.countWrites() > 0:
			write := e.clientWrites.takeWrite()
			if write.session != e.lastSession {
				e.lastSession = write.session
				write.cost += sessionCost
			}
			e.clientCost.Add(int64(write.cost))
			return write.costedTask
		}
	}
}

// runWorker leaves the rest of a backlog to the starting worker, which first lets all runnable goroutines run.
func (e *executor) runWorker() {
	e.mutex.Lock()
	if limit := e.processorCount / processorsPerWorker; limit > 1 && e.workerCount >= limit && e.hasProgressed && e.hasTasksLocked() {
		e.hasProgressed = false
		time.AfterFunc(standbyInterval, e.runWorker)
		e.mutex.Unlock()
		return
	}
	if e.startedCost >= costPerYield*e.processorCount {
		e.mutex.Unlock()
		runtime.Gosched()
		e.mutex.Lock()
		e.startedCost = 0
	}
	e.isWorkerStarting = false
	e.workerCount++
	for e.hasTasksLocked() && e.startedCost < costPerYield*e.processorCount {
		next := e.takeTaskLocked()
		e.startedCost += next.cost
		if e.hasTasksLocked() {
			e.wakeWorkerLocked(false)
		}
		e.mutex.Unlock()
		if next.mayBlock && int(e.unstartedCount.Load()) < unstartedPerProcessor*(e.processorCount-1) {
			e.unstartedCount.Add(1)
			go func() {
				e.unstartedCount.Add(-1)
				next.task.runTask()
			}()
		} else {
			next.task.runTask()
		}
		e.mutex.Lock()
		e.hasProgressed = true
	}
	e.workerCount--
	e.mutex.Unlock()
}
