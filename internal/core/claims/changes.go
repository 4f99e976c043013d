package claims

import (
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// logChanges are the changes of an origin's log that its cursors have not been told of. New entries need no record.
type logChanges struct {
	queuedLength uint32 // The length of the log at the last queueChanges.
	isChanged    bool   // The origin is in schedule.changedOrigins.
	// dropsLostClaims is set while peers may not keep the claims of a route that is not usable.
	dropsLostClaims bool
	// deferredEnds wait until endsDueAt, since a live set has delivered them.
	deferredEnds names.Spans
	endsDueAt    timing.Time
	// offered and revoked have changed their route.isOffered. moved have kept it on another route, or on one that has changed.
	offered, revoked, moved names.Spans
}

func (o *origin) markChanged() {
	if !o.isChanged {
		o.isChanged, o.table.changedOrigins = true, append(o.table.changedOrigins, o)
	}
}

func (o *origin) recordOffer(position uint32, wasOffered, isOffered bool) {
	switch o.markChanged(); {
	case position >= o.queuedLength || len(o.cursors) == 0:
	case wasOffered && isOffered:
		o.moved.AddPosition(position)
	case wasOffered:
		o.revoked.AddPosition(position)
	case isOffered:
		o.offered.AddPosition(position)
	}
}

// queueChanges passes the changes to the cursors.
func (o *origin) queueChanges() {
	if o.queuedLength = o.log.GetLength(); !o.isChanged {
		return
	}
	for _, c := range o.cursors {
		if !o.offered.IsEmpty() {
			c.namedLength = min(c.namedLength, o.offered.GetFirst()) // The peer may have forgotten the name.
			c.getBacklog().updates[ClassStarts].AddBelow(&o.offered, c.next)
		}
		if !o.revoked.IsEmpty() {
			c.getBacklog().withdrawals.AddBelow(&o.revoked, c.next)
		}
		if !o.moved.IsEmpty() {
			c.getBacklog().moved.AddBelow(&o.moved, c.next)
		}
		c.queueClass(ClassStarts)
	}
	o.offered, o.revoked, o.moved = names.Spans{}, names.Spans{}, names.Spans{}
}

// releaseEnds sends the deferred ends in class, which is ClassEnds or ClassBulk.
func (o *origin) releaseEnds(class Class) {
	for _, c := range o.cursors {
		if !o.deferredEnds.IsEmpty() {
			c.getBacklog().updates[ClassEnds].AddBelow(&o.deferredEnds, c.next)
		}
		if c.hasEnds() || !o.deferredEnds.IsEmpty() {
			c.queueClass(class)
		}
	}
	o.deferredEnds, o.endsDueAt = names.Spans{}, timing.Infinity
}

func (o *origin) reviewDeferredEnds() {
	if o.table.clock.Now >= o.endsDueAt {
		o.releaseEnds(ClassBulk)
	}
	o.ScheduleReview(o.endsDueAt)
}

// isRemovalDue reports whether a peer has yet to be sent the end or the withdrawal of p.
func (p *Publication) isRemovalDue() bool {
	o := p.origin
	for _, c := range o.cursors {
		if b := c.backlog; b != nil && (b.updates[ClassEnds].HasPosition(p.position) || b.withdrawals.HasPosition(p.position)) {
			return true
		}
	}
	return o.deferredEnds.HasPosition(p.position) || o.revoked.HasPosition(p.position)
}

// reviewLostClaims decides whether peers keep the claims that a failed link has left without a route. They learn of
// that failure from the distance, and ask another if they can. If none can serve them, the claims stay until
// their lease expires, so an outage that ends before costs no message.
//
// A kept claim must not block its replacement. That would happen to a twin, and to a route through an external relay, which a border
// verifies only once it has no other. While routes have the fewest hops, peers of 7e914c8 prefer a kept claim to a longer one from their supplier.
// While the supplier asks for claims, a kept one keeps the peers from seeking a route. In the last two cases claims are kept for timing.ClaimTimeout.
func (o *origin) reviewLostClaims() {
	isKept := func(r *route, e *names.Entry) bool { return !r.isConnected() && r.isOffered(e) }
	dropsLostClaims := o.twinCount > 0 || o.isProxied
	if dueAt := o.lostAt + timing.ClaimTimeout; (o.tree.HasShortestPath() || o.isAskedBySupplier()) && o.hasUnroutedEntry(isKept) {
		if dropsLostClaims = dropsLostClaims || o.table.clock.Now >= dueAt; !dropsLostClaims {
			o.ScheduleExactReview(dueAt)
		}
	}
	for _, r := range o.routes {
		if !dropsLostClaims || o.dropsLostClaims || r.isUsable {
			continue
		}
		for position, e := range r.iterateEntries() {
			o.recordOffer(position, r.isOffered(e), r.isOffered(e))
		}
	}
	o.dropsLostClaims = dropsLostClaims
}
