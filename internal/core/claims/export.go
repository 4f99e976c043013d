package claims

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Encoder expresses updates in one version of the protocol. Chains exclude this relay.
type Encoder interface {
	// SetChain sets the chain of the following claims.
	SetChain(claimed chain.Chain)
	AppendClaim(publication *Publication)
	// AppendClaimedID is AppendClaim for a peer that has the name. It reports false if the version cannot express that.
	AppendClaimedID(id uint64) bool
	// AppendWithdrawal and AppendEnd may also be called for a publication of which the peer holds no claim.
	AppendWithdrawal(publication *Publication)
	AppendEnd(publication *Publication)
	// AppendUpstreamEnd is AppendEnd for the peer that claims the publication.
	AppendUpstreamEnd(end UpstreamEnd)
	// AppendMove replaces the chain of all claims on one chain, or withdraws them if
	// isWithdrawal. It reports false if the version cannot express that.
	AppendMove(from chain.Key, to chain.Chain, isWithdrawal bool) bool
	// IsFull ends the current quantum.
	IsFull() bool
}

// HasUpdates reports whether EncodeUpdates has work in class.
func (p *Peer) HasUpdates(class Class) bool {
	return len(p.queues[class]) > 0 || class == ClassStarts && len(p.upstreamEnds) > 0
}

// EncodeUpdates serves the cursors of one class in turn, until the encoder is full. Table.Review must precede it.
func (p *Peer) EncodeUpdates(class Class, encoder Encoder) {
	if class == ClassStarts {
		p.encodeUpstreamEnds(encoder)
	}
	x := exporter{encoder: encoder, class: class}
	queue, servedCount := &p.queues[class], 0
	for ; servedCount < len(*queue) && !encoder.IsFull(); servedCount++ {
		x.cursor, x.route = (*queue)[servedCount], nil
		x.queuedClasses &^= 1 << class
		x.encodeCursor()
	}
	if clear((*queue)[:servedCount]); servedCount == len(*queue) {
		*queue = (*queue)[:0]
	} else {
		*queue = (*queue)[servedCount:]
	}
}

// exporter brings one peer's view of one origin up to date.
type exporter struct {
	*cursor
	encoder Encoder
	class   Class
	// route is that of the last entry. Its chain is checked once for a run of entries.
	route  *route
	action action
}

// exportPlan summarizes the actions for the routes that have offered entries.
type exportPlan struct {
	claimed       *route // One of those with actionClaim.
	routeCount    int
	actionCounts  [actionClaim + 1]int
	hasNewChain   bool // The peer may hold the entries of a claimed route on another chain.
	isDoubted     bool // Such a route is.
	offersNothing bool // The peer does not ask for the origin, or may hold none of its routes.
}

func (c *cursor) planExport() (plan exportPlan) {
	for _, r := range c.origin.routes {
		if r.entryCount == 0 || r.isWithdrawn {
			continue
		}
		action := c.getAction(r)
		plan.routeCount++
		if plan.actionCounts[action]++; action == actionClaim {
			plan.claimed, plan.hasNewChain = r, plan.hasNewChain || c.isMixed || c.key != r.key
			plan.isDoubted = plan.isDoubted || r.isDoubted && c.key != r.key
		}
	}
	plan.offersNothing = !c.isRequested || plan.routeCount > 0 && plan.routeCount == plan.actionCounts[actionWithdraw]
	return plan
}

func (x *exporter) encodeCursor() {
	plan := x.planExport()
	if plan.offersNothing && x.next > 0 { // finishTurn rewinds the cursor, which then passes no end.
		x.origin.releaseEnds(ClassBulk)
	}
	if x.class == ClassEnds || x.class == ClassBulk {
		x.encodeEnds()
	}
	if x.class != ClassEnds && !plan.isDoubted && x.encodeMoves(plan) && plan.claimed != nil {
		x.encodeClaims()
	}
	if x.class == ClassBulk {
		x.encodeWithdrawals()
	}
	x.finishTurn(plan)
}

// finishTurn queues what remains. A cursor that waits for a usable route is queued again by that route's change.
func (x *exporter) finishTurn(plan exportPlan) {
	o, b := x.origin, x.backlog
	if x.encoder.IsFull() {
		x.queueClass(x.class)
	}
	if b != nil {
		for class := ClassStarts; class <= ClassBulk && plan.claimed != nil && !plan.isDoubted; class++ {
			if !b.updates[class].IsEmpty() {
				x.queueClass(class)
			}
		}
		if !b.withdrawals.IsEmpty() {
			x.queueClass(ClassBulk)
		}
		if !b.isEmpty() && (plan.routeCount > plan.actionCounts[actionWithdraw] || !b.withdrawals.IsEmpty() || !b.moved.IsEmpty() || x.hasEnds()) {
			return
		}
		x.backlog = nil
	}
	switch {
	case plan.offersNothing:
		if x.next, x.key, x.isMixed, x.withheld = 0, 0, false, nil; !x.isRequested && x.queuedClasses == 0 {
			x.removeCursor()
		}
		return
	case plan.routeCount == 0:
		x.key, x.isMixed = 0, false
	case plan.routeCount == 1 && plan.claimed != nil && x.holdsClaims() && o.twinCount+len(x.withheld) == 0:
		x.key, x.isMixed = plan.claimed.key, false
	}
	if x.namedLength = max(x.namedLength, x.next); x.next == o.log.GetLength() && !o.isAwaitingClaims {
		x.knownID = 0 // An ID that an origin mints later can be lower.
	}
}

