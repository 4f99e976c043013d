package forward

import (
	"runtime"
	"sync"
)

// tasksPerYield bounds the time for which a backlog of tasks delays other goroutines.
const tasksPerYield = 32

// executor runs tasks that usually return at once but may block, such as stream
// writes. While tasks are queued, one more worker is always about to start, so
// a task that blocks delays no other. Tasks that do not block share a worker, so
// a frame for 20,000 subscribers needs a few goroutine stacks, not 20,000.
//
// The queue is bounded by its users: each has a fixed number of tasks in it.
type executor struct {
	mutex            sync.Mutex
	tasks            []func()
	isWorkerStarting bool
	// startedCount is the number of tasks that were started since a worker last yielded.
	startedCount int
}

func (e *executor) submitTask(task func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tasks = append(e.tasks, task)
	e.startWorkerLocked()
}

func (e *executor) startWorkerLocked() {
	if len(e.tasks) > 0 && !e.isWorkerStarting {
		e.isWorkerStarting = true
		go e.runWorker()
	}
}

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
		e.startWorkerLocked()
		e.mutex.Unlock()
		task()
		e.mutex.Lock()
	}
	e.mutex.Unlock()
}
