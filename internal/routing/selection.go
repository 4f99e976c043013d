package routing

import "github.com/relaymesh/relaymesh/internal/mutation"

// probePolicy says whether an unproven claim is probed now or at the next tick.
type probePolicy bool

const (
	probeAtOnce probePolicy = true
	// probeIfProven is for a claim that has just arrived. If its chain has no proof
	// at all, one is about to arrive on the control stream.
	probeIfProven probePolicy = false
)

// considerClaim adopts the peer's claim if it is needed and proven. If only the proof
// is missing, the record waits for it.
func (p *Peer) considerClaim(index Index, policy probePolicy) {
	t := p.table
	r, c := t.getRecord(index), p.getCell(index)
	id := c.getInChain()
	if id == 0 || id == r.chain || p.isSuspended || r.flags&flagLocal != 0 {
		return
	}
	claimed := t.chains[id]
	staleAt := Never
	selected := t.chains[r.chain]
	if selected != nil && !t.isBetter(r, claimed, selected) {
		if !selected.isStale {
			return
		}
		staleAt = min(selected.provenAt+proofTimeout, t.lastTickAt)
	}
	lostAt := max(r.lostAt, p.suspendedAt)
	requiredAt, provenAfter := max(lostAt, staleAt, p.provenAfter), max(staleAt-driftTolerance, p.provenAfter)
	switch {
	case mutation.IsActive(mutation.RerouteProof):
		lostAt = Never
	case r.flags&flagLostAgain != 0:
		// A proof from just before a withdrawal fits every stale path, so a tolerance that has failed once would hunt.
	case c.in&inRecent != 0:
		lostAt -= rerouteTolerance
	default:
		lostAt -= driftTolerance
	}
	isFresh := t.isFresh(claimed.heardAt) && (r.chain == 0 || !claimed.isStale)
	// The selected route may be about to pass the gate, so it yields only to a claim that has. A draining one never will.
	wouldDelayStart := selected != nil && !selected.isDraining && r.flags&flagShown == 0 && claimed.heardAt < r.mark
	if isFresh && !wouldDelayStart && (claimed.provenAt >= max(lostAt, provenAfter) || mutation.IsActive(mutation.Proof)) {
		t.moveRoute(index, claimed)
		return
	}
	claimed.addWaiter(index, c)
	// A hidden record will need its gate passed too, and the next relay may have just started
	// as well. A proof that barely suffices would then cost a second round trip.
	switch isSettled := t.now-t.startedAt >= freshAge; {
	case isFresh && isSettled && (r.flags&flagShown != 0 || claimed.heardAt >= r.mark):
		t.requestProof(claimed, requiredAt)
	case !isFresh && policy == probeIfProven:
	case selected != nil && !selected.isStale && r.flags&flagShown != 0:
		// The peer's own proof is usually recent enough to replace a working route.
		t.requestProof(claimed, max(requiredAt, t.lastTickAt-refreshAge/2, claimed.provenAt+1))
	default:
		t.requestProof(claimed, max(requiredAt, t.lastTickAt))
	}
}

// isBetter reports whether a claim displaces a working route. Relay IDs never break a tie.
func (t *Table) isBetter(r *record, claimed, selected *chain) bool {
	if claimed.isDraining {
		return false
	}
	if r.isBlockedByDrain(selected) { // The start cannot wait for the tree.
		return true
	}
	if selected.isDraining {
		if originTree := t.getTree(selected); originTree == nil || originTree.parent == claimed.peer && t.isSettled(originTree) {
			return true
		}
	}
	return len(claimed.hops) < len(selected.hops) && t.isLong(selected)
}

func (t *Table) considerAllClaims(index Index) {
	for _, p := range t.peers {
		if p != nil {
			p.considerClaim(index, probeAtOnce)
		}
	}
}

// markLoss makes every claim that is now held wait for a new proof.
func (t *Table) markLoss(index Index) {
	r := t.getRecord(index)
	if r.flags &^= flagLostAgain; t.now-r.lostAt < rerouteTolerance {
		r.flags |= flagLostAgain
	}
	r.lostAt = t.now
	row := t.getRow(index)
	for column := range row {
		row[column].in &^= inRecent
	}
}

