package clientlisten

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

const (
	// flightDuration is the time within which the packets of one ClientHello arrive. They get one refusal.
	flightDuration = 50 * time.Millisecond
	// refusalLifetime is the time for which the Go package repeats the packets of a dial.
	refusalLifetime = 3 * time.Second
)

// refusedDial gives a retransmission the answer of the original. Its sender has usually had that by
// then, so a new time to return would leave a gap in the retrySchedule, and an admission would be wasted.
type refusedDial struct {
	cause      string
	retryTime  time.Time // Zero unless the relay is busy.
	answerTime time.Time
}

// formatAnswer returns the reason phrase for a packet of the dial, or "" if that needs none.
func (d *refusedDial) formatAnswer(now time.Time) string {
	if now.Sub(d.answerTime) < flightDuration {
		return ""
	}
	if d.answerTime = now; d.retryTime.IsZero() {
		return d.cause
	}
	return (&clientquic.BusyError{Cause: d.cause, RetryDelay: max(d.retryTime.Sub(now), 0)}).FormatReason()
}

// refusedDials holds each dial by its destination ID for at least refusalLifetime, and frees it at a later call.
type refusedDials struct {
	rotationTime      time.Time
	current, previous map[string]*refusedDial
}

// findDial returns nil if there is none.
func (s *refusedDials) findDial(destinationID string, now time.Time) *refusedDial {
	if age := now.Sub(s.rotationTime); age >= refusalLifetime {
		s.current, s.previous, s.rotationTime = map[string]*refusedDial{}, s.current, now
		if age >= 2*refusalLifetime {
			s.previous = nil
		}
	}
	if dial := s.current[destinationID]; dial != nil {
		return dial
	}
	return s.previous[destinationID]
}

// addDial follows findDial.
func (s *refusedDials) addDial(destinationID string, dial *refusedDial) {
	s.current[destinationID] = dial
}
