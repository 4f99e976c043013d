package driver

import "sync"

type call interface{ makeCall() }

type callFunc func()

func (run callFunc) makeCall() { run() }

// executor makes the calls of a blocking transport, which usually return at once. While calls are queued, one more worker
// is always about to start, so a call that blocks delays no other. Calls that do not block share a worker, so a frame
// for 20,000 subscribers needs a few goroutine stacks, and the frames for one session share packets.
type executor struct {
	added []call // Those of the current round. It belongs to the loop.

	mutex            sync.Mutex // Guards the fields below.
	calls            queue[call]
	isWorkerStarting bool
}

func (e *executor) addCall(added call) { e.added = append(e.added, added) }

// startCalls ends a round.
func (e *executor) startCalls() {
	if len(e.added) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.calls.pushItems(e.added...)
	clear(e.added)
	e.added = e.added[:0]
	e.startWorkerLocked()
}

func (e *executor) countQueuedCalls() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.calls.getLength()
}

func (e *executor) startWorkerLocked() {
	if !e.isWorkerStarting && e.calls.getLength() > 0 {
		e.isWorkerStarting = true
		go e.runWorker()
	}
}

func (e *executor) runWorker() {
	e.mutex.Lock()
	e.isWorkerStarting = false
	for e.calls.getLength() > 0 {
		next := e.calls.popItem()
		e.startWorkerLocked()
		e.mutex.Unlock()
		next.makeCall()
		e.mutex.Lock()
	}
	e.mutex.Unlock()
}