// moveRoute selects a chain. A longer one than before means that something was lost
// upstream, so the other claims may be stale. A shorter one returns with a new proof.
func (t *Table) moveRoute(index Index, selected *chain) {
	previous := t.chains[t.getRecord(index).chain]
	isLonger := previous != nil && len(selected.hops) > len(previous.hops)
	t.setRoute(index, selected)
	if isLonger {
		t.markLoss(index)
	}
	if isLonger || selected.isStale || selected.isDraining {
		t.considerAllClaims(index)
	}
}

// loseRoute withdraws this relay's claims and starts the grace period.
func (t *Table) loseRoute(index Index) {
	t.markLoss(index)
	t.setRoute(index, nil)
	t.considerAllClaims(index)
}

// endPublication turns a record into a tombstone and tells subscribers and peers.
// sender is nil if the publisher was local.
func (t *Table) endPublication(index Index, sender *Peer) {
	r, row := t.getRecord(index), t.getRow(index)
	selected := t.chains[r.chain]
	originTree := t.getTree(selected)
	// An end from outside the tree shows that the tree is broken above this relay.
	isOffTree := originTree != nil && originTree.parent != sender && selected.peer != sender
	r.flags |= flagEnded
	r.lostAt = t.now
	t.statistics.TombstoneCount++
	t.assignChain(r, nil)
	t.logEvent(index, EventEnd)
	for column, p := range t.peers {
		if p == nil {
			continue
		}
		c := &row[column]
		isUrgent := originTree.hasChild(p) || isOffTree && (p == originTree.parent || c.out&outBound != 0)
		if mutation.IsActive(mutation.UpstreamEnd) {
			isUrgent = isUrgent && c.out&(chainMask|outBound) != 0
		}
		p.enqueueEnd(index, c, isUrgent)
		if claimed := c.getInChain(); claimed != 0 {
			t.releaseChain(claimed)
			c.in = c.in&(inBound|inKnowsEnd|inAlias) | uint32(RefusalEnded)<<inRefusalShift
		}
	}
	if r.flags&flagShown == 0 {
		t.config.Listener.HandleHiddenChange(index)
	}
	t.updateDisplay(index)
}

// setRoute selects a chain, or none, and tells peers and subscribers.
func (t *Table) setRoute(index Index, selected *chain) {
	r := t.getRecord(index)
	previous := t.chains[r.chain]
	t.assignChain(r, selected)
	if selected == nil {
		t.logEvent(index, EventLoss)
	} else {
		t.logEvent(index, EventAdoption)
	}
	t.updateExports(index, previous == nil && r.lostAt != Never)
	if r.flags&flagShown != 0 && (previous == nil || selected == nil || previous.peer != selected.peer) {
		if selected != nil {
			t.statistics.RerouteCount++
		}
		t.config.Listener.HandleReroute(index)
	} else if r.flags&flagShown == 0 && previous != nil {
		t.config.Listener.HandleHiddenChange(index)
	}
	t.updateDisplay(index)
	if selected != nil && t.isAtHopLimit(selected) {
		t.requestShortest(t.insertTree(selected.hops[0]))
	}
}

// assignChain changes record.chain. A shown record keeps the lease of its old route.
func (t *Table) assignChain(r *record, selected *chain) {
	t.changeCount++
	if previous := t.chains[r.chain]; previous != nil {
		previous.selectedCount--
		t.statistics.RoutedCount--
		if r.flags&flagShown != 0 {
			r.mark = max(r.mark, previous.heardAt)
		}
	}
	if selected == nil {
		r.chain = 0
		return
	}
	if r.chain == 0 && t.now-r.lostAt >= graceDuration { // A reroute does not postpone a takeover.
		r.flags &^= flagTakingOver
	}
	r.chain = selected.id
	if selected.selectedCount++; selected.selectedCount == 1 {
		selected.renewedAt, selected.isStale, selected.isUnfollowed = t.now, false, true
	}
	t.statistics.RoutedCount++
}
