package driver

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// reviewInterval is the resolution of the timeouts of flows.
	reviewInterval = 100 * time.Millisecond
	// sessionCost is added to a turn that wakes the goroutines of another client's connection.
	sessionCost = 3
	// maxQueuedCalls stops the turns of clients while the executor's workers get no CPU time.
	maxQueuedCalls = 4 * roundCost

	// A client's flow is shed once it has waited maxQueueDuration for its turns, if those of other clients had minCompetingCost
	// meanwhile. A pause, or a shortage of CPU time that handshakes or announcements cause, therefore sheds none.
	maxQueueDuration = 1500 * time.Millisecond
	minCompetingCost = 40_000 // About half of what one core can do in that time.
)

// scheduler decides which stream of a loop is written next.
type scheduler struct {
	loop           *Loop
	controlStreams queue[*Stream] // Those outside flows that have something to send.
	relayFlows     queue[*Flow]
	clientFlows    clientQueue
	flowCount      uint64
	clientCost     int64 // Of all turns of clients so far.
	clientBytes    uint64
	lastSession    *Session

	reviewedFlows []*Flow // Those that have unsent data.
	reviewTimer   *Timer
}

// flowSchedule is the scheduler's state of a flow.
type flowSchedule struct {
	isActive, isHeldBack, awaitsSlot, awaitsSpace, isQueued, isReviewed bool
	reviewIndex                                                         int // In scheduler.reviewedFlows.
	// queueStart is the time and the scheduler's clientCost at which the flow was last queued.
	queueStart queueWait
	// earlierWait is the sum of the waits for turns since the flow last had no unsent data.
	earlierWait queueWait
}

type queueWait struct {
	duration time.Duration
	cost     int64
}

func (s *scheduler) initializeScheduler(loop *Loop) {
	s.loop, s.reviewTimer = loop, loop.NewTimer(s.reviewFlows)
}

func (s *scheduler) hasOutput() bool {
	return s.controlStreams.getLength()+s.relayFlows.getLength()+s.clientFlows.getLength() > 0
}

// updateSchedule follows each change of the flow's state.
func (f *Flow) updateSchedule() {
	if f.isQueued {
		return // Its turn ends with another call.
	}
	s, isWriting := &f.session.loop.scheduler, f.isWriting()
	hasWork := !isWriting && f.hasWork()
	if f.setActive(isWriting || hasWork); !f.isActive {
		if f.earlierWait = (queueWait{}); f.isReviewed && !f.hasPendingStream() {
			s.removeReviewedFlow(f)
		}
	} else if !f.isReviewed {
		s.addReviewedFlow(f)
	}
	if !isWriting {
		f.releaseBacklogSlot()
	}
	if hasWork && !f.isHeldBack && !f.awaitsSlot {
		s.queueFlow(f)
	}
}

func (s *scheduler) queueFlow(f *Flow) {
	f.isQueued, f.queueStart = true, queueWait{s.loop.now, s.clientCost}
	if f.session.config.IsClient {
		s.clientFlows.addFlow(f, s.loop.now)
	} else {
		s.relayFlows.pushItems(f)
	}
}

// sendOutput serves three queues in turn, so that none waits for the backlog of another.
func (s *scheduler) sendOutput() {
	if s.loop.executor.countQueuedCalls() > maxQueuedCalls {
		return
	}
	for cost := 0; cost < roundCost && s.hasOutput(); {
		if s.controlStreams.getLength() > 0 {
			cost += s.sendControlStream(s.controlStreams.popItem())
		}
		if s.relayFlows.getLength() > 0 {
			cost += s.serveFlow(s.relayFlows.popItem())
		}
		if s.clientFlows.getLength() > 0 {
			f := s.clientFlows.takeFlow(s.loop.now)
			turnCost := s.serveFlow(f)
			if f.session != s.lastSession {
				s.lastSession, turnCost = f.session, turnCost+sessionCost
			}
			cost, s.clientCost = cost+turnCost, s.clientCost+int64(turnCost)
		}
	}
}

