package relay

import (
	"sync"
	"time"
)

// watcherBatchDuration is how long watchers hold Relay.mutex before others get their turn.
const watcherBatchDuration = 500 * time.Microsecond

// watcherQueue runs the watchers' work under Relay.mutex in batches, on one goroutine at a
// time. If thousands of watchers waited for the mutex themselves, each handover would cost a
// trip through the scheduler, and the tick and the publishers' pings would wait for seconds.
type watcherQueue struct {
	mutex sync.Mutex // Guards the fields below. It may be taken with Relay.mutex held.
	// tasks holds one queue per watcherLane.
	tasks     [2][]watcherTask
	isRunning bool
}

// watcherLane keeps the table scans of new watchers from delaying the ends of others.
type watcherLane int

const (
	laneLive watcherLane = iota
	laneTable
)

type watcherTask struct {
	runLocked func()
	done      chan struct{}
}

// runWatcherTask returns once runLocked has run under Relay.mutex.
func (r *Relay) runWatcherTask(lane watcherLane, runLocked func()) {
	done := r.watcherQueue.addTaskIfRunning(lane, runLocked)
	if done != nil {
		<-done
		return
	}
	r.lockAndAdvance()
	runLocked()
	r.unlockAndRun()
	if !r.watcherQueue.stopIfEmpty() {
		go func() {
			for r.runWatcherBatch() {
			}
		}()
	}
}

// addTaskIfRunning returns nil if the queue was idle. The caller must then run the task, and those that follow it.
func (q *watcherQueue) addTaskIfRunning(lane watcherLane, runLocked func()) (done chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning {
		done = make(chan struct{})
		q.tasks[lane] = append(q.tasks[lane], watcherTask{runLocked, done})
	}
	q.isRunning = true
	return done
}

func (q *watcherQueue) stopIfEmpty() (isStopped bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isRunning = len(q.tasks[laneLive])+len(q.tasks[laneTable]) > 0
	return !q.isRunning
}

// runWatcherBatch reports whether the caller must run another batch.
func (r *Relay) runWatcherBatch() bool {
	deadline := r.lockAndAdvance() + watcherBatchDuration
	defer r.unlockAndRun()
	// Every batch begins with a table task, if there is one, so that neither lane starves.
	for lane := laneTable; r.clock.ReadElapsed() < deadline; lane = laneLive {
		task, exists := r.watcherQueue.takeTask(lane)
		if !exists {
			return false
		}
		task.runLocked()
		close(task.done)
	}
	return true
}

// takeTask returns the first task of preferred, or else of the other lane. With none it clears isRunning.
func (q *watcherQueue) takeTask(preferred watcherLane) (task watcherTask, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, lane := range []watcherLane{preferred, 1 - preferred} {
		if tasks := q.tasks[lane]; len(tasks) > 0 {
			task, tasks[0], q.tasks[lane] = tasks[0], task, tasks[1:]
			return task, true
		}
	}
	q.isRunning = false
	return task, false
}
