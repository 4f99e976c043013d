package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// UpdateKind is the type of an Update.
type UpdateKind uint8

// Kinds of Update. The last occurs only on links that use indexes.
const (
	UpdateEnd        UpdateKind = iota + 1 // The publisher left. Also releases the index.
	UpdateWithdrawal                       // This relay has no route for the peer.
	UpdateClaim                            // A new claim, or a replacement if WasClaimed.
	UpdateUnbind                           // Releases the index.
)

// Update is one change of what a peer has been told.
type Update struct {
	Kind  UpdateKind
	Index Index
	// Hops is the chain of a claim, without this relay.
	Hops []uint64

	WasClaimed bool // The peer held a claim of ours before this update.
	WasBound   bool // The peer knew Index before this update.
	IsAlias    bool // On a v1 link, another publication occupies the plain name.
	IsBarrier  bool // Later proofs must not take effect before this update.
}

// enqueueEnd queues an end. A peer that knows it already only has state to release.
// Its tombstone may expire before our claim arrives, so proofs still wait for that.
func (p *Peer) enqueueEnd(index Index, c *cell, isUrgent bool) {
	switch {
	case isUrgent && c.in&inKnowsEnd == 0 || p.isFollowing(c):
		p.enqueueRecord(queueEnds, index, c)
	case c.out&(chainMask|outBound) != 0:
		p.markOutdated(c)
		p.enqueueRecord(queueLazyCorrections, index, c)
	}
}

// isFollowing reports whether the peer gets the proofs of the claim that it holds, as it must to use it.
func (p *Peer) isFollowing(c *cell) bool {
	held := p.table.chains[c.getOutChain()]
	return held != nil && held.getFollower(p).isSubscribed
}

// isDependent reports whether the peer's own route may depend on a record's next update. Otherwise that is redundant.
func (p *Peer) isDependent(r *record, c *cell) bool {
	t := p.table
	if p.isFollowing(c) {
		return true
	}
	selected := t.chains[r.chain]
	if selected == nil {
		heldTree := t.getTree(t.chains[c.getOutChain()])
		return t.needsShortest(heldTree) || heldTree.parent == p
	}
	originTree := t.getTree(selected)
	// A route through a draining relay is about to be replaced.
	return t.needsShortest(originTree) || p.needsWithdrawal(selected) || originTree.hasChild(p) && (!selected.isDraining || r.publication >= t.minNewsID)
}

// getExportChain returns the chain that the peer should hold for a record, or nil.
func (p *Peer) getExportChain(r *record, claims *cell) *chain {
	t := p.table
	c := t.chains[r.chain]
	switch {
	case c == nil || c.peer == p || t.hasWithdrawn || t.isDraining && claims.getOutChain() == 0 || p.needsWithdrawal(c):
		return nil
	case mutation.IsActive(mutation.ChainTranslation) && !p.config.UsesIndexes:
		return t.localChain
	case len(c.hops) >= MaxHops && !mutation.IsActive(mutation.HopLimit):
		return nil
	case slices.Contains(c.hops, p.config.ID) && !mutation.IsActive(mutation.LoopCheck):
		return nil
	}
	// A peer whose own route is no longer gets no backup, until it withdraws that route.
	claimed := t.chains[claims.getInChain()]
	if claims.getOutChain() == 0 && claimed != nil && len(claimed.hops) <= len(c.hops)+2 && !t.getTree(c).hasChild(p) {
		return nil
	}
	return c
}

// updateExports queues a record for all peers.
func (t *Table) updateExports(index Index, isFlooded bool) {
	r, row := t.getRecord(index), t.getRow(index)
	for column, p := range t.peers {
		if p != nil {
			p.updateExport(index, r, &row[column], isFlooded)
		}
	}
}

// updateExport queues a record if the peer's view of it is out of date. A redundant update
// is lazy, unless it reports a worse route or isFlooded, and the link has credit for it.
func (p *Peer) updateExport(index Index, r *record, c *cell, isFlooded bool) {
	t := p.table
	exported, held := p.getExportChain(r, c), t.chains[c.getOutChain()]
	if exported == held {
		p.clearOutdated(c)
		return
	}
	queue, newsQueue := queueClaims, queueNewsClaims
	if held != nil {
		p.markOutdated(c)
		queue, newsQueue = queueCorrections, queueNewsCorrections
		isFlooded = exported == nil || len(exported.hops) >= len(held.hops)
	}
	if r.publication >= t.minNewsID {
		queue = newsQueue
	}
	if !p.isDependent(r, c) && (!isFlooded || p.queues[queue].getLength() >= p.spareCredit) {
		queue = t.getLazyQueue(r, c)
	}
	p.enqueueRecord(queue, index, c)
}

func (t *Table) getLazyQueue(r *record, c *cell) int {
	switch {
	case c.getOutChain() != 0:
		return queueLazyCorrections
	case r.publication >= t.minNewsID:
		return queueLazyNewsClaims
	}
	return queueLazyClaims
}

// releaseBindings tells peers to forget the index of a record that has long had no route.
func (t *Table) releaseBindings(index Index) {
	row := t.getRow(index)
	for column, p := range t.peers {
		if p != nil && row[column].out&outBound != 0 {
			p.enqueueRecord(queueLazyClaims, index, &row[column])
		}
	}
}

// Scope is the updates that a link has the capacity for.
type Scope int

