package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/names"
)

// Class is the urgency of updates. Lower ones are sent first.
type Class uint8

// Values of Class.
const (
	ClassEnds       Class = iota
	ClassStarts           // Claims of publications that have just started, or that have subscribers.
	ClassLateStarts       // First claims of publications that are younger than lease.MaxMemberAge.
	ClassBulk             // Table transfers, reroutes, withdrawals, and ends that a live set has delivered.
	ClassCount
)

// cursor is one peer's position in the log of an origin whose claims it asks for or holds. The peer has been
// told the current state of each entry before next, except those in the backlog. A slow peer thus gets only the latest state.
type cursor struct {
	origin  *origin
	peer    *Peer
	backlog *backlog // Nil while the peer keeps up.
	next    uint32
	// The peer has the names of the entries before namedLength, and has said that it has those up to knownID.
	namedLength uint32
	knownID     uint64
	// requestedLength is the length of the log at the peer's last request.
	requestedLength uint32
	// Unless isMixed, the peer holds each offered entry on the chain of key, so one message moves them all. key is 0 if it holds none.
	key     chain.Key
	isMixed bool

	isRequested   bool
	queuedClasses uint8 // A bit for each Class in whose queue the cursor is.
	// withheld has the handles of the entries that a relay of 7e914c8 lacks until their evidence is as recent as its proofs.
	withheld map[uint32]struct{}
}

// backlog has the positions that a cursor has passed, and whose updates are due.
type backlog struct {
	updates     [ClassCount]names.Spans // The ends, and then the claims of each class.
	withdrawals names.Spans
	moved       names.Spans // Their chain may have changed, or whether the peer may hold their route.
}

func (b *backlog) listSpans() [ClassCount + 2]*names.Spans {
	return [...]*names.Spans{&b.updates[ClassEnds], &b.updates[ClassStarts], &b.updates[ClassLateStarts], &b.updates[ClassBulk], &b.withdrawals, &b.moved}
}

func (b *backlog) isEmpty() bool {
	for _, spans := range b.listSpans() {
		if !spans.IsEmpty() {
			return false
		}
	}
	return true
}

func (c *cursor) getBacklog() *backlog {
	if c.backlog == nil {
		c.backlog = &backlog{}
	}
	return c.backlog
}

func (c *cursor) hasEnds() bool { return c.backlog != nil && !c.backlog.updates[ClassEnds].IsEmpty() }

func (c *cursor) holdsClaims() bool { return c.key != 0 }

func (c *cursor) queueClass(class Class) {
	if p := c.peer; c.queuedClasses&(1<<class) == 0 && (c.backlog != nil || c.next < c.origin.log.GetLength() || !c.isRequested) {
		c.queuedClasses |= 1 << class
		if p.queues[class] = append(p.queues[class], c); len(p.queues[class]) == 1 {
			p.config.WakeAnnounce(class)
		}
	}
}

// queueAllMoved follows a change of what the peer may hold.
func (c *cursor) queueAllMoved() {
	if c.next > 0 {
		c.getBacklog().moved.AddRange(0, c.next)
	}
	c.queueClass(ClassStarts)
}

// repeatClaims makes the claims of a range of positions due again.
func (c *cursor) repeatClaims(start, end uint32) {
	if start < c.next {
		c.getBacklog().updates[ClassStarts].AddRange(start, min(end, c.next))
		c.queueClass(ClassStarts)
	}
}

func (c *cursor) applyRemapping(remapping names.Remapping) {
	c.next, c.namedLength, c.requestedLength = remapping[c.next], remapping[c.namedLength], remapping[c.requestedLength]
	if c.backlog != nil {
		for _, spans := range c.backlog.listSpans() {
			spans.ApplyRemapping(remapping)
		}
	}
}

// isRequestedBy reports whether the peer is to be sent all of the origin's claims.
func (o *origin) isRequestedBy(p *Peer) bool {
	c := o.neighbors[p.column].cursor
	return c != nil && c.isRequested
}

// setRequested records a change of the peer's request.
func (o *origin) setRequested(p *Peer, isRequested bool) {
	n := &o.neighbors[p.column]
	if n.cursor == nil {
		n.cursor = &cursor{origin: o, peer: p}
		o.cursors = append(o.cursors, n.cursor)
	}
	n.cursor.isRequested = isRequested
	n.cursor.queueAllMoved()
}

func (c *cursor) removeCursor() {
	o := c.origin
	o.neighbors[c.peer.column].cursor, o.cursors = nil, slices.DeleteFunc(o.cursors, func(other *cursor) bool { return other == c })
}

// RepeatName answers a peer that lacks the name of a publication which was claimed by its ID.
func (p *Peer) RepeatName(claimed *Publication) {
	if c := claimed.origin.neighbors[p.column].cursor; c != nil {
		c.knownID, c.namedLength = min(c.knownID, claimed.ID-1), min(c.namedLength, claimed.position)
		c.repeatClaims(claimed.position, claimed.position+1)
	}
}

// isExportable applies the transit policy.
func (o *origin) isExportable() bool { return !o.table.config.NoTransit || o.isLocal() }

// IsExportable reports whether policy and chain allow a claim of the publication to the relay peerID.
func (p *Publication) IsExportable(peerID uint64) bool {
	r := p.getRoute()
	return r.isUsable && p.origin.isExportable() && !p.origin.table.isDraining && r.chain.CanExport(peerID)
}

// action is what a peer is to be told of the offered entries of a route.
type action uint8

const (
	actionWithdraw action = iota
	actionKeep            // It keeps the claims that it has, and gets no others.
	actionClaim
)

func (c *cursor) getAction(r *route) action {
	switch o := c.origin; {
	case !c.isRequested || r.isWithdrawn || o.table.hasWithdrawn || !o.isExportable():
	case r.isUsable && r.chain.CanExport(c.peer.config.ID):
		return actionClaim
	case !r.isUsable && !o.dropsLostClaims:
		return actionKeep
	}
	return actionWithdraw
}

// A link carries one claim of each name and ID. Peer.heldTwins has the twin that the peer may hold, and the others wait for its withdrawal.

func (p *Publication) markTwin() {
	o := p.origin
	if p.getDetail().isTwin {
		return
	}
	p.editDetail().isTwin = true
	o.twinCount++
	o.requestReview()
	for _, c := range o.cursors {
		if c.isMixed = true; p.position < c.next {
			c.peer.holdTwin(p)
			c.getBacklog().withdrawals.AddPosition(p.position) // It is skipped if the peer may hold the claim.
			c.queueClass(ClassBulk)
		}
	}
}

// holdTwin reports whether the peer may be sent a claim of claimed, and then records it.
func (p *Peer) holdTwin(claimed *Publication) bool {
	for twin := range claimed.IterateTwins() {
		if _, isHeld := p.heldTwins[twin]; isHeld {
			return false
		}
	}
	if claimed.getDetail().isTwin {
		addKey(&p.heldTwins, claimed)
	}
	return true
}

func (p *Peer) releaseTwin(withdrawn *Publication) {
	if _, isHeld := p.heldTwins[withdrawn]; !isHeld {
		return
	}
	delete(p.heldTwins, withdrawn)
	for twin := range withdrawn.IterateTwins() {
		if c := twin.origin.neighbors[p.column].cursor; c != nil {
			c.repeatClaims(twin.position, twin.position+1)
		}
	}
}

func addKey[Key comparable](keys *map[Key]struct{}, key Key) {
	if *keys == nil {
		*keys = map[Key]struct{}{}
	}
	(*keys)[key] = struct{}{}
}
