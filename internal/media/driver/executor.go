package driver

import "sync"

type task interface{ runTask() }

type taskFunc func()

func (run taskFunc) runTask() { run() }

// executor makes the calls of a blocking transport, which usually return at once. While tasks are queued, one more worker
// is always about to start, so a task that blocks delays no other. Tasks that do not block share a worker, so a frame
// for 20,000 subscribers needs a few goroutine stacks, and the frames for one session share packets.
type executor struct {
	added []task // Those of the current round. It belongs to the loop.

	mutex            sync.Mutex // Guards the fields below.
	tasks            queue[task]
	isWorkerStarting bool
}

func (e *executor) addTask(added task) { e.added = append(e.added, added) }

// startTasks ends a round.
func (e *executor) startTasks() {
	if len(e.added) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tasks.pushItems(e.added...)
	clear(e.added)
	e.added = e.added[:0]
	e.startWorkerLocked()
}

func (e *executor) countQueuedTasks() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.tasks.getLength()
}

func (e *executor) startWorkerLocked() {
	if !e.isWorkerStarting && e.tasks.getLength() > 0 {
		e.isWorkerStarting = true
		go e.runWorker()
	}
}

func (e *executor) runWorker() {
	e.mutex.Lock()
	e.isWorkerStarting = false
	for e.tasks.getLength() > 0 {
		next := e.tasks.popItem()
		e.startWorkerLocked()
		e.mutex.Unlock()
		next.runTask()
		e.mutex.Lock()
	}
	e.mutex.Unlock()
}