// getEntryAction returns what the peer is to be told of an entry, whose route it makes x.route.
func (x *exporter) getEntryAction(e *names.Entry) action {
	if x.route == nil || x.route.slot != e.Route {
		x.route = x.origin.getRoute(e.Route)
		if x.action = x.getAction(x.route); x.action == actionClaim {
			x.encoder.SetChain(x.route.chain)
		}
	}
	if !x.route.isOffered(e) {
		return actionWithdraw
	}
	return x.action
}

// encodeMoves empties backlog.moved, with one message if possible. It reports false if the encoder has become full before.
func (x *exporter) encodeMoves(plan exportPlan) bool {
	o, b := x.origin, x.backlog
	if b == nil || b.moved.IsEmpty() {
		return true
	}
	isDone := !plan.hasNewChain && plan.actionCounts[actionWithdraw] == 0
	isWithdrawal := plan.actionCounts[actionWithdraw] == plan.routeCount
	if !isDone || isWithdrawal {
		o.releaseEnds(ClassBulk) // The peer may not know of an end that is still deferred, and no other chain may come to hold that claim.
	}
	if !isDone && !x.isMixed && x.holdsClaims() && (isWithdrawal || plan.routeCount == 1 && x.mayVouchForAll(plan.claimed)) {
		x.encodeEnds()
		if x.encodeWithdrawals(); x.encoder.IsFull() {
			return false
		}
		target := noRoute
		if !isWithdrawal {
			target = plan.claimed
		}
		if isDone = !x.isMixed && x.encoder.AppendMove(x.key, target.chain, isWithdrawal); isDone {
			x.key = target.key
		}
	}
	if isDone {
		b.moved = names.Spans{}
	}
	for position := range b.moved.TakePositions() {
		switch e := &o.log.Entries[position]; x.getEntryAction(e) {
		case actionClaim:
			b.updates[ClassStarts].AddPosition(position)
		case actionWithdraw:
			if x.route.isOffered(e) && x.holdsClaims() {
				b.withdrawals.AddPosition(position)
				x.isMixed = true
			}
		}
	}
	return true
}

// encodeClaims begins with the new entries. A draining relay only maintains what it has sent.
func (x *exporter) encodeClaims() {
	for log := &x.origin.log; x.next < log.GetLength() && !x.origin.table.isDraining && !x.encoder.IsFull(); x.next++ {
		x.encodeClaim(x.next)
	}
	if x.backlog == nil {
		return
	}
	for position := range x.backlog.updates[x.class].TakePositions() {
		if x.encoder.IsFull() {
			return
		}
		x.encodeClaim(position)
	}
}

// encodeClaim sends the claim of one entry, or leaves it to a later class.
func (x *exporter) encodeClaim(position uint32) {
	o, e := x.origin, &x.origin.log.Entries[position]
	if x.getEntryAction(e) != actionClaim {
		x.isMixed = x.isMixed || x.route.isOffered(e)
		return
	}
	class := x.getClass(e, position)
	isNameKnown := position < x.namedLength || e.ID <= x.knownID && class != ClassStarts && (!o.isLocal() || o.table.Publishers.IsExclusiveID(e.ID))
	if position < x.namedLength && class == ClassLateStarts {
		class = ClassBulk
	}
	switch {
	case class > x.class && e.Flags&flagSubscribed == 0:
		x.getBacklog().updates[class].AddPosition(position)
		return
	case x.withholdClaim(e), o.twinCount > 0 && !x.peer.holdTwin(o.table.getByHandle(e.Handle)):
		x.isMixed = true
		return
	case !isNameKnown || !o.isIdentifiedByID(e) || !x.encoder.AppendClaimedID(e.ID):
		x.encoder.AppendClaim(o.table.getByHandle(e.Handle))
	}
	x.isMixed, x.key = x.isMixed || o.twinCount > 0 || x.holdsClaims() && x.key != x.route.key, x.route.key
}

// getClass judges a publication by its age. One that no live set has listed has just started if it has arrived since the peer's request.
func (x *exporter) getClass(e *names.Entry, position uint32) Class {
	if e.Flags&flagUniqueID == 0 {
		if position < max(x.requestedLength, x.namedLength) {
			return ClassBulk
		}
		return ClassStarts
	}
	switch age := x.origin.findMemberAge(e.ID); {
	case age >= lease.MaxMemberAge || publisher.IsBulkID(e.ID):
		return ClassBulk
	case age > timing.NewPublicationAge:
		return ClassLateStarts
	}
	return ClassStarts
}

func (x *exporter) encodeEnds() {
	if x.backlog == nil {
		return
	}
	for position := range x.backlog.updates[ClassEnds].TakePositions() {
		if x.encoder.IsFull() {
			return
		}
		ended := x.origin.getPublication(position)
		x.encoder.AppendEnd(ended)
		x.peer.releaseTwin(ended)
	}
}

func (x *exporter) encodeWithdrawals() {
	if x.backlog == nil {
		return
	}
	for position := range x.backlog.withdrawals.TakePositions() {
		if x.encoder.IsFull() {
			return
		}
		if e := &x.origin.log.Entries[position]; e.Handle != 0 && e.Flags&flagEnded == 0 && x.getEntryAction(e) == actionWithdraw {
			x.isMixed = x.isMixed || x.route.isOffered(e)
			x.encodeWithdrawal(x.origin.getPublication(position))
		}
	}
}

func (x *exporter) encodeWithdrawal(withdrawn *Publication) {
	x.encoder.AppendWithdrawal(withdrawn)
	x.peer.releaseTwin(withdrawn)
}
