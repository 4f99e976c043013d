package routing

import (
	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A peer without leases cannot know that a start is overdue, and so asks nobody for it. It claims each publication
// that it has, though. One that has a route here, and that the peer has not claimed in time, is therefore offered to it.

// offers has three generations of the publications that have gained a route, another tree or such a peer, or that
// one has withdrawn. They advance at offerAt.
type offers struct {
	offerCandidates, pendingOffers, offered bitset.Set
	offerAt                                 timing.Time
}

func (o *origin) addOfferCandidates(slots bitset.Set) {
	if o.table.unleasedPeerCount > 0 && !mutation.IsActive(mutation.Offer) {
		o.offerCandidates.AddAll(slots)
	}
}

func (o *origin) reviewOffers() {
	if len(o.offerCandidates)+len(o.pendingOffers)+len(o.offered) == 0 {
		return
	}
	if now := o.table.clock.Now; now >= o.offerAt {
		if o.offers = (offers{pendingOffers: o.offerCandidates, offered: o.pendingOffers}); len(o.pendingOffers)+len(o.offered) == 0 {
			return
		}
		o.offerAt = now + timing.ProbeInterval
		o.queueOffers()
	}
	o.scheduleReview(o.offerAt)
}

func (o *origin) queueOffers() {
	t := o.table
	for _, p := range t.peers {
		if p == nil || p.isSuspended || o.isRequestedBy(p) {
			continue
		}
		unsent := o.getOffers(p)
		for _, e := range o.neighbors[p.column].exports {
			unsent.RemoveAll(e.members)
		}
		if count := unsent.CountMembers(); count > t.offerBudget {
			o.offered = nil
		} else if count > 0 {
			t.offerBudget -= count
			p.queueOrigin(o, ClassStarts)
		}
		t.releaseSet(unsent)
	}
}

// getOffers returns a temporary set of the publications that the peer is offered.
func (o *origin) getOffers(p *Peer) bitset.Set {
	lacking := o.table.copySet(nil)
	if p.isUnleased() && !p.isDraining && !o.table.isDraining {
		lacking.Assign(o.offered)
		if lacking.RetainAll(o.routed); o.table.isShortOfCPU { // A peer on the same host defers its claims of older publications.
			lacking.RetainAll(o.recent.slots)
		}
		for _, r := range o.routes {
			if r.peer == p {
				lacking.RemoveAll(r.members)
			} else if !r.chain.CanExport(p.config.ID) {
				lacking.RemoveAll(r.selected)
			}
		}
	}
	return lacking
}

// isUnleased reports whether the peer runs the previous release.
func (p *Peer) isUnleased() bool { return p.leases == nil && !p.config.IsExternal }
