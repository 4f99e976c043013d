package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Any relay can set a gate for a standby at any time, and would start it on an answer that has overtaken its end. A publication
// that can meet a gate is therefore guarded: its evidence is the time up to which all that its client wrote has arrived.
//
// Under continuous loss or congestion that time does not advance, and the standby must not lose its lease. It then gets
// the answers maxGuardDelay late. By then the origin has set the same gate, and has the client list the name first.
// No timeout replaces that listing, because an end can wait in its client for any time.

const (
	// maxPathDelay is the longest time by which two relays differ in when they end a name.
	maxPathDelay = time.Second
	// maxGuardDelay allows for a retransmission of the end that sets the gate. Its path needs no
	// allowance, since a distant relay counts evidence as that much older. A longer delay would make the publisher slow.
	maxGuardDelay = 2 * timing.Tick
	// maxTakeoverLag is the longest time by which another relay completes a takeover later than the new publication's origin.
	maxTakeoverLag = 3 * maxPathDelay
	// An announced publication is unconfirmed only until its evidence is maxUnconfirmedAge old here,
	// or maxDistantAge at the most distant relay. The rest of the lease is for its renewal.
	maxUnconfirmedAge = timing.FreshAge - timing.Tick
	maxDistantAge     = timing.FreshAge + timing.Tick
	// minListingLead is the factor by which a listing must be faster than the announce stream to show that the latter has no backlog.
	minListingLead = 8
)

func (s *PublisherSession) recordAnnouncement() {
	if s.announcedAt = s.confirmed.table.clock.Now; s.confirmation != nil {
		s.confirmation.announcedCount++
	}
}

// HandleDelivery records that all announcements that the client wrote before deliveredAt are applied.
// It must be called at each tick, and before HandlePingAnswer if one answer advances both times.
func (s *PublisherSession) HandleDelivery(deliveredAt timing.Time) {
	if deliveredAt > s.reportedDeliveryAt {
		previousDeliveryAt := s.reportedDeliveryAt
		s.reportedDeliveryAt = deliveredAt
		// A blocked client sends no full packet, so a round trip in which announcements arrived counts only with the next report.
		if c := s.confirmation; c != nil && c.isPartial && s.announcedAt > deliveredAt {
			deliveredAt = previousDeliveryAt
		}
		s.deliveredAt = max(s.deliveredAt, deliveredAt)
	}
	s.applyEvidence()
}

func (s *PublisherSession) applyEvidence() {
	guardedAt := min(s.heardAt, max(s.deliveredAt, s.confirmed.table.clock.TickedAt-maxGuardDelay))
	if s.deliveredAt < s.heardAt && (s.heardAt > s.confirmed.heardAt || guardedAt > s.guarded.heardAt) {
		if s.selectGuarded(); guardedAt > s.deliveredAt {
			s.confirmGatedPublications()
		}
	}
	if s.heardAt > s.confirmed.heardAt {
		s.confirmed.HandleHeard(s.heardAt)
	}
	if guardedAt > s.guarded.heardAt {
		s.guarded.HandleHeard(guardedAt)
	}
}

// canMeetGate reports whether a relay can be waiting for evidence after heardAt to start p.
func (p *Publication) canMeetGate(heardAt timing.Time) bool {
	return p.sibling != p.Index && (!p.IsAnnounced() || heardAt < p.Gate+maxTakeoverLag) || heardAt < p.Gate+maxPathDelay
}

// findLatestGate returns p.Gate unless p is announced. The end of a publication that it has just replaced then
// sets a gate at each relay that has not completed that takeover. The result is timing.Never without such an end.
func (p *Publication) findLatestGate() timing.Time {
	if !p.IsAnnounced() {
		return p.Gate
	}
	gate := timing.Never
	for sibling := range p.IterateSiblings() {
		if endedAt := sibling.GetEndedAt(); sibling.IsEnded() && sibling.WasAnnounced && endedAt > p.Gate && endedAt < p.Gate+maxTakeoverLag {
			gate = max(gate, endedAt)
		}
	}
	return gate
}

