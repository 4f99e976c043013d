package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A draining relay leaves all trees and keeps its claims, so each peer has a route until that of its new parent arrives.

type drainState struct {
	isDraining        bool
	hasWithdrawn      bool
	haveAllPeersMoved bool
	drainStartedAt    timing.Time
	handedOverAt      timing.Time // When a peer last gave up a route.
}

// Drain ends the local publications and calls HandOverRoutes.
func (t *Table) Drain() {
	t.isDraining = true
	t.Publishers.CloseSessions()
	t.HandOverRoutes()
}

// HandOverRoutes asks the peers to move their routes, and then withdraws all claims for good. Routes are kept, so that
// frames flow until the peers have moved. A local publication stays announced until its lease ends or another takes over.
func (t *Table) HandOverRoutes() {
	t.LeaveTrees()
	t.Leases.Drain()
	t.trees.Detach()
	t.isDraining = true
	t.forEachOrigin(func(o *origin) {
		if o.requestTreeReview(); o.tree.NeedsShortest() && o.isUsedByPeer() { // Routes of fewest hops have ignored the higher costs.
			t.drainStartedAt, t.handedOverAt = t.clock.Now, t.clock.Now
		}
	})
	if mutation.IsActive(mutation.Handover) {
		t.withdrawAll()
	}
}

// LeaveTrees is the first step of HandOverRoutes: it asks the peers to move their routes. The relay
// remains a working path for those that have no other, and for its own clients. Later calls do nothing.
func (t *Table) LeaveTrees() {
	if t.trees.IsDraining(t.config.RelayID) {
		return
	}
	t.drainStartedAt, t.handedOverAt = t.clock.Now, t.clock.Now
	t.trees.StartDrain()
	t.forEachOrigin(func(o *origin) { o.tree.QueueDistances(true) })
}

// IsDraining reports whether HandOverRoutes has been called.
func (t *Table) IsDraining() bool { return t.isDraining }

// IsRelayDraining reports whether a relay has said that it drains.
func (t *Table) IsRelayDraining(relayID uint64) bool { return t.trees.IsDraining(relayID) }

// HasOriginExited reports whether the process that has published p has a successor, or has drained and is no longer heard.
func (p *Publication) HasOriginExited() bool {
	o := p.origin
	if p.HasOriginRestarted() && !p.getCohort().hasSet(o.sets[len(o.sets)-1]) && !p.IsReachable() { // A relay can learn of the sets in either order.
		return true
	}
	return o.table.IsRelayDraining(o.id) && (!o.tree.IsReachable() || p.IsOriginStalled())
}

// HasWithdrawn reports whether a drain has queued the withdrawal of all claims.
func (t *Table) HasWithdrawn() bool { return t.hasWithdrawn }

// HaveAllPeersMoved reports whether no peer used a transit route any more at that withdrawal.
func (t *Table) HaveAllPeersMoved() bool { return t.haveAllPeersMoved }

func (t *Table) recordHandover() { t.handedOverAt = t.clock.Now }

// advanceDrain runs at each tick. Peers that have no other path never move, and are not waited for.
func (t *Table) advanceDrain() {
	if !t.isDraining || t.hasWithdrawn {
		return
	}
	t.haveAllPeersMoved = !slices.ContainsFunc(t.originsByIndex, (*origin).isUsedByPeer)
	if now := t.clock.Now; t.haveAllPeersMoved || now-t.drainStartedAt >= timing.HandoverTimeout || now-t.handedOverAt >= timing.HandoverIdleTimeout {
		t.withdrawAll()
	}
}

// isUsedByPeer accepts nil.
func (o *origin) isUsedByPeer() bool {
	return o != nil && !o.isLocal() && slices.ContainsFunc(o.cursors, func(c *cursor) bool {
		return c.isRequested && c.holdsClaims() && !c.peer.link.IsSuspended()
	})
}

func (t *Table) withdrawAll() {
	t.hasWithdrawn = true
	t.forEachOrigin(func(o *origin) {
		for _, c := range o.cursors {
			c.queueAllMoved()
		}
	})
}
