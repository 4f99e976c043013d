package claims

import (
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Evidence is a time at or after which a publisher was heard. It comes from the stamps of live sets.

// cohort stands for the publications of an origin to which the same stamps apply, so that no stamp visits a publication.
// An origin normally has two: the first has no evidence, and the second that of the live members of its live set.
type cohort struct {
	listings       []listing
	memberCount    int32 // Without those that have ended.
	announcedCount int32
	// minHeardAt is at most the detail.heardAt of each announced member, or else its evidence from the listings.
	minHeardAt timing.Time
}

// listing is the membership of a live set in a state to which stamps apply.
type listing struct {
	set    *lease.Set
	isSlow bool
}

func (c *cohort) getHeardAt(maxHops int) timing.Time {
	heardAt := timing.Never
	for _, l := range c.listings {
		heardAt = max(heardAt, l.getHeardAt(maxHops))
	}
	return heardAt
}

func (l listing) getHeardAt(maxHops int) timing.Time {
	if l.isSlow {
		return l.set.GetHeardAt(maxHops) - timing.SlowPublisherLag
	}
	return l.set.GetHeardAt(maxHops)
}

func (c *cohort) hasSet(set *lease.Set) bool {
	return slices.ContainsFunc(c.listings, func(l listing) bool { return l.set == set })
}

// findCohort returns the index of the cohort with listings, which it creates if necessary, or 0 if there are too many.
func (o *origin) findCohort(listings []listing) uint16 {
	freeIndex := len(o.cohorts)
	for index := range o.cohorts {
		c := &o.cohorts[index]
		if len(c.listings) == len(listings) && !slices.ContainsFunc(listings, func(l listing) bool { return !slices.Contains(c.listings, l) }) {
			return uint16(index)
		}
		if index > 0 && c.memberCount == 0 && c.announcedCount == 0 {
			freeIndex = index
		}
	}
	if freeIndex > math.MaxUint16 {
		return 0
	}
	if freeIndex == len(o.cohorts) {
		o.cohorts = append(o.cohorts, cohort{})
	}
	o.cohorts[freeIndex].listings = append(o.cohorts[freeIndex].listings[:0], listings...)
	return uint16(freeIndex)
}

func (p *Publication) getCohort() *cohort { return &p.origin.cohorts[p.getEntry().Cohort] }

// setState applies what one live set says of p. It keeps the evidence that the previous state has given.
func (p *Publication) setState(set *lease.Set, state lease.State) {
	o, e := p.origin, p.getEntry()
	if e.Flags&flagEnded != 0 {
		return
	}
	if live := &o.cohorts[1]; e.Cohort == 0 && e.Flags == 0 && state == lease.Live && !set.IsProxy && len(live.listings) == 1 && live.listings[0] == (listing{set: set}) {
		e.Cohort, e.Flags = 1, flagUniqueID // A shortcut for an ordinary start.
		o.cohorts[0].memberCount--
		live.memberCount++
		return
	}
	listings := make([]listing, 0, 4)
	for _, l := range o.cohorts[e.Cohort].listings {
		if l.set != set {
			listings = append(listings, l)
		} else if heardAt := l.getHeardAt(chain.MaxHops); heardAt > p.getDetail().heardAt && state != lease.Live {
			p.editDetail().heardAt = heardAt
		}
	}
	if state.IsStamped() {
		listings = append(listings, listing{set, state == lease.Slow})
	}
	if !set.IsProxy {
		e.Flags |= flagUniqueID
	}
	index := o.findCohort(listings)
	previous := &o.cohorts[e.Cohort]
	e.Cohort = index
	previous.memberCount--
	if o.cohorts[index].memberCount++; e.Flags&flagAnnounced != 0 {
		previous.announcedCount--
		p.watchLease()
	}
}

// GetHeardAt returns the latest time at or after which the publisher is known to have been alive.
func (p *Publication) GetHeardAt() timing.Time {
	if p.IsEnded() {
		return timing.Never
	}
	return max(p.getDetail().heardAt, p.getCohort().getHeardAt(chain.MaxHops))
}

// IsSilent reports whether the origin's live set has the publication, but says that its publisher does not answer.
func (p *Publication) IsSilent() bool {
	return p.HasUniqueID() && (p.IsEnded() || len(p.getCohort().listings) == 0)
}

func (t *Table) isFresh(heardAt timing.Time) bool { return t.clock.Now-heardAt < timing.FreshAge }

// getStampedAt returns the origin's latest stamp that has crossed at most maxHops links.
func (o *origin) getStampedAt(maxHops int) timing.Time {
	stampedAt := timing.Never
	for _, set := range o.sets {
		stampedAt = max(stampedAt, set.GetHeardAt(maxHops))
	}
	return stampedAt
}

// GetOriginStamp returns the time as of which this relay knows the state of the publication.
func (p *Publication) GetOriginStamp() timing.Time { return p.origin.getStampedAt(chain.MaxHops) }

// maxStampRequestDelay is the delay of a path on which the second stamp of a slow publisher, requested up to a tick late, still starts it in time.
const maxStampRequestDelay = 2 * timing.Tick

// RequestEvidence expedites the stamps of the publication's origin. One stamp normally ends a wait for a gate, unless the path is long.
func (p *Publication) RequestEvidence(gate timing.Time) {
	o := p.origin
	if p.getDetail().waitHandle == 0 || gate > o.table.clock.Now || !p.IsFresh(min(gate, p.GetHeardAt())) || o.isProxied || o.tree.GetDelay() >= maxStampRequestDelay {
		o.expediteStamps(gate)
		return
	}
	for _, set := range o.sets {
		set.AwaitStamp(gate)
	}
}

func (t leaseListener) IsAwaitingStamp(set *lease.Set) bool {
	o, isKnown := set.Owner.(*origin)
	return isKnown && o.isAwaitingEvidence()
}

func (o *origin) expediteStamps(gate timing.Time) {
	for _, set := range o.sets {
		set.ExpediteUntil(gate + timing.FreshAge)
	}
}

func (o *origin) countStamped() (count int) {
	for _, set := range o.sets {
		count += set.CountStamped()
	}
	return count
}

// countMembers returns the number of publications that have not ended.
func (o *origin) countMembers() (count int) {
	for index := range o.cohorts {
		count += int(o.cohorts[index].memberCount)
	}
	return count
}

func (o *origin) countAnnounced() (count int) {
	for index := range o.cohorts {
		count += int(o.cohorts[index].announcedCount)
	}
	return count
}

// lacksNames reports whether stamps of set apply to a member that the log does not have.
func (o *origin) lacksNames(set *lease.Set) bool {
	namedCount := 0
	for index := range o.cohorts {
		if c := &o.cohorts[index]; c.hasSet(set) {
			namedCount += int(c.memberCount)
		}
	}
	return namedCount < set.CountStamped()
}