// isGatedByTakeover reports whether p is replacing an announced sibling or was replaced by one, so that its name is not absent.
func (p *Publication) isGatedByTakeover() bool {
	if p.WasAnnounced && p.GetOwnGate() == p.Gate {
		for sibling := range p.IterateSiblings() {
			if sibling.IsAnnounced() {
				return true
			}
		}
	}
	return p.IsTakingOver
}

func (s *PublisherSession) selectGuarded() {
	for _, p := range slices.Backward(s.guarded.publications) {
		if !p.canMeetGate(s.guarded.heardAt) {
			s.guarded.moveWithEvidence(p, s.confirmed)
		}
	}
	for _, p := range slices.Backward(s.confirmed.publications) {
		if p.canMeetGate(s.confirmed.heardAt) {
			s.confirmed.moveWithEvidence(p, s.guarded)
		}
	}
}

// confirmGatedPublications requests a listing for the guarded publications that have been given a gate since their last confirmation.
func (s *PublisherSession) confirmGatedPublications() {
	t := s.confirmed.table
	for _, p := range slices.Backward(s.guarded.publications) {
		if gate := p.findLatestGate(); gate <= s.deliveredAt || gate < s.minUnconfirmedGate || !p.IsAnnounced() && p.isGatedByTakeover() {
			continue
		}
		if s.confirmation == nil {
			s.startPartialConfirmation()
			defer s.requestListing()
		}
		s.confirmation.hasUnlistedStart = true
		s.confirmation.unconfirmed.HandleInput(s.inputAt)
		s.guarded.moveWithEvidence(p, s.confirmation.unconfirmed)
	}
	s.minUnconfirmedGate = t.clock.Now
}

func (s *PublisherSession) startPartialConfirmation() {
	s.confirmation = &confirmation{unconfirmed: s.guarded.table.OpenPublisher(s.guarded.owner), isPartial: true}
}

// reviewPartialConfirmation confirms the publications whose ends would have arrived, and renews the listing for the others.
func (s *PublisherSession) reviewPartialConfirmation() {
	c, now := s.confirmation, s.confirmed.table.clock.Now
	if c.outpacesAnnouncements() {
		s.deliveredAt = max(s.deliveredAt, c.requestedAt)
	}
	isListingNeeded, maxAge := false, min(maxUnconfirmedAge, maxDistantAge-2*s.confirmed.table.findMaxDelay())
	for _, p := range slices.Backward(c.unconfirmed.publications) {
		if gate := p.findLatestGate(); gate <= s.deliveredAt || p.IsAnnounced() && now-p.GetHeardAt() >= maxAge {
			c.unconfirmed.movePublication(p, s.confirmed)
		} else if gate <= c.requestedAt && c.includesName(p.Name) {
			isListingNeeded = true
		}
	}
	timeout := backlogTimeout
	if c.listedNames == nil {
		timeout = timing.FreshAge
	}
	if c.unconfirmed.GetBroadcastCount() == 0 {
		s.finishConfirmation()
	} else if !isListingNeeded || c.isStale() || c.hasUnlistedStart && now >= c.listedAt+timeout {
		s.requestListing()
	}
}

// findMaxDelay returns the delay from the most distant origin that has a path.
func (t *Table) findMaxDelay() (delay time.Duration) {
	for _, o := range t.origins {
		if o.tree.IsReachable() {
			delay = max(delay, o.tree.GetDelay())
		}
	}
	return delay
}

// moveWithEvidence is movePublication, except that an empty destination first gets the evidence of p.
func (p *Publisher) moveWithEvidence(moved *Publication, destination *Publisher) {
	if len(destination.publications) == 0 {
		destination.heardAt = max(destination.heardAt, p.heardAt)
	}
	p.movePublication(moved, destination)
}
