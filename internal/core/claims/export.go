package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Export is state-based: a queue holds origins, and the updates are the difference between what
// is selected and what the peer has been told. A slow peer gets only the latest state.

// Class is the urgency of updates. Lower ones are sent first.
type Class uint8

// Values of Class.
const (
	ClassEnds       Class = iota
	ClassStarts           // Claims of publications that have just started, or that have subscribers.
	ClassLateStarts       // First claims of publications that are younger than maxStartDelay.
	ClassBulk             // Table transfers, reroutes, withdrawals, and ends that a live set has delivered.
	ClassCount
)

// Knowledge is what a peer has of a publication before a claim.
type Knowledge uint8

// Values of Knowledge.
const (
	KnowsNothing Knowledge = iota
	KnowsName              // Probably, from another peer.
	HoldsClaim             // From this relay, on another chain.
)

// Encoder expresses updates in one version of the protocol. Chains exclude this relay.
type Encoder interface {
	AppendClaim(publication *Publication, claimed chain.Chain, knowledge Knowledge)
	AppendWithdrawal(publication *Publication)
	AppendEnd(publication *Publication)
	// AppendUpstreamEnd is AppendEnd for a peer that holds no claim of that name and ID.
	AppendUpstreamEnd(end UpstreamEnd)
	// AppendMove replaces the chain of all claims on one chain, or withdraws them if
	// isWithdrawal. It reports false if the version cannot express that.
	AppendMove(from chain.Key, to chain.Chain, isWithdrawal bool) bool
	// IsFull ends the current quantum.
	IsFull() bool
}

// export is the claims that a peer has been sent on one chain.
type export struct {
	route   *Route
	members bitset.Set
	// repeated is the members that the peer has asked for again.
	repeated bitset.Set
	// cursors are the slots at which each Class has filled its last quantum. Reused lower slots wait for the higher ones.
	cursors [ClassCount]uint32
}

func (p *Peer) findExport(r *Route) *export {
	for _, e := range r.origin.neighbors[p.column].exports {
		if e.route == r {
			return e
		}
	}
	return nil
}

// getExport creates an export if necessary.
func (p *Peer) getExport(r *Route) *export {
	e := p.findExport(r)
	if e == nil {
		e = &export{route: r}
		n := &r.origin.neighbors[p.column]
		n.exports = append(n.exports, e)
		r.exportCount++
		p.requestFirstProof(r)
	}
	return e
}

func (n *neighbor) findHolder(slot uint32) *export {
	for _, e := range n.exports {
		if e.members.Contains(slot) {
			return e
		}
	}
	return nil
}

// FindExportedChain returns the chain on which the peer has been sent a claim that has not been taken back.
func (p *Peer) FindExportedChain(publication *Publication) (exported chain.Chain, isExported bool) {
	if e := publication.origin.neighbors[p.column].findHolder(publication.slot); e != nil {
		return e.route.chain, true
	}
	return nil, false
}

func (o *origin) isExported(p *Publication) bool {
	for column := range o.neighbors {
		if o.neighbors[column].findHolder(p.slot) != nil {
			return true
		}
	}
	return false
}

// isExportable applies the transit policy.
func (o *origin) isExportable() bool { return !o.table.config.NoTransit || o.isLocal() }

// IsExportable reports whether policy and chain allow a claim of the publication to the relay peerID.
func (p *Publication) IsExportable(peerID uint64) bool {
	r := p.getRoute()
	return r != nil && p.origin.isExportable() && !r.table.isDraining && r.chain.CanExport(peerID)
}

func (p *Peer) queueOrigin(o *origin, class Class) {
	if n := &o.neighbors[p.column]; n.queuedClasses&(1<<class) == 0 && (len(n.exports) > 0 || !o.routed.IsEmpty()) {
		n.queuedClasses |= 1 << class
		if p.queues[class] = append(p.queues[class], o); len(p.queues[class]) == 1 {
			p.config.WakeAnnounce(class)
		}
	}
}

func (o *origin) queueExports(class Class) {
	for column, p := range o.table.peers {
		if p != nil && (len(o.neighbors[column].exports) > 0 || o.isExportable() && o.isRequestedBy(p)) {
			p.queueOrigin(o, class)
		}
	}
}

func (o *origin) markEnds(isUrgent bool) {
	if o.hasUrgentEnds = o.hasUrgentEnds || isUrgent; !o.hasUnqueuedEnds {
		o.hasUnqueuedEnds, o.table.endedOrigins = true, append(o.table.endedOrigins, o)
	}
}

// queueEnds sends ends at once to the peers that depend on the message. For the others it only releases state.
func (o *origin) queueEnds() {
	t := o.table
	if o.hasUrgentEnds {
		for column, p := range t.peers {
			if len(o.neighbors[column].exports) > 0 {
				p.queueOrigin(o, ClassEnds)
			}
		}
	}
	o.hasUnqueuedEnds, o.hasUrgentEnds, o.endsDueAt = false, false, min(o.endsDueAt, t.clock.Now+timing.EndDeferral)
	o.ScheduleReview(o.endsDueAt)
}