func (s *scheduler) sendControlStream(stream *Stream) (cost int) {
	const maxWriteBytes = 4 * turnBytes
	out := &stream.output
	byteCount := min(out.unsentBytes, maxWriteBytes)
	if out.isQueued = false; out.canSend() && !stream.session.isClosed {
		needsNotification := (out.sentBytes+int64(byteCount))/maxWriteBytes > out.sentBytes/maxWriteBytes
		if call := stream.sendData(byteCount, needsNotification); call != nil {
			s.loop.executor.addCall(call)
		}
	}
	return 1 + byteCount/bytesPerCost
}

func (s *scheduler) serveFlow(f *Flow) (cost int) {
	if f.session.isClosed {
		f.Close(transport.CodeCancelled)
	}
	f.closeIfBlocked()
	f.earlierWait = f.getQueueWait()
	if f.setActive(true); !f.isClosed && !f.holdBackIfOutranked() && !f.waitForBacklogSlot() {
		cost = f.runTurn()
	}
	f.isQueued = false
	f.updateSchedule()
	return max(cost, 1)
}

func (f *Flow) getQueueWait() queueWait {
	l := f.session.loop
	return queueWait{
		f.earlierWait.duration + l.now - f.queueStart.duration,
		f.earlierWait.cost + l.scheduler.clientCost - f.queueStart.cost,
	}
}

// creditQueueWait offsets the time that a turn has waited for the network, so a slow client is not taken for a slow relay.
func (f *Flow) creditQueueWait(writeDuration time.Duration) {
	if f.earlierWait.duration -= writeDuration; f.earlierWait.duration <= 0 {
		f.earlierWait = queueWait{}
	}
}

// IsDelayedByLoop reports whether the flow has waited for its turns noticeably longer than for the network.
func (f *Flow) IsDelayedByLoop() bool {
	wait := f.earlierWait
	if f.isQueued {
		wait = f.getQueueWait()
	}
	return wait.duration >= holdTimeout
}

func (f *Flow) isStarved() bool {
	wait := f.getQueueWait()
	return f.isQueued && !f.isClosed && wait.duration >= maxQueueDuration && wait.cost >= minCompetingCost
}

func (f *Flow) shedFlow() {
	if !f.isClosed {
		f.Close(transport.CodeOverloaded)
		f.config.OnShed()
	}
}

func (s *scheduler) addReviewedFlow(f *Flow) {
	f.isReviewed, f.reviewIndex, s.reviewedFlows = true, len(s.reviewedFlows), append(s.reviewedFlows, f)
	if !s.reviewTimer.IsRunning() {
		s.reviewTimer.SetDeadline(s.loop.now + reviewInterval)
	}
}

func (s *scheduler) removeReviewedFlow(f *Flow) {
	lastIndex := len(s.reviewedFlows) - 1
	moved := s.reviewedFlows[lastIndex]
	s.reviewedFlows[f.reviewIndex], moved.reviewIndex, f.isReviewed = moved, f.reviewIndex, false
	s.reviewedFlows = slices.Delete(s.reviewedFlows, lastIndex, lastIndex+1)
}

func (f *Flow) hasPendingStream() bool {
	return slices.ContainsFunc(f.streams, func(stream *Stream) bool { return stream.output.isPending() })
}

func (s *scheduler) reviewFlows() {
	for _, f := range slices.Clone(s.reviewedFlows) {
		switch {
		case f.session.isClosed:
			f.Close(transport.CodeCancelled)
		case f.session.config.IsClient && f.config.OnShed != nil && f.isStarved():
			f.shedFlow()
		case f.config.OnStall != nil && slices.ContainsFunc(f.streams, f.isStalled):
			f.config.OnStall()
		}
		f.expireGroups()
		f.updateSchedule()
	}
	if len(s.reviewedFlows) > 0 {
		s.reviewTimer.SetDeadline(s.loop.now + reviewInterval)
	}
}
