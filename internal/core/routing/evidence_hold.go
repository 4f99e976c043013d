package routing

import "github.com/relaymesh/relaymesh/internal/core/timing"

// evidenceHold follows an interruption during which a lease can have expired at a distant relay. The answers
// to pings count only as far as the session's data has been delivered, until the ends from during it have arrived.
type evidenceHold struct {
	// progressAt is the time of the last end, or from which the client is known to send. Until
	// then it is the latest time of its next retransmission. A round trip after it ends the hold.
	progressAt timing.Time
	startedAt  timing.Time
}

func (s *PublisherSession) startHold() {
	s.hold = &evidenceHold{progressAt: s.retransmissionDeadline, startedAt: s.inputAt}
	if s.confirmation == nil {
		s.setRequest(RequestStreamInput)
	} else {
		s.requestListing()
	}
}

// releaseHold reports whether evidence from heardAt applies. A hold that outlasts the lease is followed by a confirmation.
func (s *PublisherSession) releaseHold(heardAt timing.Time) bool {
	switch {
	case s.hold == nil:
	case heardAt >= s.hold.progressAt || s.deliveredAt >= s.hold.startedAt:
		if s.hold = nil; s.confirmation == nil {
			s.setRequest(RequestNothing)
		}
	case s.inputAt-s.confirmed.heardAt >= timing.Lease:
		s.startConfirmation(s.hold.progressAt)
	}
	return s.hold == nil
}

// deferFirstAnswer reports whether an answer ends a shorter interruption, and therefore does not count. An end from during the
// interruption is repeated a round trip later. If a second one prevented that, the answer would renew the name for a whole lease.
//
// The round trip that counts instead must end while the evidence is fresh. A slow publisher needs a longer interruption, or the wait would make it silent.
func (s *PublisherSession) deferFirstAnswer(heardAt timing.Time) bool {
	t := s.confirmed.table
	now, previousAt := t.clock.Now, max(s.answeredAt, t.clock.ResumedAt)
	roundTrip := now - heardAt
	if s.answeredAt = now; s.IsOrdered || heardAt-previousAt <= 2*timing.Tick+t.pingDelay || s.deliveredAt >= heardAt {
		return false
	}
	s.returnedAt = min(now, s.heardAt+timing.FreshAge+timing.Tick-roundTrip)
	return heardAt <= s.returnedAt
}
