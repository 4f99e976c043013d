package claims

import (
	"iter"
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// Evidence is a time at or after which a publisher was heard. It comes from the stamps of a live
// set, and covers a set of slots.

// listing is the publications of an origin that are in one of its live sets.
type listing struct {
	origin     *origin
	set        *lease.Set
	live, slow bitset.Set
}

// setState keeps the evidence that the previous state has given.
func (l *listing) setState(p *Publication, state lease.State) {
	switch {
	case p.IsEnded():
		return
	case l.live.Remove(p.slot):
		p.heardAt = max(p.heardAt, l.set.GetHeardAt(chain.MaxHops))
	case l.slow.Remove(p.slot):
		p.heardAt = max(p.heardAt, l.set.GetHeardAt(chain.MaxHops)-timing.SlowPublisherLag)
	}
	if !l.set.IsProxy {
		p.flags |= flagUniqueID
	}
	switch state {
	case lease.Live:
		l.live.Add(p.slot)
	case lease.Slow:
		l.slow.Add(p.slot)
	}
}

// leaseListener applies live sets to the table. It implements lease.Listener.
type leaseListener struct{ *Table }

func (t leaseListener) HandleNewSet(set *lease.Set) {
	if o := t.getOrigin(set.OriginID); o != nil && (!set.IsProxy || !o.isLocal()) {
		l := &listing{origin: o, set: set}
		set.Owner, o.listings = l, append(o.listings, l)
		set.IsObserved = o.tree.IsAwaitingStamp()
		o.updateSets()
		o.updateProxyIndex()
		for _, p := range t.peers {
			l.updateChild(p)
		}
	}
}

func (t leaseListener) HandleMemberChange(set *lease.Set, member *lease.Member) {
	if set.IsProxy && set.Owner != nil {
		set.Owner.(*listing).origin.recordMemberAge(set, math.MaxUint64) // The IDs of a proxy set have no order.
		set.Owner.(*listing).handleProxyMemberChange(member)
		return
	}
	if member.State == lease.Left && !mutation.IsActive(mutation.End) {
		if member.Handle != 0 && set.OriginID != t.config.RelayID {
			t.departures = append(t.departures, t.getByHandle(member.Handle))
		}
		return
	}
	l, isKnown := set.Owner.(*listing)
	if !isKnown {
		return
	}
	o := l.origin
	if member.Handle == 0 {
		o.listedAt = t.clock.Now
		o.recordMemberAge(set, member.ID)
		if p := o.byID[member.ID]; p != nil { // The claim has overtaken the set. A member of another process's set is another publication.
			if member.Handle = p.getHandle(); !o.isLocal() {
				o.removeByID(p)
			}
		}
	}
	switch p := t.getByHandle(member.Handle); {
	case p == nil && member.State.IsStamped():
		o.awaitClaims()
	case p == nil:
	default:
		l.setState(p, member.State)
		o.requestSelection()
		if o.cancelWait(p.slot) {
			t.reportChange(p)
		}
	}
}

// ApplyLiveSets applies the versions that have arrived, and ends the publications that have left.
// The first three loops are plain loads, so that the processor overlaps the cache misses of a whole batch.
func (t *Table) ApplyLiveSets() {
	t.isBatchingChanges = true
	t.Leases.ApplyVersions()
	for batch := range slices.Chunk(t.departures, 64) {
		for _, p := range batch {
			t.prefetchSum += p.flags
		}
		for _, p := range batch {
			if name := p.name; name != "" {
				t.prefetchSum += name[0] + name[len(name)-1]
			}
			t.prefetchSum += uint8(p.origin.index + len(p.origin.ended) + len(p.origin.announced) + int(p.origin.sweepAt))
		}
		for _, p := range batch {
			if p.origin.ended.Contains(p.slot) != p.origin.announced.Contains(p.slot) {
				t.prefetchSum++
			}
		}
		for _, p := range batch {
			p.origin.endPublication(p, true)
		}
	}
	t.departures = nil
	t.reportBatchedChanges()
}

func (t leaseListener) HandleRenewal(set *lease.Set) {
	o := set.Owner.(*listing).origin
	if o.tree.IsAwaitingStamp() {
		o.tree.RequestReview()
	}
	o.handleNewEvidence()
}

// IsSetNeeded keeps the newest set of an origin for as long as its publications. A snapshot
// after a long partition can end only the members that the relay remembers.
func (t leaseListener) IsSetNeeded(set *lease.Set) bool {
	l, isKnown := set.Owner.(*listing)
	return isKnown && l.origin.countPublications() > 0 && set.GetHeardAt(chain.MaxHops) == l.origin.getStampedAt(chain.MaxHops)
}

func (t leaseListener) HandleRemovedSet(set *lease.Set) {
	if l, isKnown := set.Owner.(*listing); isKnown {
		l.origin.listings = slices.DeleteFunc(l.origin.listings, func(other *listing) bool { return other == l })
		l.origin.requestTreeReview()
		l.origin.updateProxyIndex()
		for _, member := range set.ListMembers() {
			if member.Handle != 0 {
				l.origin.addByID(t.getByHandle(member.Handle))
			}
		}
	}
}

func (o *origin) handleNewEvidence() {
	o.hasNewEvidence = true
	o.requestReview()
}

// iterateEvidence yields each evidence that has taken at most maxHops links, with the slots that it covers.
func (o *origin) iterateEvidence(maxHops int) iter.Seq2[timing.Time, bitset.Set] {
	return func(yield func(timing.Time, bitset.Set) bool) {
		for _, l := range o.listings {
			if heardAt := l.set.GetHeardAt(maxHops); !yield(heardAt, l.live) || !yield(heardAt-timing.SlowPublisherLag, l.slow) {
				return
			}
		}
	}
}

// removeCovered removes from slots those that were heard at since or later.
func (o *origin) removeCovered(slots bitset.Set, since timing.Time) {
	for heardAt, covered := range o.iterateEvidence(chain.MaxHops) {
		if heardAt >= since {
			slots.RemoveAll(covered)
		}
	}
}

// getHeardAt returns the latest time at or after which all of slots were heard: timing.Infinity if there are none.
func (o *origin) getHeardAt(slots bitset.Set, maxHops int) timing.Time {
	remaining, result := o.table.copySet(slots), timing.Infinity
	for result > timing.Never && !remaining.IsEmpty() {
		var best bitset.Set
		result = timing.Never
		for heardAt, covered := range o.iterateEvidence(maxHops) {
			if heardAt > result && covered.Intersects(remaining) {
				result, best = heardAt, covered
			}
		}
		remaining.RemoveAll(best)
	}
	o.table.releaseSet(remaining)
	return result
}

// GetHeardAt returns the latest time at or after which the publisher is known to have been alive.
func (p *Publication) GetHeardAt() timing.Time {
	if p.IsEnded() {
		return timing.Never
	}
	result := p.heardAt
	for heardAt, covered := range p.origin.iterateEvidence(chain.MaxHops) {
		if heardAt > result && covered.Contains(p.slot) {
			result = heardAt
		}
	}
	return result
}

// IsSilent reports whether the origin's live set has the publication, but says that its publisher does not answer.
func (p *Publication) IsSilent() bool {
	return p.HasUniqueID() && !slices.ContainsFunc(p.origin.listings, func(l *listing) bool { return l.live.Contains(p.slot) || l.slow.Contains(p.slot) })
}

// GetListedAt returns a time by which this relay knew of the publication. A live set may have told of it before any claim.
func (p *Publication) GetListedAt() timing.Time {
	if p.HasUniqueID() {
		return p.origin.listedAt
	}
	return p.origin.table.clock.Now
}

func (t *Table) isFresh(heardAt timing.Time) bool { return t.clock.Now-heardAt < timing.FreshAge }

// SetAnnounced records whether subscribers see the publication. The table then watches its lease.
func (p *Publication) SetAnnounced(isAnnounced bool) {
	o := p.origin
	if p.setFlag(flagAnnounced, isAnnounced); isAnnounced {
		p.wasAnnounced = true
		o.announced.Add(p.slot)
		o.addToLease(p)
		o.table.minExpiries[o.index] = timing.Never
		o.leaseReviewAt = min(o.leaseReviewAt, o.table.clock.Now+timing.Tick)
		o.ScheduleReview(o.leaseReviewAt)
	} else {
		o.announced.Remove(p.slot)
		if !p.IsEnded() && !p.IsRouted() { // Peers may still hold its claim.
			o.endsDueAt = o.table.clock.Now
			o.ScheduleReview(o.endsDueAt)
		}
	}
}

// reviewLeases reports the expired leases.
func (o *origin) reviewLeases() {
	now := o.table.clock.Now
	const horizon = 2 * timing.Tick
	expiresAt := o.expireLeases()
	if o.table.minExpiries[o.index] = expiresAt; expiresAt > now+horizon {
		o.leaseReviewAt = expiresAt - horizon
		o.ScheduleReview(o.leaseReviewAt)
	} else {
		o.leaseReviewAt = expiresAt
		o.ScheduleExactReview(expiresAt)
	}
}

// getLeaseExpiry returns when a lease from heardAt expires. No evidence reaches a paused relay,
// so the first long pause after heardAt is followed by the time that the next hop needs to renew it. That wait delays
// the ends of publishers that have left, so it never exceeds the time for which the ends of the whole table could.
func (o *origin) getLeaseExpiry(heardAt timing.Time) timing.Time {
	timeout := timing.RenewalTimeout
	if len(o.routes) > 0 && o.routes[0].peer != nil {
		timeout = max(timeout, o.routes[0].peer.link.GetRoundTrip()+timing.Tick)
	}
	timeout = min(timeout+o.table.clock.ResumptionDelay, timing.MaxRenewalTimeout)
	timeout = min(timeout, (timing.Time(o.table.countPublications()) * timing.EndDuration).Truncate(timing.Resolution))
	return max(o.getLeaseEnd(heardAt), o.table.clock.FindPauseEnd(heardAt)+timeout)
}

// GetLeaseExpiry returns when an announced publication ends without further evidence.
func (p *Publication) GetLeaseExpiry() timing.Time { return p.origin.getLeaseExpiry(p.GetHeardAt()) }

// expireLeases returns when the next lease can expire. It visits a publication only once the evidence that it shares with others has expired.
func (o *origin) expireLeases() (nextExpiry timing.Time) {
	t, now := o.table, o.table.clock.Now
	if nextExpiry = o.getLeaseExpiry(o.getHeardAt(o.announced, chain.MaxHops)); nextExpiry > now {
		return nextExpiry
	}
	o.leaseReviewAt = timing.Infinity // The listener lowers it if it announces another publication.
	covered, uncovered := t.copySet(o.announced), t.copySet(o.announced)
	o.removeCovered(uncovered, now-timing.Lease+t.clock.ExpiryLead+1)
	covered.RemoveAll(uncovered)
	nextExpiry = o.getLeaseExpiry(o.getHeardAt(covered, chain.MaxHops))
	for slot := range uncovered.IterateMembers() {
		if p := o.getSlot(slot); p.GetLeaseExpiry() > now {
			nextExpiry = min(nextExpiry, p.GetLeaseExpiry())
		} else if !mutation.IsActive(mutation.Lease) {
			t.reportChange(p)
		}
	}
	t.releaseSet(covered)
	t.releaseSet(uncovered)
	return min(nextExpiry, o.leaseReviewAt)
}
