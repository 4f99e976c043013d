package relay

import (
	"runtime"
	"runtime/debug"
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
	events fairQueue[*loopEvent]
	// newPublishers have long input and no broadcast. One joins events per cycle of that, after turnsUntilAdmission.
	// If a herd began together, each session's first names would lose their leases while its other input waits.
	newPublishers       fairQueue[*loopEvent]
	turnsUntilAdmission int
	pings               pingRound
	reports             fifo[dueReport]
	dueReports          fairQueue[dueReport]
	outputSchedule
	// buffer holds one stream's input or output during one call.
	buffer []byte
}

// clientTurns are the items of one client in the fairQueues of its loop. Relay.mutex guards them.
type clientTurns struct {
	events, newPublishers fifo[*loopEvent]
	dueReports            fifo[dueReport]
	writers               [outputKindCount]fifo[*announceWriter]
}

// loopEvent calls runLocked in a turn of its owner, once for any number of calls of raiseEvent before that.
type loopEvent struct {
	owner     *client
	runLocked func()
	isRaised  atomic.Bool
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
	if l := e.owner.loop; !e.isRaised.Swap(true) {
		l.inboxMutex.Lock()
		l.inbox = append(l.inbox, e)
		l.inboxMutex.Unlock()
		l.wake()
	}
}

// callOnLoop returns once runLocked has run, or the relay is closed. If thousands of goroutines waited
// for Relay.mutex themselves, each handover would cost a trip through the scheduler, and the tick would wait for all.
func (c *client) callOnLoop(runLocked func()) (hasRun bool) {
	done := make(chan struct{})
	(&loopEvent{owner: c, runLocked: func() {
		defer close(done)
		runLocked()
	}}).raiseEvent()
	select {
	case <-done:
		return true
	case <-c.relay.closed:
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
	return runPhase(now, l.collectEvents, func() {
		e := l.takeEvent()
		e.isRaised.Store(false)
		defer e.owner.recoverPanic()
		e.runLocked()
	})
}

// collectEvents empties the inbox, and reports whether an event waits.
func (l *clientLoop) collectEvents() bool {
	l.inboxMutex.Lock()
	defer l.inboxMutex.Unlock()
	for _, e := range l.inbox {
		l.events.pushItem(e.owner.credential, &e.owner.turns.events, e)
	}
	clear(l.inbox)
	l.inbox = l.inbox[:0]
	return l.events.hasItems() || l.newPublishers.hasItems()
}

func (l *clientLoop) takeEvent() *loopEvent {
	if l.turnsUntilAdmission--; l.newPublishers.hasItems() && (l.turnsUntilAdmission < 0 || !l.events.hasItems()) {
		l.turnsUntilAdmission = l.events.itemCount + 1
		return l.newPublishers.popItem()
	}
	return l.events.popItem()
}

// recoverPanic is deferred by the steps that a client's input drives, so that a defect in them ends only its session.
// The core's own round does not recover: a restart is safer than a table that is half updated.
func (c *client) recoverPanic() {
	if value := recover(); value != nil {
		go c.relay.logger.Error("closing a client session after a panic", "error", value, "stack", string(debug.Stack()))
		go c.session.Close(transport.CodeCancelled, "internal error of the relay")
	}
}
