package claims

import (
	"iter"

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
	// MinFreshHeardAt covers all publications whose evidence is fresh. HasStale is set if Late has any other.
	MinFreshHeardAt timing.Time
	HasStale        bool
	// RemovedAt is when a publication last ceased to be announced.
	RemovedAt  timing.Time
	computedAt timing.Time
}

// CollectLagging returns the publications that heardAt does not cover. It visits all of the origin's.
func (l *OriginLease) CollectLagging(heardAt timing.Time) *PublicationSet {
	set := &PublicationSet{}
	set.collectMembers(l.Lagging.origin, heardAt)
	return set
}

func (l *OriginLease) recordLate(p *Publication) {
	if heardAt := p.GetHeardAt(); l.computedAt-heardAt < timing.FreshAge {
		l.MinFreshHeardAt = min(l.MinFreshHeardAt, heardAt)
	} else {
		l.HasStale = true
	}
}

// PublicationSet is the announced publications of one origin whose cohorts have no evidence from a time or later.
type PublicationSet struct {
	origin  *origin
	since   timing.Time
	indexes []uint32
	// MaxCount is at least the number of members.
	MaxCount int
}

// HasPublication reports whether p is a member. It accepts nil.
func (s *PublicationSet) HasPublication(p *Publication) bool {
	return p != nil && p.origin == s.origin && p.IsAnnounced() && p.getCohort().getHeardAt(chain.MaxHops) < s.since
}

// IteratePublications yields the members.
func (s *PublicationSet) IteratePublications() iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		for _, index := range s.indexes {
			if p := s.origin.table.GetPublication(index); s.HasPublication(p) && !yield(p) {
				return
			}
		}
	}
}

func (s *PublicationSet) collectMembers(o *origin, since timing.Time) {
	*s = PublicationSet{origin: o, since: max(since, timing.Never+1)}
	for index := range o.cohorts {
		if c := &o.cohorts[index]; c.announcedCount == 0 || c.getHeardAt(chain.MaxHops) >= s.since {
			continue
		}
		for _, e := range o.log.Entries {
			if int(e.Cohort) == index && e.Flags&flagAnnounced != 0 {
				s.indexes = append(s.indexes, e.Handle-1)
			}
		}
	}
	s.MaxCount = len(s.indexes)
}

func (s *PublicationSet) addIfMember(p *Publication) {
	if s.HasPublication(p) {
		s.indexes, s.MaxCount = append(s.indexes, p.Index), s.MaxCount+1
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
		l.Lagging.addIfMember(p)
		if l.Late.addIfMember(p); l.Late.HasPublication(p) {
			l.recordLate(p)
		}
	}
}

// removeFromLease is called for each publication that is no longer announced.
func (o *origin) removeFromLease() {
	if o.lease != nil {
		o.lease.RemovedAt = o.table.clock.Now
	}
}

// GetOriginLease returns nil if no publication of the origin is announced. The result may lack the evidence of the last timing.Resolution.
func (t *Table) GetOriginLease(originID uint64) *OriginLease {
	o := t.origins[originID]
	switch {
	case o != nil && o.hasCurrentLease():
		return o.lease
	case o == nil || o.countAnnounced() == 0:
		return nil
	case o.lease == nil:
		o.lease = &OriginLease{}
	}
	l := o.lease
	l.HeardAt, l.computedAt = timing.Never, t.clock.Now
	for index := range o.cohorts {
		if c := &o.cohorts[index]; c.announcedCount > 0 {
			l.HeardAt = max(l.HeardAt, c.getHeardAt(chain.MaxHops))
		}
	}
	l.Lagging.collectMembers(o, l.HeardAt)
	l.Late.collectMembers(o, l.HeardAt-timing.SlowPublisherLag)
	l.MinFreshHeardAt, l.HasStale = l.HeardAt-timing.SlowPublisherLag, false
	for p := range l.Late.IteratePublications() {
		l.recordLate(p)
	}
	return l
}
