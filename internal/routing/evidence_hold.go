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
	deadline   timing.Time
}

// holdAfterGap starts a hold if input that follows a gap of under timing.FreshAge needs one.
func (s *PublisherSession) holdAfterGap(gap time.Duration) {
	p, t := s.confirmed, s.confirmed.table
	hasMissedPing := s.inputAt+t.pingDelay < t.clock.PreviousTickAt && gap >= t.pingDelay+3*timing.Tick/2
	var deadline timing.Time
	switch {
	case !hasMissedPing:
		return
	case p.state == lease.Silent:
		deadline = s.inputAt + timing.FreshAge // Before the leases expire.
	case slices.ContainsFunc(p.publications, (*Publication).hasSibling):
		// The end of another publication can have set a gate, which any later evidence would pass.
		deadline = p.heardAt + timing.SilentPublisherAge - 2*timing.Tick // Before the routes are withdrawn.
	default:
		return
	}
	if s.hold != nil {
		deadline = min(deadline, s.hold.deadline)
	}
	s.hold = &evidenceHold{progressAt: t.getRetransmissionDeadline(gap), deadline: deadline}
	s.setRequest(RequestStreamInput)
}

// getRetransmissionDeadline returns by when a client repeats what it has lost during a gap that ends now.
// Its timeout doubles, so the next one is at most as far away as the first loss (RFC 9002, section 6.2.1).
func (t *Table) getRetransmissionDeadline(gap time.Duration) timing.Time { return t.clock.Now + gap }

func (p *Publication) hasSibling() bool { return p.sibling != p.Index }

// releaseHold reports whether evidence from heardAt applies.
func (s *PublisherSession) releaseHold(heardAt timing.Time) bool {
	if s.hold != nil && (heardAt >= s.hold.progressAt || s.inputAt >= s.hold.deadline) {
		s.hold = nil
		s.setRequest(RequestNothing)
	}
	return s.hold == nil
}