func (o *origin) reviewDeferredEnds() {
	if o.table.clock.Now >= o.endsDueAt {
		o.endsDueAt = timing.Infinity
		o.queueExports(ClassBulk)
	}
	o.ScheduleReview(o.endsDueAt)
}

// HasUpdates reports whether EncodeUpdates has work in class.
func (p *Peer) HasUpdates(class Class) bool {
	return len(p.queues[class]) > 0 || class == ClassStarts && len(p.upstreamEnds) > 0
}

// EncodeUpdates serves the origins of one class in turn, until the encoder is full.
func (p *Peer) EncodeUpdates(class Class, encoder Encoder) {
	if class == ClassStarts {
		p.encodeUpstreamEnds(encoder)
	}
	x := exporter{Peer: p, encoder: encoder, class: class}
	queue, servedCount := p.queues[class], 0
	var hasTwins bool
	for ; servedCount < len(queue) && !encoder.IsFull(); servedCount++ {
		x.origin, x.neighbor = queue[servedCount], &queue[servedCount].neighbors[p.column]
		hasTwins = hasTwins || x.origin.hasTwins
		x.encodeOrigin()
		if encoder.IsFull() {
			queue = append(queue, x.origin)
		} else {
			x.neighbor.queuedClasses &^= 1 << class
		}
	}
	if p.queues[class] = queue[servedCount:]; servedCount == len(queue) {
		p.queues[class] = queue[:0]
	}
	if hasTwins && x.hasRemovedClaim {
		p.table.forEachOrigin(func(o *origin) {
			if o.hasTwins {
				p.queueOrigin(o, ClassStarts)
			}
		})
	}
}

// exporter brings one peer's view of one origin up to date.
type exporter struct {
	*Peer
	encoder         Encoder
	class           Class
	origin          *origin
	neighbor        *neighbor
	hasRemovedClaim bool
}

func (x *exporter) encodeOrigin() {
	t, o, n := x.table, x.origin, x.neighbor
	o.applyEnds()
	if x.class == ClassEnds || x.class == ClassBulk {
		x.encodeRemovals(o.ended, x.encoder.AppendEnd)
	}
	if x.class != ClassEnds {
		allowed := x.getAllowed()
		// surplus is what the peer holds and should not.
		surplus := t.copySet(o.allocated)
		surplus.RemoveAll(o.ended)
		isComplete := true
		for _, r := range o.routes {
			if !r.selected.IsEmpty() && r.chain.CanExport(x.config.ID) && (!r.isDoubted || x.findExport(r) != nil) {
				desired := t.copySet(r.selected)
				desired.RetainAll(allowed)
				surplus.RemoveAll(desired)
				isComplete = x.encodeClaims(r, desired) && isComplete
				t.releaseSet(desired)
			}
			x.keepLostClaims(r, surplus)
		}
		if x.class == ClassBulk {
			x.encodeMove(nil, surplus)
			x.encodeRemovals(surplus, x.encoder.AppendWithdrawal)
		} else if !isComplete || slices.ContainsFunc(n.exports, func(e *export) bool { return e.members.Intersects(surplus) }) {
			x.queueOrigin(o, min(x.class+1, ClassBulk))
		}
		n.hasNames = n.hasNames && (!isComplete || x.encoder.IsFull())
		t.releaseSet(allowed)
		t.releaseSet(surplus)
	}
	n.exports = slices.DeleteFunc(n.exports, func(e *export) bool {
		if !e.members.IsEmpty() {
			return false
		}
		e.route.exportCount--
		o.ScheduleReview(t.clock.Now)
		return true
	})
}

// keepLostClaims removes from surplus the announced publications that a failed link has left without a
// route. The peer learns of that failure from the distance, and asks another if it can. If none
// can serve it, the claims stay until their lease expires, so an outage that ends before costs no message.
func (x *exporter) keepLostClaims(r *Route, surplus bitset.Set) {
	if !r.isConnected() && x.neighbor.needsClaims && !x.table.hasWithdrawn && x.origin.mayKeepLostClaims() {
		kept := x.table.copySet(r.lost)
		kept.RetainAll(x.origin.announced)
		surplus.RemoveAll(kept)
		x.table.releaseSet(kept)
	}
}

// mayKeepLostClaims is false where a kept claim would block its replacement: a twin, a longer route while the
// fewest hops win, or a route through an external relay, which a border verifies only once it has no other.
func (o *origin) mayKeepLostClaims() bool {
	return !o.hasTwins && !o.isReplacementOverdue && !o.isProxied
}

