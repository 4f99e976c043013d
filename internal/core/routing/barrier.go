package routing

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/mutation"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// A proof covers every claim that the peer holds on its chain. It is therefore withheld while one of them has
// no evidence, and takes effect only after the messages that took claims of its own origin back: the barrier.

// SetBarrier records the offset of the announce stream after the output of an EncodeUpdates that needs a barrier.
func (p *Peer) SetBarrier(offset uint64) {
	for _, o := range p.barrierOrigins {
		o.neighbors[p.column].barrierOffset = offset
	}
	clear(p.barrierOrigins)
	p.barrierOrigins, p.barrierOffset = p.barrierOrigins[:0], offset
}

// newNeighbors returns the state of a new origin on each link. An earlier origin of that ID may have left a barrier.
func (t *Table) newNeighbors() []neighbor {
	neighbors := make([]neighbor, len(t.peers))
	for column, p := range t.peers {
		if p != nil {
			neighbors[column].barrierOffset = p.barrierOffset
		}
	}
	return neighbors
}

// getProof returns the proof for the claims of an export. It reports false if one of them must first be taken back.
func (p *Peer) getProof(e *export) (proof control.Proof, isValid bool) {
	r := e.route
	proof = control.Proof{Key: r.key, ProvenAt: r.getProvenTime(), HeardAt: r.vouchableAt}
	if e.members.Intersects(r.origin.ended) {
		return proof, false
	}
	if e.members.IsSubsetOf(r.selected) {
		return proof, true
	}
	isValid = e.members.IsSubsetOf(r.members) && !e.members.Intersects(r.silent)
	if heardAt := p.getReroutedEvidence(e); heardAt != timing.Never && (!isValid || heardAt > proof.HeardAt) {
		return control.Proof{Key: r.key, ProvenAt: heardAt, HeardAt: heardAt}, true
	}
	return proof, isValid
}

// getReroutedEvidence returns the evidence for an export whose claims only await their replacement, or timing.Never. On v1 each
// takes two messages, so the last ones of a large origin would expire on a slow link. The hop limit of the new routes applies.
func (p *Peer) getReroutedEvidence(e *export) timing.Time {
	o, maxHops := e.route.origin, 0
	if !e.members.IsSubsetOf(o.routed) {
		return timing.Never
	}
	for _, r := range o.routes {
		if !r.selected.Intersects(e.members) {
			continue
		}
		if !r.chain.CanExport(p.config.ID) {
			return timing.Never
		}
		maxHops = max(maxHops, len(r.chain))
	}
	covered := p.table.copySet(e.members)
	defer func() { p.table.releaseSet(covered) }()
	covered.AddAll(e.route.selected)
	return o.getHeardAt(covered, maxHops, true)
}

// encodeBlockingWithdrawals withdraws the claims that have no route ahead of all others, if that withholds proofs which the peer follows.
func (x *exporter) encodeBlockingWithdrawals() {
	o := x.origin
	if !slices.ContainsFunc(x.neighbor.exports, func(e *export) bool { return e.isFollowed && !e.members.IsSubsetOf(o.routed) }) {
		return
	}
	unrouted := x.table.copySet(o.allocated)
	unrouted.RemoveAll(o.ended)
	unrouted.RemoveAll(o.routed)
	for _, r := range o.routes {
		x.keepLostClaims(r, unrouted)
	}
	x.encodeMove(nil, unrouted)
	x.encodeRemovals(unrouted, x.encoder.AppendWithdrawal)
	x.table.releaseSet(unrouted)
}

// TakeProofs appends the proofs that are due: to unblocked if the peer has applied their barrier by confirmedOffset, and otherwise to blocked.
func (p *Peer) TakeProofs(unblocked, blocked []control.Proof, confirmedOffset uint64) (_, _ []control.Proof) {
	p.dueProofs = slices.DeleteFunc(p.dueProofs, func(e *export) bool {
		r := e.route
		proof, isValid := p.getProof(e)
		if !isValid && !mutation.IsActive(mutation.Barrier) {
			return false
		}
		if e.isProofDue = false; e.members.IsEmpty() || proof.HeardAt == timing.Never {
			return true
		}
		e.sentAt, r.vouchedAt = proof.ProvenAt, max(r.vouchedAt, proof.HeardAt)
		if p.table.isDraining { // A draining relay renews no lease, so what is reachable only through it ends within one.
			proof.HeardAt = timing.Never
		}
		if r.origin.neighbors[p.column].barrierOffset <= confirmedOffset {
			unblocked = append(unblocked, proof)
		} else {
			blocked = append(blocked, proof)
		}
		return true
	})
	p.hasWithheldProofs = len(p.dueProofs) > 0
	return unblocked, blocked
}

// HasWithheldProofs reports whether the last TakeProofs left any for later updates.
func (p *Peer) HasWithheldProofs() bool { return p.hasWithheldProofs }
