package eventfeed

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/events"
)

const (
	// silenceTimeout is the silence after which a stream is closed, and the lag at which it no longer counts.
	silenceTimeout = 4 * events.HeartbeatInterval
	// heartbeatTolerance, a heartbeat interval and a reviewInterval fit between a lease and the 5 s of an end.
	heartbeatTolerance = 250 * time.Millisecond
	// maxClockDrift is the divisor of the rate at which the clock of a relay may fall behind the local one.
	maxClockDrift = 100
)

// stream is the state of the events of one relay.
type stream struct {
	address string
	// relayName is that of the latest event that had one.
	relayName string
	health    health
	cancel    context.CancelCauseFunc
	// position resumes the stream.
	position string
	// snapshot is the one that is arriving.
	snapshot []events.Event
	// hasEvent describes the latest connection.
	isOpen, hasEvent, hasSnapshot bool
	// isResuming is set until a stream that has resumed at its position has caught up.
	isResuming bool
	// disputedOriginID is the latest origin whose lease another relay has lost before this one.
	disputedOriginID uint64

	// clockOffset is the least difference between the arrival of an event and its time, and lag the excess of the latest events.
	clockOffset, lag time.Duration
	// completeUntil is the local time up to which the relay's changes have arrived.
	receivedAt, completeUntil time.Time
	hasChangeSinceHeartbeat   bool

	// relativeLag and isCounted are set by directory.selectCountedStreams.
	relativeLag time.Duration
	isCounted   bool
}

// isSynchronized reports whether the stream is open and has the state of its relay.
func (s *stream) isSynchronized() bool { return s.isOpen && s.hasSnapshot && s.hasEvent }

func (s *stream) isTimely() bool { return s.isSynchronized() && s.relativeLag < silenceTimeout }

func (s *stream) isOverdue() bool {
	return s.relativeLag > s.health.heartbeatInterval+heartbeatTolerance
}

// estimateProgress returns completeUntil, extended by the silence that is normal between two heartbeats.
func (s *stream) estimateProgress(now time.Time) time.Time {
	return s.completeUntil.Add(min(now.Sub(s.receivedAt), s.health.heartbeatInterval))
}

func (s *stream) recordProgress(event events.Event, now time.Time) {
	if event.Cause == events.CauseSnapshot { // Its time is that of the publication.
		return
	}
	offset := now.Sub(event.Time)
	if s.clockOffset = min(offset, s.clockOffset+now.Sub(s.receivedAt)/maxClockDrift); !s.hasEvent {
		s.clockOffset, s.hasChangeSinceHeartbeat, s.isResuming = offset, true, s.hasSnapshot
	}
	lag, isHeartbeat := offset-s.clockOffset, event.Type == events.TypeHeartbeat
	if isHeartbeat && s.hasChangeSinceHeartbeat { // A heartbeat overtakes the changes that wait at the relay.
		lag = max(lag, s.lag)
	}
	if s.hasEvent && event.Position != "" && lag < heartbeatTolerance {
		s.isResuming = false
	}
	if event.Position != "" {
		s.position = event.Position
	}
	s.hasEvent, s.lag, s.hasChangeSinceHeartbeat, s.receivedAt, s.completeUntil = true, lag, !isHeartbeat, now, now.Add(-lag)
}
