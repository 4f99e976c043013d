package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// PeerConfig describes a link to the table.
type PeerConfig struct {
	ID uint64
	// UsesIndexes is true if the link refers to a record by its Index (v2), and
	// false if it refers to it by name (v1).
	UsesIndexes bool
	// IsInputOnly disables all exports to the peer.
	IsInputOnly bool
	// Owner is returned by Table.Resolve.
	Owner any
	// Wake is called when output appears that must not wait for the next heartbeat.
	// It is not called again before ResetWake.
	Wake func()
}

// Peer is the table's side of one link.
type Peer struct {
	table  *Table
	config PeerConfig
	column int

	isSuspended   bool
	isDraining    bool
	ignoresDrains bool
	// hasPendingInput is set while claims are in transit. Their proofs may have overtaken them.
	hasPendingInput bool
	isAwake         bool
	// provenAfter is the earliest usable proof time: the relay's start.
	provenAfter Time
	suspendedAt Time // The last suspension is a loss of all of the peer's claims.
	lastChain   *chain

	queues             [queueCount]indexQueue
	spareCredit        int // Redundant updates that may still be sent at once.
	cost               int // Of the link, in the trees.
	distanceFrameCount int // Urgent ones since the last tick.
	isDistanceUrgent   bool
	dueTrees           []*tree
	dueProofs          []*chain
	dueProbes          []*chain
	dueSubscriptions   []ProofSubscription
}

// AddPeer adds a link and queues the whole table for it.
func (t *Table) AddPeer(config PeerConfig) *Peer {
	p := &Peer{table: t, config: config, column: slices.Index(t.peers, nil), provenAfter: t.startedAt, suspendedAt: Never, cost: hopCost, spareCredit: maxSpareCredit}
	if mutation.IsActive(mutation.StartupProof) {
		p.provenAfter = Never
	}
	if p.column < 0 {
		p.column = len(t.peers)
		t.peers = append(t.peers, make([]*Peer, 1+len(t.peers)/8)...)
		t.setColumnCount(len(t.peers))
	}
	t.peers[p.column] = p
	for index, r := range t.iterateRouted() {
		p.updateExport(index, r, p.getCell(index), true)
	}
	for _, due := range t.listTrees() {
		due.getReport(p).isShortestDue = true
		p.queueDistance(due)
	}
	t.sortByChain(p.queues[queueClaims].indexes)
	return p
}

// sortByChain makes claims that share a chain adjacent, which is cheaper to encode and to decode.
func (t *Table) sortByChain(indexes []Index) {
	keys := make([]uint64, len(indexes))
	for i, index := range indexes {
		keys[i] = uint64(t.getRecord(index).chain)<<32 | uint64(index)
	}
	slices.Sort(keys)
	for i, key := range keys {
		indexes[i] = Index(key)
	}
}

// Remove withdraws the peer's claims and discards its proofs and probes.
func (p *Peer) Remove() {
	t := p.table
	p.Suspend()
	t.peers[p.column] = nil
	for index := Index(1); index < t.indexLimit; index++ {
		c := p.getCell(index)
		t.releaseChain(c.getInChain())
		t.releaseChain(c.getOutChain())
		*c = cell{}
	}
	for _, reported := range t.trees {
		*reported.getReport(p) = report{}
	}
	t.reviewTrees()
	for _, c := range t.chains {
		if c == nil {
			continue
		}
		c.followers = slices.DeleteFunc(c.followers, func(f follower) bool { return f.peer == p })
		if c.peer == p {
			c.peer, c.waiters, c.isProbeDue, c.isUnfollowed = nil, nil, false, false
			c.provenAt, c.heardAt, c.probedAt = Never, Never, Never
		}
	}
}

// Suspend makes the peer's claims unusable, without forgetting them.
func (p *Peer) Suspend() {
	if p.isSuspended {
		return
	}
	t := p.table
	p.isSuspended, p.suspendedAt = true, t.now
	t.reviewTrees()
	for index, r := range t.iterateRouted() {
		if t.chains[r.chain].peer == p {
			t.loseRoute(index)
		}
	}
}

// Resume makes the peer's claims usable again, each once its chain is proven anew.
func (p *Peer) Resume() {
	p.isSuspended = false
	p.table.reviewTrees()
	for index := Index(1); index < p.table.indexLimit; index++ {
		p.considerClaim(index, probeAtOnce)
	}
}