// reviewLostClaims limits kept claims to timing.ClaimTimeout while routes have the fewest hops and a path exists. Peers of 7e914c8 then prefer
// a kept claim to a longer one from their supplier, and its chain cannot return to this relay, so no replacement may ever arrive.
// The limit also applies while the supplier asks for claims, since a kept one keeps the peers from seeking a route.
func (o *origin) reviewLostClaims() {
	isKept := func(r *Route) bool { return !r.isConnected() && r.lost.Intersects(o.announced) }
	isPending := (o.tree.HasShortestPath() || o.isAskedBySupplier()) && slices.ContainsFunc(o.routes, isKept)
	dueAt := o.lostAt + timing.ClaimTimeout
	isOverdue := isPending && o.table.clock.Now >= dueAt
	if isPending && !isOverdue {
		o.ScheduleExactReview(dueAt)
	} else if isOverdue && !o.isReplacementOverdue {
		o.queueExports(ClassBulk)
	}
	o.isReplacementOverdue = isOverdue
}

// encodeClaims sends those of desired that the peer does not hold on r. It modifies
// desired, and reports false if it has left some to ClassBulk.
func (x *exporter) encodeClaims(r *Route, desired bitset.Set) (isComplete bool) {
	o, n := x.origin, x.neighbor
	x.withholdUnvouchedClaims(r, desired)
	x.encodeMove(r, desired)
	e := x.findExport(r)
	if e != nil {
		e.repeated.RetainAll(desired)
		desired.RemoveAll(e.members)
		desired.AddAll(e.repeated)
	}
	if isComplete = true; x.class != ClassBulk {
		urgent := x.getUrgentSlots()
		isComplete = desired.IsSubsetOf(urgent)
		desired.RetainAll(urgent)
		x.table.releaseSet(urgent)
	}
	var cursor uint32
	if e != nil {
		cursor, e.cursors[x.class] = e.cursors[x.class], 0
	}
	for slot := range desired.IterateCyclically(cursor) {
		if x.encoder.IsFull() {
			if e != nil {
				e.cursors[x.class] = slot
			}
			break
		}
		claimed, knowledge := o.getSlot(slot), KnowsNothing
		if claimed.HasSiblings() && x.holdsTwin(claimed) {
			continue
		}
		if holder := n.findHolder(slot); holder != nil {
			holder.members.Remove(slot)
			knowledge, x.hasRemovedClaim = HoldsClaim, true
		} else if n.hasNames && !o.recent.slots.Contains(slot) {
			knowledge = KnowsName
		}
		x.encoder.AppendClaim(claimed, r.chain, knowledge)
		if e == nil {
			e = x.getExport(r)
		}
		e.members.Add(slot)
		e.repeated.Remove(slot)
	}
	return isComplete
}

// holdsTwin reports whether the peer holds a twin of claimed. A link carries one claim of each name and ID.
func (x *exporter) holdsTwin(claimed *Publication) bool {
	for twin := range claimed.IterateTwins() {
		if _, isExported := x.FindExportedChain(twin); isExported {
			claimed.origin.hasTwins, twin.origin.hasTwins = true, true
			return true
		}
	}
	return false
}

// encodeMove moves to r, in one update each, the exports whose members are all among desired. If r is nil it withdraws them.
func (x *exporter) encodeMove(r *Route, desired bitset.Set) {
	for _, e := range x.neighbor.exports {
		if e.route == r || !e.members.Intersects(desired) {
			continue
		}
		// The peer may not know of an end that is still deferred, so no other chain may come to hold that claim.
		x.encodeRemovals(x.origin.ended, x.encoder.AppendEnd)
		var to chain.Chain
		if r != nil {
			to = r.chain
		}
		if e.members.IsSubsetOf(desired) && e.repeated.IsEmpty() && x.encoder.AppendMove(e.route.key, to, r == nil) {
			if x.hasRemovedClaim = true; r != nil {
				x.getExport(r).members.AddAll(e.members)
			}
			e.members.Clear()
		}
	}
}

// encodeRemovals takes back the claims of slots that the peer holds.
func (x *exporter) encodeRemovals(slots bitset.Set, appendRemoval func(*Publication)) {
	for _, e := range x.neighbor.exports {
		removed := x.table.copySet(e.members)
		removed.RetainAll(slots)
		for slot := range removed.IterateMembers() {
			if x.encoder.IsFull() {
				break
			}
			e.members.Remove(slot)
			appendRemoval(x.origin.getSlot(slot))
			x.hasRemovedClaim = true
		}
		x.table.releaseSet(removed)
	}
}

// isRequestedBy reports whether the peer is to be sent all of the origin's claims.
func (o *origin) isRequestedBy(p *Peer) bool { return o.neighbors[p.column].needsClaims }

// getAllowed returns a temporary set of the publications that the peer may hold. A draining relay only maintains what was sent.
func (x *exporter) getAllowed() bitset.Set {
	t, o := x.table, x.origin
	allowed := t.copySet(nil)
	switch {
	case t.hasWithdrawn || !o.isExportable() || !o.isRequestedBy(x.Peer):
	case !t.isDraining:
		allowed.Assign(o.routed)
	default:
		for _, e := range x.neighbor.exports {
			allowed.AddAll(e.members)
		}
	}
	return allowed
}
