package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// externalHopCost is the cost of each relay in a chain from an external relay, which reports no delays. It is in milliseconds.
const externalHopCost = 100

// AddExternalPeer adds a link that only supplies claims. The caller must call TakeExternalDistances every timing.Tick, and RemoveExternal at its end.
func (t *Table) AddExternalPeer(config PeerConfig) *Peer {
	config.IsExternal, config.WakeControl, config.WakeAnnounce = true, func() {}, func(Class) {}
	return t.AddPeer(config, t.Leases.AddPeer(func() {}), 0)
}

// TakeExternalDistances returns the distances that the table has queued for an external relay, and drops its other output.
func (p *Peer) TakeExternalDistances() []control.Distance {
	p.leases.DiscardOutput()
	return p.TakeDistances(nil)
}

// RequestShortest floods a request from requestedAt that the routes of an origin have the fewest hops.
func (t *Table) RequestShortest(originID uint64, requestedAt timing.Time) {
	if o := t.getOrigin(originID); o != nil {
		o.applyShortestRequest(requestedAt)
	}
}

// RemoveExternal reverses Table.AddExternalPeer.
func (p *Peer) RemoveExternal() {
	p.Remove()
	p.table.Leases.RemovePeer(p.leases)
}

// SetExternalDistance reports the length of an external relay's shortest chain from an origin, or 0 if it has none.
func (p *Peer) SetExternalDistance(originID uint64, hopCount int) {
	p.HandleDistance(control.Distance{OriginID: originID, Cost: uint32(hopCount * externalHopCost), Depth: uint8(hopCount), LacksLeases: true})
}

// IsClaimUseful reports whether a verified claim of an external relay with hopCount relays would be, or remain, the route.
func (p *Peer) IsClaimUseful(claimed *Publication, hopCount int) bool {
	if claimed.IsEnded() || claimed.origin.isLocal() {
		return false
	}
	r, o := claimed.getRoute(), claimed.origin
	if !r.isUsable || !o.tree.IsReachable() || !claimed.IsFresh(claimed.GetHeardAt()) {
		return true
	}
	return r.peer == p || o.supplier == p || len(r.chain) > hopCount || o.tree.WouldBeCheaper(p.link, hopCount*externalHopCost)
}

// MayCrossExternalRelay reports whether the publication's next hop is an external relay, or uses a route through one.
func (p *Publication) MayCrossExternalRelay() bool {
	r := p.getRoute()
	return r.isUsable && p.origin.isProxiedThrough(r.peer)
}

// isProxiedThrough reports whether no live set follows the path through a peer. It accepts nil.
func (o *origin) isProxiedThrough(p *Peer) bool { return p != nil && o.neighbors[p.column].isProxied }

// reviewProxiedPath tells the peers whether a path in use crosses an external relay. An origin without a path keeps its last answer.
func (o *origin) reviewProxiedPath() {
	isProxied := o.isProxiedThrough(o.supplier) ||
		slices.ContainsFunc(o.routes, func(r *route) bool { return r.wasInUse && o.isProxiedThrough(r.peer) })
	if isProxied == o.isProxied || !isProxied && o.supplier == nil {
		return
	}
	if o.isProxied = isProxied; isProxied {
		o.startVouching()
	}
	o.tree.QueueDistances(true)
}

// HasLongPath reports whether the path from some origin takes at least timing.LongPathDelay. It visits each origin.
func (t *Table) HasLongPath() bool {
	for _, o := range t.origins {
		if o.parent != nil && o.tree.GetDelay() >= timing.LongPathDelay {
			return true
		}
	}
	return false
}