// Values of Scope. Each includes the previous ones.
const (
	ScopeEnds Scope = queueEnds
	ScopeAll  Scope = queueCount - 1
)

// GetRepairScope returns the least scope with all updates that the peer awaits while leases run out:
// the routes of older publications, and the corrections that hold back proofs.
func (p *Peer) GetRepairScope() Scope {
	switch {
	case p.isQueueDue(queueCorrections) || p.isQueueDue(queueClaims):
		return queueClaims
	case p.isQueueDue(queueNewsCorrections):
		return queueNewsCorrections
	}
	return ScopeEnds
}

// TakeUpdate returns the most urgent update within scope that is due, if any. The caller must send it.
func (p *Peer) TakeUpdate(update *Update, scope Scope) bool {
	for queue := range int(scope) + 1 {
		q := &p.queues[queue]
		for p.isQueueDue(queue) {
			p.prefetchQueue(q)
			index := q.popIndex()
			r, c := p.table.getRecord(index), p.getCell(index)
			c.out &^= outQueued << queue
			switch isEnded := r.flags&flagEnded != 0; {
			case isEnded && queue != queueEnds && queue != queueLazyCorrections: // enqueueEnd has queued the end if the peer needs it.
			case isEnded && queue == queueEnds && c.in&inKnowsEnd != 0 && !p.isFollowing(c): // The peer has sent the same news since.
				p.enqueueEnd(index, c, false)
			case isEnded:
				if p.takeEnd(index, r, c, update) {
					return true
				}
			case p.takeRoute(index, r, c, update, isLazy(queue)):
				return true
			}
		}
	}
	return false
}

// beginUpdate describes the peer's present view, and releases the claim that it holds.
func (p *Peer) beginUpdate(index Index, r *record, c *cell, update *Update) {
	held := c.getOutChain()
	*update = Update{
		Index: index, WasClaimed: held != 0, WasBound: c.out&outBound != 0,
		IsAlias: c.out&outAlias != 0, IsBarrier: held != 0,
	}
	if held == 0 && r.sibling != index && !p.config.UsesIndexes {
		update.IsAlias = p.isPlainNameOccupied(index)
	}
	p.table.releaseChain(held)
	c.out &= outQueuedMask | outBound
}

func (p *Peer) isPlainNameOccupied(first Index) bool {
	for index := range p.table.iterateSiblings(first) {
		if c := p.getCell(index); c.getOutChain() != 0 && c.out&outAlias == 0 {
			return true
		}
	}
	return false
}

// markOutdated holds back the proofs of the claim that the peer holds, if any.
func (p *Peer) markOutdated(c *cell) {
	if held := c.getOutChain(); held != 0 && c.out&outOutdated == 0 {
		c.out |= outOutdated
		p.table.chains[held].getFollower(p).outdatedCount++
	}
}

func (p *Peer) clearOutdated(c *cell) {
	if c.out&outOutdated != 0 {
		c.out &^= outOutdated
		p.table.chains[c.getOutChain()].getFollower(p).outdatedCount--
	}
}

func (p *Peer) takeEnd(index Index, r *record, c *cell, update *Update) bool {
	if c.in&inKnowsEnd != 0 && c.out&(chainMask|outBound) == 0 {
		return false
	}
	p.clearOutdated(c)
	p.beginUpdate(index, r, c, update)
	update.Kind = UpdateEnd
	c.in |= inKnowsEnd
	c.out &^= outBound
	return true
}

func (p *Peer) takeRoute(index Index, r *record, c *cell, update *Update, isLazy bool) bool {
	t := p.table
	exported := p.getExportChain(r, c)
	if exported == t.chains[c.getOutChain()] {
		p.clearOutdated(c)
		return p.takeUnbinding(index, r, c, update)
	}
	if !isLazy && !p.isDependent(r, c) { // The tree may have changed since the record was queued.
		if p.spareCredit == 0 {
			p.enqueueRecord(t.getLazyQueue(r, c), index, c)
			return false
		}
		p.spareCredit--
	}
	p.clearOutdated(c)
	p.beginUpdate(index, r, c, update)
	if exported == nil {
		update.Kind = UpdateWithdrawal
		return true
	}
	update.Kind, update.Hops = UpdateClaim, exported.hops
	exported.referenceCount++
	c.out |= uint32(exported.id)
	if p.config.UsesIndexes {
		c.out |= outBound
	} else if update.IsAlias {
		c.out |= outAlias
	}
	f := exported.getFollower(p)
	if t.getTree(exported).hasChild(p) {
		exported.subscribeFollower(f)
	}
	if t.now-exported.heardAt > refreshAge { // The peer may have to wait for the next proof.
		f.requiredAt = max(f.requiredAt, t.now-refreshAge/4)
	}
	if lostFor := t.now - r.lostAt; !update.WasClaimed && lostFor > time.Second && lostFor < recordRetention {
		f.requiredAt = t.now // The peer may have reported an end, and would otherwise have to probe for its gate.
		if !t.IsShortOfCPU() {
			t.requestProof(exported, t.now)
		}
	}
	exported.queueProof(f)
	return true
}

func (p *Peer) takeUnbinding(index Index, r *record, c *cell, update *Update) bool {
	if c.out&outBound == 0 || r.chain != 0 || p.table.now-r.lostAt <= recordRetention {
		return false
	}
	*update = Update{Kind: UpdateUnbind, Index: index, WasBound: true}
	c.out &^= outBound
	return true
}
