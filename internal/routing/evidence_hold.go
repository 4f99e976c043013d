package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lease"
	"github.com/relaymesh/relaymesh/internal/timing"
)

// evidenceHold ignores the answers to pings after a short interruption, until the ends from during it have arrived.
type evidenceHold struct {
	// progressAt is the time of the last end, or from which the client is known to send. Until
	// then it is the latest time of its next retransmission. A round trip after it ends the hold.
	progressAt timing.Time
	// maxAge is the age of the evidence at which the hold ends anyway, before it costs a route or a lease.
	// It is timing.Lease if a lease can have expired already, and a confirmation then follows.
	maxAge time.Duration
}

// holdAfterGap starts a hold if input that follows a gap of under timing.Lease needs one.
func (s *PublisherSession) holdAfterGap(gap time.Duration) {
	p, t := s.confirmed, s.confirmed.table
	hasMissedPing := s.inputAt+t.pingDelay < t.clock.PreviousTickAt && gap >= t.pingDelay+3*timing.Tick/2
	switch {
	case s.IsOrdered || !hasMissedPing && gap < timing.FreshAge:
	case gap >= timing.FreshAge || s.hold != nil && s.hold.maxAge == timing.Lease:
		s.startHold(gap, timing.Lease)
	case !slices.ContainsFunc(p.publications, (*Publication).IsAnnounced) && slices.ContainsFunc(p.publications, (*Publication).hasSibling):
		// A session that has only standbys loses no announced name by waiting.
		s.startHold(gap, timing.Lease)
	case p.state == lease.Silent:
		s.startHold(gap, timing.FreshAge)
	case slices.ContainsFunc(p.publications, (*Publication).hasSibling):
		// The end of another publication can have set a gate, which any later evidence would pass.
		s.startHold(gap, timing.SilentPublisherAge-2*timing.Tick)
	}
}

// startHold lets the session's evidence reach at most maxAge.
func (s *PublisherSession) startHold(gap, maxAge time.Duration) {
	s.hold = &evidenceHold{progressAt: s.confirmed.table.getRetransmissionDeadline(gap), maxAge: maxAge}
	s.setRequest(RequestStreamInput)
}

// getRetransmissionDeadline returns by when a client repeats what it has lost during a gap that ends now.
// Its timeout doubles, so the next one is at most as far away as the first loss (RFC 9002, section 6.2.1).
func (t *Table) getRetransmissionDeadline(gap time.Duration) timing.Time { return t.clock.Now + gap }

func (p *Publication) hasSibling() bool { return p.sibling != p.Index }

// releaseHold reports whether evidence from heardAt applies.
func (s *PublisherSession) releaseHold(heardAt timing.Time) bool {
	if s.hold == nil {
		return true
	}
	switch isOverdue := s.inputAt-s.confirmed.heardAt >= s.hold.maxAge; {
	case heardAt >= s.hold.progressAt || isOverdue && s.hold.maxAge < timing.Lease:
		s.hold = nil
		s.setRequest(RequestNothing)
	case isOverdue:
		s.startConfirmation(max(s.hold.progressAt-s.inputAt, 0))
	}
	return s.hold == nil
}
