package routing

import (
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A start that waited in a backlog or for a retransmission may have been written before its name ended here, and its own end
// may follow it. If the session's evidence has passed that gate meanwhile, the publication must begin without any.

// requiresStartConfirmation reports whether the client may have written a start of name before gate,
// which confirmGatedPublications has already handled, and has not listed name since.
func (s *PublisherSession) requiresStartConfirmation(name []byte) (gate timing.Time, isRequired bool) {
	if s.deliveredAt >= s.minUnconfirmedGate {
		return timing.Never, false
	}
	gate = s.findAbsentNameGate(name)
	if c := s.confirmation; c != nil && c.requestedAt >= gate && c.hasListedName(name) {
		return gate, false
	}
	return gate, gate > s.deliveredAt && gate < s.minUnconfirmedGate
}

// PrepareFirstStart precedes a start while the session has no broadcast. It gets no pings then, so only a lost
// packet, the latest at lossAt, shows that the start can have waited for longer than the table remembers a gate.
func (s *PublisherSession) PrepareFirstStart(lossAt timing.Time) {
	if s.IsOrdered || lossAt > s.deliveredAt {
		s.forgottenGate = s.confirmed.table.clock.Now - timing.Retention
	}
}

// freedGateCount trades memory against the names that need a confirmation only because they share a hash.
const freedGateCount = 4096

func (s *store) recordFreedGate(p *Publication) {
	if p.WasAnnounced {
		gate := &s.freedGates[s.hashName([]byte(p.Name))%freedGateCount]
		*gate = max(*gate, p.Gate)
	}
}

// findAbsentNameGate returns the gate that a new publication of name inherits, or timing.Never if name is announced.
func (s *PublisherSession) findAbsentNameGate(name []byte) timing.Time {
	t := s.confirmed.table
	gate := min(s.forgottenGate, t.freedGates[t.hashName(name)%freedGateCount])
	for sibling := range t.FindName(name).IterateSiblings() {
		if sibling.IsAnnounced() {
			return timing.Never
		}
		if sibling.WasAnnounced {
			gate = max(gate, sibling.Gate)
		}
	}
	return gate
}

// publishUnconfirmed starts a publication without evidence from after gate.
func (s *PublisherSession) publishUnconfirmed(name []byte, hopID uint64, gate timing.Time) error {
	if err := s.confirmed.prepareStart(name); err != nil {
		return err
	}
	if s.confirmation == nil {
		s.startPartialConfirmation()
		defer s.requestListing()
	}
	c := s.confirmation
	if c.unconfirmed.GetBroadcastCount() == 0 || c.unconfirmed.heardAt >= gate {
		c.unconfirmed.setState(lease.Silent)
	}
	c.hasUnlistedStart = true
	err := c.unconfirmed.addPublication(name, hopID, nil)
	if err == nil {
		c.unconfirmed.findPublication(name).RaiseGate(gate)
	}
	return err
}
