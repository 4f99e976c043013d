package external

import (
	"context"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// moq-relay sends the announcement of a restart before the first group that follows it, but QUIC does not order
// streams. A group has overtaken an announcement only if that is still unread, or if a packet is missing.

const (
	// retransmissionMargin covers the timers and the scheduling of a sender that has detected a loss.
	retransmissionMargin = 5 * time.Millisecond
	// maxRetransmissionCount bounds the delay on a link that loses a packet in every round trip.
	maxRetransmissionCount = 2
)

// announceInput is the link's announce stream. Its reader applies all whole messages before it reads again.
type announceInput struct {
	stream    transport.ReceiveStream
	readBytes int64

	// mutex guards the fields below.
	mutex        sync.Mutex
	appliedBytes int64
	answeredTime time.Time     // The start of the latest round trip that has completed.
	progress     chan struct{} // Closed and replaced when one of the two is set.
	checkTime    time.Time     // When the session's packets were last checked for a gap.
	recovery     lossRecovery  // The latest one.
}

// lossRecovery is a wait for the retransmission of the packets that were missing by gapTime.
type lossRecovery struct {
	gapTime time.Time
	done    chan struct{}
}

func newAnnounceInput(stream transport.ReceiveStream, requestTime time.Time) *announceInput {
	input := &announceInput{stream: stream, progress: make(chan struct{}), recovery: lossRecovery{requestTime, make(chan struct{})}}
	close(input.recovery.done)
	return input
}

func (a *announceInput) Read(buffer []byte) (int, error) {
	a.recordProgress(func() { a.appliedBytes = a.readBytes })
	byteCount, err := a.stream.Read(buffer)
	a.readBytes += int64(byteCount)
	return byteCount, err
}

func (a *announceInput) recordProgress(update func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update()
	close(a.progress)
	a.progress = make(chan struct{})
}

// WaitForAnnouncements returns true once the announcements are applied that preceded the
// session's latest packet, and false once ctx or the link is done. The link has had a hint.
func (l *Link) WaitForAnnouncements(ctx context.Context) bool {
	if !l.waitForSignal(ctx, l.getLossRecovery().done) {
		return false
	}
	receivedBytes := l.Session.GetHighestOffset(l.announceInput.stream)
	return l.waitForProgress(ctx, func() bool { return l.announceInput.appliedBytes >= receivedBytes }) && l.ctx.Err() == nil
}

// waitForProgress calls isReached with announceInput.mutex held.
func (l *Link) waitForProgress(ctx context.Context, isReached func() bool) bool {
	for a := l.announceInput; ; {
		a.mutex.Lock()
		isDone, progress := isReached(), a.progress
		a.mutex.Unlock()
		if isDone || !l.waitForSignal(ctx, progress) {
			return isDone
		}
	}
}

func (l *Link) waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
	case <-l.ctx.Done():
	}
	return false
}

// getLossRecovery starts a recovery if the latest one does not cover all gaps.
func (l *Link) getLossRecovery() lossRecovery {
	a := l.announceInput
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, statistics := time.Now(), l.Session.GetStatistics()
	if previous, firstGapTime := a.recovery, a.checkTime; l.Session.GetLastInputGap().After(previous.gapTime) {
		next := lossRecovery{gapTime: now.Add(statistics.SmoothedRoundTrip / 8), done: make(chan struct{})}
		a.recovery = next
		go func() {
			wait.Sleep(l.ctx, time.Until(next.gapTime)) // Further gaps share the recovery.
			l.waitForRetransmissions(firstGapTime, statistics)
			<-previous.done
			close(next.done)
		}()
	}
	a.checkTime = now
	return a.recovery
}

// waitForRetransmissions waits for the packets that were found missing since firstGapTime. It takes
// a further round trip if another packet is missing at a time when it may have been their retransmission.
func (l *Link) waitForRetransmissions(firstGapTime time.Time, statistics transport.Statistics) {
	for range maxRetransmissionCount {
		l.waitForRoundTrip()
		// A sender waits for an eighth of the round trip for a reordered packet (RFC 9002, section 6.1.2).
		wait.Sleep(l.ctx, statistics.SmoothedRoundTrip/8+retransmissionMargin)
		if firstGapTime = firstGapTime.Add(statistics.MinRoundTrip); l.Session.GetLastInputGap().Before(firstGapTime) {
			return
		}
	}
}

// waitForRoundTrip also returns at the answer to a later request, so the loss of its own adds no timeout.
func (l *Link) waitForRoundTrip() {
	a, startTime := l.announceInput, time.Now()
	go func() {
		l.elicitReset()
		a.recordProgress(func() {
			if startTime.After(a.answeredTime) {
				a.answeredTime = startTime
			}
		})
	}()
	l.waitForProgress(l.ctx, func() bool { return !a.answeredTime.Before(startTime) })
}
