package claims

import (
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// leaseListener applies live sets to the table. It implements lease.Listener. The Owner of a set is its origin.
type leaseListener struct{ *Table }

func (t leaseListener) HandleNewSet(set *lease.Set) {
	if o := t.getOrigin(set.OriginID); o != nil && (!set.IsProxy || !o.isLocal()) {
		set.Owner, o.sets = o, append(o.sets, set)
		set.IsObserved = o.tree.IsAwaitingStamp()
		o.updateSets()
		o.updateProxyIndex()
		for _, p := range t.peers {
			if p != nil {
				set.SetChild(p.leases, o.isFeeding(p))
			}
		}
	}
}

func (t leaseListener) HandleMemberChange(set *lease.Set, member *lease.Member) {
	o, isKnown := set.Owner.(*origin)
	switch {
	case !isKnown:
		return
	case set.IsProxy:
		o.recordMemberAge(set, math.MaxUint64) // The IDs of a proxy set have no order.
		o.handleProxyMemberChange(set, member)
		return
	case publisher.IsMoveMark(member.ID):
		t.setMoveMark(set, publisher.MoveMark(member.ID), member.State != lease.Left)
		return
	case member.State == lease.Left && !mutation.IsActive(mutation.End):
		if member.Handle != 0 && set.OriginID != t.config.RelayID {
			t.departures = append(t.departures, t.getByHandle(member.Handle))
		}
		return
	case member.Handle == 0:
		o.listedAt = t.clock.Now
		o.recordMemberAge(set, member.ID)
		o.linkNewMember(set, member)
	}
	switch p := t.getByHandle(member.Handle); {
	case p == nil && member.State.IsStamped():
		o.awaitClaims()
	case p != nil:
		p.setState(set, member.State)
		o.reportMemberChange(p)
	}
}

func (o *origin) reportMemberChange(p *Publication) {
	if !p.IsRouted() || o.table.mayExpire(o.getTimers(), o.table.clock.Now+timing.Tick) {
		o.requestReview()
	}
	switch wasWaiting := p.cancelWait(); {
	case wasWaiting && p.HasSiblings(): // The local publishers of a name change their states one by one.
		o.table.addChanged(p)
	case wasWaiting, p.IsAnnounced() && p.HasSiblings() && p.IsSilent(): // Another of its run may continue it.
		o.table.reportChange(p)
	}
}

// ApplyLiveSets applies the versions that have arrived, and ends the publications that have left.
func (t *Table) ApplyLiveSets() {
	t.isBatchingChanges = true
	t.Leases.ApplyVersions()
	for batch := range slices.Chunk(t.departures, 64) {
		t.prefetchPublications(batch)
		t.listener.PrefetchEnds(batch)
		for _, p := range batch {
			p.origin.endPublication(p, true)
		}
	}
	t.departures = truncateQueue(t.departures)
	t.endContestedPublications()
	t.reportBatchedChanges()
}

// endPublication makes p a tombstone. isFlooded is true if a live set delivers the end to the peers, whose message then only releases state.
func (o *origin) endPublication(p *Publication, isFlooded bool) {
	if p.IsEnded() {
		return
	}
	t, now := o.table, o.table.clock.Now
	p.cancelWait()
	p.addToUncounted(-1)
	o.detachEntry(p.getEntry())
	p.setFlag(flagEnded, true)
	p.editDetail().heardAt = now
	if len(o.cursors) > 0 {
		o.deferredEnds.AddPosition(p.position)
		o.endsDueAt = min(o.endsDueAt, now+timing.EndDeferral)
		if o.ScheduleReview(o.endsDueAt); !isFlooded {
			o.releaseEnds(ClassEnds)
		}
	}
	o.scheduleSweep(now + timing.Retention)
	if p.addToTombstones(1); t.hasExcessTombstones() {
		o.scheduleSweep(now)
	}
	if p.HasSiblings() {
		p.endTwins()
	}
	t.reportChange(p)
	if p.IsSubscribed() || t.reportsAllRoutes {
		t.listener.HandleRouteChange(p)
	}
}

func (t leaseListener) HandleRenewal(set *lease.Set) { set.Owner.(*origin).handleStamp(set) }

// HandleExpediteRequest sends the deferred ends. The peer may wait for a claim that arrived after the live set had ended its publication.
// A late relay does not: its peers ask for most origins, so the messages of a whole storm of ends would precede its starts.
func (t leaseListener) HandleExpediteRequest(set *lease.Set, isRepeated bool) {
	if o, isKnown := set.Owner.(*origin); isKnown && !t.isLate && (!isRepeated || !o.deferredEnds.IsEmpty()) {
		o.releaseEnds(ClassEnds)
	}
}

// IsSetNeeded keeps the newest set of an origin for as long as its publications. A snapshot
// after a long partition can end only the members that the relay remembers.
func (t leaseListener) IsSetNeeded(set *lease.Set) bool {
	o, isKnown := set.Owner.(*origin)
	return isKnown && o.log.CountEntries() > 0 && set.GetHeardAt(chain.MaxHops) == o.getStampedAt(chain.MaxHops)
}

func (t leaseListener) HandleRemovedSet(set *lease.Set) {
	o, isKnown := set.Owner.(*origin)
	if !isKnown {
		return
	}
	o.sets = slices.DeleteFunc(o.sets, func(other *lease.Set) bool { return other == set })
	for index := range o.cohorts {
		c := &o.cohorts[index]
		c.listings = slices.DeleteFunc(c.listings, func(l listing) bool { return l.set == set })
	}
	o.requestTreeReview()
	o.updateProxyIndex()
	for _, member := range set.ListMembers() {
		if member.Handle != 0 {
			o.unlinkMember(&member)
		} else if !set.IsProxy && publisher.IsMoveMark(member.ID) {
			t.setMoveMark(set, publisher.MoveMark(member.ID), false)
		}
	}
}
