package claims

import (
	"iter"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// OriginLease summarizes the evidence for the announced publications of one origin. The lease reports
// of all clients share it, so the cost of a report does not depend on the size of the origin.
type OriginLease struct {
	// HeardAt is the latest evidence for any of the publications.
	HeardAt timing.Time
	// Lagging has those that HeardAt does not cover, and Late those that it does not cover less timing.SlowPublisherLag.
	Lagging, Late PublicationSet
	computedAt    timing.Time
}

// PublicationSet is a set of the publications of one origin.
type PublicationSet struct {
	origin *origin
	slots  bitset.Set
	// MaxCount is at least the number of members.
	MaxCount int
}

// HasPublication reports whether p is a member.
func (s *PublicationSet) HasPublication(p *Publication) bool {
	return p.origin == s.origin && s.slots.Contains(p.slot)
}

// IteratePublications yields the members that are still announced.
func (s *PublicationSet) IteratePublications() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		for slot := range s.slots.IterateMembers() {
			if s.origin.announced.Contains(slot) && !yield(s.origin.getSlot(slot)) {
				return
			}
		}
	}
}

// assignUncovered makes the set the announced publications of o without shared evidence from since or later.
func (s *PublicationSet) assignUncovered(o *origin, since timing.Time) {
	s.slots.Assign(o.announced)
	o.removeCovered(s.slots, since)
	if s.origin, s.MaxCount = o, s.slots.CountMembers(); s.MaxCount == 0 {
		s.slots.Clear()
	}
}

func (s *PublicationSet) addIfUncovered(p *Publication, since timing.Time) {
	if p.GetHeardAt() < since {
		s.slots.Add(p.slot)
		s.MaxCount++
	}
}

func (o *origin) hasCurrentLease() bool {
	return o.lease != nil && o.table.clock.Now-o.lease.computedAt < timing.Resolution
}

// addToLease is called for each publication that becomes announced.
func (o *origin) addToLease(p *Publication) {
	switch l := o.lease; {
	case !o.hasCurrentLease():
	case p.GetHeardAt() > l.HeardAt: // A client may need the newer evidence for this start.
		l.computedAt = timing.Never
	default:
		l.Lagging.addIfUncovered(p, l.HeardAt)
		l.Late.addIfUncovered(p, l.HeardAt-timing.SlowPublisherLag)
	}
}

// GetOriginLease returns nil if no publication of the origin is announced. The result may lack the evidence of the last timing.Resolution.
func (t *Table) GetOriginLease(originID uint64) *OriginLease {
	o := t.origins[originID]
	switch {
	case o != nil && o.hasCurrentLease():
		return o.lease
	case o == nil || o.announced.IsEmpty():
		return nil
	case o.lease == nil:
		o.lease = &OriginLease{}
	}
	l := o.lease
	l.HeardAt, l.computedAt = timing.Never, t.clock.Now
	for heardAt, covered := range o.iterateEvidence(chain.MaxHops) {
		if heardAt > l.HeardAt && covered.Intersects(o.announced) {
			l.HeardAt = heardAt
		}
	}
	l.Lagging.assignUncovered(o, l.HeardAt)
	l.Late.assignUncovered(o, l.HeardAt-timing.SlowPublisherLag)
	return l
}