// IsSuspended reports whether the peer's claims are unusable.
func (p *Peer) IsSuspended() bool { return p.isSuspended }

// SetPendingInput records whether the peer has written updates that have not been applied.
func (p *Peer) SetPendingInput(isPending bool) { p.hasPendingInput = isPending }

// ResetWake makes the next urgent output call PeerConfig.Wake again.
func (p *Peer) ResetWake() { p.isAwake = false }

// Wake calls PeerConfig.Wake, unless that has happened since ResetWake.
func (p *Peer) Wake() {
	if !p.isAwake {
		p.isAwake = true
		p.config.Wake()
	}
}

func (p *Peer) getCell(index Index) *cell { return &p.table.getRow(index)[p.column] }

// Bind records that the peer has a link-local index for a record, which is then never
// freed. It reports false if the peer has one already.
func (p *Peer) Bind(index Index) bool {
	c := p.getCell(index)
	wasBound := c.in&inBound != 0
	c.in |= inBound
	return !wasBound
}

// Unbind reverses Bind.
func (p *Peer) Unbind(index Index) { p.getCell(index).in &^= inBound }

// FindPlainClaim returns the sibling of first that a v1 peer claims under the plain name, or 0.
func (p *Peer) FindPlainClaim(first Index) Index {
	for index := range p.table.iterateSiblings(first) {
		if in := p.getCell(index).in; in&(chainMask|inRefusalMask) != 0 && in&inAlias == 0 {
			return index
		}
	}
	return 0
}

// HandleClaim installs or replaces the peer's claim. A refused claim withdraws the previous one.
func (p *Peer) HandleClaim(index Index, path Path, isAlias bool) {
	t := p.table
	r, c := t.getRecord(index), p.getCell(index)
	if r.flags&flagEnded != 0 {
		t.statistics.Refusals[RefusalEnded]++
		if c.in&inKnowsEnd == 0 {
			p.enqueueRecord(queueEnds, index, c)
		}
		return
	}
	var flags uint32
	if isAlias {
		flags = inAlias
	}
	if path.refusal != RefusalNone {
		t.statistics.Refusals[path.refusal]++
		p.HandleWithdrawal(index)
		c.in |= flags | uint32(path.refusal)<<inRefusalShift
		return
	}
	previous, claimed := c.getInChain(), path.chain
	if previous == claimed.id {
		return
	}
	t.releaseChain(previous)
	claimed.referenceCount++
	c.in = c.in&inBound | flags | inRecent | uint32(claimed.id)
	if previous != 0 && previous == r.chain {
		t.moveRoute(index, claimed) // The next hop has a proof for its new chain.
	} else {
		p.considerClaim(index, probeIfProven)
	}
	if previous != 0 && r.chain != 0 {
		p.updateExport(index, r, c, false) // Our route may now be the shorter one.
	}
}

// HandleWithdrawal removes the peer's claim, if there is one.
func (p *Peer) HandleWithdrawal(index Index) {
	t := p.table
	r, c := t.getRecord(index), p.getCell(index)
	previous := c.getInChain()
	t.releaseChain(previous)
	c.in &= inBound | inKnowsEnd
	switch {
	case r.flags&flagEnded != 0:
		p.enqueueEnd(index, c, !mutation.IsActive(mutation.UpstreamEnd)) // The peer lost its route before the end came.
	case previous == 0:
	case previous == r.chain:
		t.loseRoute(index)
	case r.chain != 0:
		p.updateExport(index, r, c, true) // The peer may now need a claim that was withheld.
	}
}

// HandleEnd ends a publication for good, whichever peer its route uses.
func (p *Peer) HandleEnd(index Index) {
	t := p.table
	if mutation.IsActive(mutation.End) {
		p.HandleWithdrawal(index)
		return
	}
	p.getCell(index).in |= inKnowsEnd
	switch flags := t.getRecord(index).flags; {
	case flags&flagLocal != 0:
		// Another origin minted the same ID for this name. Ours needs a new one.
		_ = t.owners[index].publisher.replacePublication(slices.Clone(t.GetName(index)))
	case flags&flagEnded == 0:
		t.endPublication(index, p)
	}
	p.getCell(index).in &^= inAlias | inRefusalMask
}
