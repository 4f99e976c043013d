package relay

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// clientPhaseDuration is how long the input, the reports or the output of one round may hold Relay.mutex.
const clientPhaseDuration = 500 * time.Microsecond

// clientLoop does the announcement work of the clients of one event loop, after the core's round and before the loop sends.
// An idle session therefore has no goroutine, and a busy one costs no hand-off.
type clientLoop struct {
	relay *Relay
	// wake schedules a round. It is safe under any lock.
	wake func()

	inboxMutex sync.Mutex // It may be taken under any lock.
	inbox      []*loopEvent

	// The fields below are guarded by Relay.mutex.
	events  fifo[*loopEvent]
	pings   pingRound
	reports fifo[dueReport]
	outputSchedule
	// buffer holds one stream's input or output during one call.
	buffer []byte
}

// loopEvent calls runLocked on its loop, once for any number of calls of raiseEvent before that.
type loopEvent struct {
	loop      *clientLoop
	runLocked func()
	// owner, if not nil, is the client whose input runLocked handles.
	owner    *client
	isRaised atomic.Bool
}

// startClientLoops adds a clientLoop to each of socketLoops.
func (r *Relay) startClientLoops() {
	for _, eventLoop := range r.socketLoops {
		l := &clientLoop{relay: r}
		l.wake, l.pings.isPolledByCore = eventLoop.AddUrgentHandler(l.runRound), eventLoop == r.peerEndpoint.Loop
		r.clientLoops = append(r.clientLoops, l)
	}
}

// raiseEvent is safe for concurrent use, under any lock.
func (e *loopEvent) raiseEvent() {
	if l := e.loop; !e.isRaised.Swap(true) {
		l.inboxMutex.Lock()
		l.inbox = append(l.inbox, e)
		l.inboxMutex.Unlock()
		l.wake()
	}
}

// callOnLoop returns once runLocked has run, or the relay is closed. If thousands of goroutines waited
// for Relay.mutex themselves, each handover would cost a trip through the scheduler, and the tick would wait for all.
func (l *clientLoop) callOnLoop(runLocked func()) (hasRun bool) {
	done := make(chan struct{})
	(&loopEvent{loop: l, runLocked: func() {
		defer close(done)
		runLocked()
	}}).raiseEvent()
	select {
	case <-done:
		return true
	case <-l.relay.closed:
		return false
	}
}

func (l *clientLoop) runRound() (next time.Time) {
	r := l.relay
	now := r.lockAndAdvance()
	dueAt := min(l.handleEventsLocked(now), l.runPingsLocked(now), l.sendDueReportsLocked(now), l.writeOutputsLocked(now))
	needsYield := l.hasLargeBlockingWrite
	l.hasLargeBlockingWrite = false
	if r.unlockAndRun(); needsYield {
		runtime.Gosched() // Further tables wait here, and not in the run queue, where publishers' pings would wait behind them.
	}
	if dueAt == timing.Infinity {
		return time.Time{}
	}
	return r.clock.ConvertToTime(dueAt)
}

// runPhase repeats runStep while hasStep, for up to clientPhaseDuration. It returns now if steps are left, and otherwise timing.Infinity.
func runPhase(now timing.Time, hasStep func() bool, runStep func()) (dueAt timing.Time) {
	for startTime := (time.Time{}); hasStep(); runStep() {
		if startTime.IsZero() {
			startTime = time.Now()
		} else if time.Since(startTime) >= clientPhaseDuration {
			return now
		}
	}
	return timing.Infinity
}

func (l *clientLoop) handleEventsLocked(now timing.Time) (dueAt timing.Time) {
	l.inboxMutex.Lock()
	l.events.pushItems(l.inbox...)
	clear(l.inbox)
	l.inbox = l.inbox[:0]
	l.inboxMutex.Unlock()
	return runPhase(now, l.events.hasItems, func() {
		e := l.events.popItem()
		if e.isRaised.Store(false); e.owner != nil {
			defer e.owner.recoverPanic()
		}
		e.runLocked()
	})
}

// recoverPanic is deferred by the steps that a client's input drives, so that a defect in them ends only its session.
// The core's own round does not recover: a restart is safer than a table that is half updated.
func (c *client) recoverPanic() {
	if value := recover(); value != nil {
		go c.relay.logger.Error("closing a client session after a panic", "error", value, "stack", string(debug.Stack()))
		go c.session.Close(transport.CodeCancelled, "internal error of the relay")
	}
}

// fifo is a queue that reuses its memory. The zero value is empty.
type fifo[Item any] struct {
	items      []Item
	firstIndex int
}

func (q *fifo[Item]) hasItems() bool          { return q.firstIndex < len(q.items) }
func (q *fifo[Item]) countItems() int         { return len(q.items) - q.firstIndex }
func (q *fifo[Item]) peekItem() Item          { return q.items[q.firstIndex] }
func (q *fifo[Item]) pushItems(items ...Item) { q.items = append(q.items, items...) }

func (q *fifo[Item]) popItem() Item {
	item := q.peekItem()
	if q.firstIndex++; 2*q.firstIndex >= len(q.items) {
		q.items, q.firstIndex = slices.Delete(q.items, 0, q.firstIndex), 0
	}
	return item
}
