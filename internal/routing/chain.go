package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

type chainID uint32

// chain is an interned path from an origin to this relay, with its proof.
//
// The invariant behind every use of a proof: a publication whose claim is held on
// the chain was live at its origin at provenAt or later, and its publisher was
// heard at heardAt or later.
type chain struct {
	id             chainID
	referenceCount int32 // Cells that name the chain, in either direction.
	selectedCount  int32

	isStale        bool // Proofs have stopped, so any claim with a later one is better.
	wasLong        bool // isLong has been true since the last tick.
	isDraining     bool // One of its relays is draining.
	needsSelection bool // The next review considers the other claims of its records.
	isProbeDue     bool // The chain is in peer.dueProbes.
	isUnfollowed   bool // The peer was asked to stop pushing proofs.
	hasNewProof    bool // A proof has arrived since the last tick.

	// hops lists the relays from the origin to the peer. It is empty for the local
	// chain, and for a chain whose proof has arrived before its first claim.
	hops        []uint64
	key         uint64 // The name of the chain in what this relay sends.
	upstreamKey uint64 // Its name in what the peer sends.
	peer        *Peer  // Nil for the local chain and after the link has closed.
	tree        *tree  // Cached by getTree.

	provenAt  Time
	heardAt   Time
	renewedAt Time // The last arrival of a usable proof, or when the chain came into use.
	probedAt  Time
	probedFor Time // The time that the last probe required.
	// probingSince is the time of the last probe that was sent while all earlier ones were answered.
	probingSince Time

	waiters   []Index // Records to evaluate again when the proof improves.
	followers []follower
}

// localChainKey is the key of the empty chain.
const localChainKey = 0x72656c61796d7368

// extendKey returns the key of a chain with one more relay. It is part of the wire protocol.
func extendKey(key, relayID uint64) uint64 {
	key = (key ^ relayID) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>32) * 0x94d049bb133111eb
	return key ^ key>>32
}

type chainTable struct {
	chains       []*chain // By chainID.
	chainsByKey  map[uint64]*chain
	freeChainIDs []chainID
	localChain   *chain
}

func newChainTable() chainTable {
	table := chainTable{chains: []*chain{nil}, chainsByKey: map[uint64]*chain{}}
	table.localChain = table.addChain(localChainKey)
	return table
}

func (t *chainTable) addChain(key uint64) *chain {
	c := &chain{key: key, provenAt: Never, heardAt: Never, renewedAt: Never, probedAt: Never, probedFor: Never}
	if last := len(t.freeChainIDs) - 1; last >= 0 {
		c.id, t.freeChainIDs = t.freeChainIDs[last], t.freeChainIDs[:last]
	} else {
		c.id, t.chains = chainID(len(t.chains)), append(t.chains, nil)
	}
	t.chains[c.id], t.chainsByKey[key] = c, c
	return c
}

func (t *chainTable) freeChain(c *chain) {
	delete(t.chainsByKey, c.key)
	t.chains[c.id] = nil
	t.freeChainIDs = append(t.freeChainIDs, c.id)
}

func (t *chainTable) releaseChain(id chainID) {
	if id != 0 {
		t.chains[id].referenceCount--
	}
}

// maxChains bounds the chains of all links together.
const maxChains = 1 << (chainBits - 1)

// getChain returns the chain that the peer calls upstreamKey, or nil if there are too many.
func (p *Peer) getChain(upstreamKey uint64) *chain {
	t := p.table
	key := extendKey(upstreamKey, p.config.ID)
	c := t.chainsByKey[key]
	if c == nil && len(t.chainsByKey) < maxChains {
		c = t.addChain(key)
		c.upstreamKey = upstreamKey
	}
	if c == nil || c.upstreamKey != upstreamKey || c == t.localChain || (c.peer != nil && c.peer != p) {
		return nil
	}
	c.peer = p
	return c
}

// Refusal is the reason why a claim was not accepted.
type Refusal uint8

// Reasons for a refusal.
const (
	RefusalNone      Refusal = iota
	RefusalLoop              // The chain names this relay, another one twice, or an unknown one (ID 0).
	RefusalTooLong           // The chain exceeds MaxHops.
	RefusalSender            // The chain does not end with the peer.
	RefusalEnded             // The publication has a tombstone.
	RefusalTableFull         // A limit on records or chains is reached.
	RefusalCount
)

func (r Refusal) String() string {
	return [RefusalCount]string{"none", "loop", "too_long", "wrong_sender", "ended", "table_full"}[r]
}

// Path is a checked chain. It is valid until the next Tick.
type Path struct {
	chain   *chain
	refusal Refusal
}

// CheckPath checks and interns the relays of a received chain, origin first.
// It is the only place where loops and the hop limit are checked, whatever the version.
func (p *Peer) CheckPath(hops []uint64) Path {
	if len(hops) > MaxHops && !mutation.IsActive(mutation.HopLimit) {
		return Path{refusal: RefusalTooLong}
	}
	if len(hops) == 0 || hops[len(hops)-1] != p.config.ID {
		return Path{refusal: RefusalSender}
	}
	if p.lastChain != nil && slices.Equal(p.lastChain.hops, hops) {
		return Path{chain: p.lastChain}
	}
	upstreamKey := uint64(localChainKey)
	for _, hop := range hops[:len(hops)-1] {
		upstreamKey = extendKey(upstreamKey, hop)
	}
	c := p.getChain(upstreamKey)
	switch {
	case c == nil:
		return Path{refusal: RefusalTableFull}
	case len(c.hops) == 0:
		if hasLoop(hops, p.table.config.RelayID) && !mutation.IsActive(mutation.LoopCheck) {
			return Path{refusal: RefusalLoop}
		}
		c.hops, c.isDraining = slices.Clone(hops), p.table.hasDrainingRelay(hops)
	case !slices.Equal(c.hops, hops):
		return Path{refusal: RefusalTableFull} // A collision of 64-bit keys.
	}
	p.lastChain = c
	return Path{chain: c}
}

// hasLoop counts ID 0, which could be any relay and which version 2 cannot carry.
func hasLoop(hops []uint64, receiverID uint64) bool {
	for i, hop := range hops {
		if hop == 0 || hop == receiverID || slices.Contains(hops[:i], hop) {
			return true
		}
	}
	return false
}
