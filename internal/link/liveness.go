package link

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

const (
	// acknowledgementTimeout suspends a link whose transport is silent. Both sides of a one-way cut observe it.
	acknowledgementTimeout = 1250 * time.Millisecond
	// streamTimeout suspends a link on which one of the two streams delivers nothing.
	streamTimeout = 2500 * time.Millisecond
	// closeTimeout is how long a link may stay suspended.
	closeTimeout = 30 * time.Second
)

type liveness struct {
	createdAt   routing.Time
	heartbeatAt routing.Time // The arrival of the last control frame.
	// progressAt is when the announce stream last delivered a message or had none outstanding.
	progressAt  routing.Time
	suspendedAt routing.Time
	// Only its receiver notices a stalled stream, so either side's finding suspends both.
	isSilent, isSilentAtPeer bool

	consumedOffset uint64 // Announce bytes applied.
	reportedOffset uint64 // Announce bytes that the peer says it has produced.
}

func newLiveness(now routing.Time) liveness {
	return liveness{createdAt: now, heartbeatAt: now, progressAt: now}
}

// IsSuspended reports whether the peer's claims are unusable because the link is silent.
func (l *Link) IsSuspended() bool { return l.peer.IsSuspended() }

// HasTimedOut reports whether the link has been suspended for so long that it should be closed.
func (l *Link) HasTimedOut() bool {
	return l.IsSuspended() && l.table.GetTime()-l.suspendedAt >= closeTimeout
}

// updateSuspension does not count the time for which this relay was not running
// against the peer. That is safe, since stale input carries no recent proof.
func (l *Link) updateSuspension() {
	if l.isSilent {
		l.isSilent = l.isSilentSince(routing.Never)
	} else {
		l.isSilent = l.isSilentSince(l.table.GetResumeTime())
	}
	switch isSuspended := l.isSilent || l.isSilentAtPeer; {
	case isSuspended == l.IsSuspended():
	case isSuspended:
		l.statistics.SuspensionCount++
		l.suspendedAt = l.table.GetTime()
		l.peer.Suspend()
	default:
		l.peer.Resume()
	}
}

func (l *Link) isSilentSince(start routing.Time) bool {
	now := l.table.GetTime()
	timeout := acknowledgementTimeout
	if !l.isSilent && l.table.IsShortOfCPU() { // The acknowledgements may be waiting in this relay's socket.
		timeout = streamTimeout
	}
	isUnacknowledged := now-max(start, l.createdAt, l.config.GetLastAcknowledgement()) >= timeout
	isStalled := now-max(start, l.heartbeatAt) >= streamTimeout ||
		l.consumedOffset < l.reportedOffset && now-max(start, l.progressAt) >= streamTimeout
	return isUnacknowledged && !mutation.IsActive(mutation.LinkTimeout) || isStalled && !mutation.IsActive(mutation.StreamTimeout)
}

func (l *Link) handleHeartbeat(frame *control.Frame) {
	l.heartbeatAt = l.table.GetTime()
	if l.consumedOffset >= l.reportedOffset {
		l.progressAt = l.heartbeatAt
	}
	l.reportedOffset, l.isSilentAtPeer = frame.AnnounceOffset, frame.IsLinkSilent
	if l.IsSuspended() || l.isSilentAtPeer {
		l.updateSuspension()
	}
}
