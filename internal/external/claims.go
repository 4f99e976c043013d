package external

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxVersionDistance separates successive versions of one responder from unrelated ones.
const maxVersionDistance = 1 << 28

// evidence says that a relay held a publication on a chain with this proof. The
// times are on this relay's clock, and early by an error that differs between subscriptions.
type evidence struct {
	provenAt, heardAt timing.Time
	version           uint64 // That of the frame, or 0 for a broadcast of foreign origin.
}

// coversEvidence reports whether e is at least as recent as other. Comparing versions spares
// a claim the wait for its next frame, at each external relay, when only the errors differ.
func (e evidence) coversEvidence(other evidence) bool {
	return e.provenAt >= other.provenAt && e.heardAt >= other.heardAt ||
		other.version != 0 && e.version-other.version < maxVersionDistance
}

// claimGroup turns evidence, which is per broadcast, into the proof of a chain. That
// proof covers every claim on the chain, so it is the oldest of the members' evidence.
type claimGroup struct {
	hops    chain.Chain
	members map[*verifier]evidence
	// applied is the proof that the table got at appliedAt.
	applied   evidence
	appliedAt timing.Time
	bulkUntil timing.Time // Until then, it counts as having a foreign bulk verifier.
}

func encodeKey(hops []uint64) string {
	var key []byte
	for _, hop := range hops {
		key = v1.AppendVarint(key, hop)
	}
	return string(key)
}

func (l *Link) getGroupLocked(hops chain.Chain) *claimGroup {
	key := encodeKey(hops)
	g := l.groups[key]
	if g == nil {
		g = &claimGroup{hops: hops, members: map[*verifier]evidence{}, applied: evidence{provenAt: timing.Never, heardAt: timing.Never}}
		l.groups[key] = g
	}
	return g
}

// handleEvidenceLocked installs or replaces the claim once the chain's proof holds for it.
// Until then it reports that e is too old, and e keeps that proof from advancing.
func (v *verifier) handleEvidenceLocked(hops chain.Chain, e evidence) (isTooOld bool) {
	l := v.link
	g := l.getGroupLocked(hops)
	v.leaveGroupLocked(&v.pendingGroup)
	g.members[v] = e
	if g == v.heldGroup {
		return false
	}
	v.pendingGroup = g
	if !e.coversEvidence(g.applied) {
		return true
	}
	if l.peer.HandleClaim(hops, v.publication, v.broadcast.name) != nil {
		v.leaveGroupLocked(&v.heldGroup)
		v.heldGroup, v.pendingGroup = g, nil
		if len(g.members) == 1 {
			l.applyProofLocked(g)
		}
	}
	return false
}

func (v *verifier) leaveGroupLocked(group **claimGroup) {
	if *group != nil {
		delete((*group).members, v)
		*group = nil
	}
}

func (v *verifier) withdrawClaimLocked() {
	v.leaveGroupLocked(&v.pendingGroup)
	v.leaveGroupLocked(&v.heldGroup)
	for p := range v.link.iterateRecordsLocked(v.broadcast, v.publication) {
		v.link.peer.HandleWithdrawal(p)
	}
}

func (v *verifier) endPublicationLocked() {
	if p := v.link.findRecordLocked(v.broadcast, v.publication); p != nil {
		v.link.peer.HandleEnd(p)
	}
	v.link.refreshBroadcastLocked(v.link.getBroadcastLocked(string(v.broadcast.name))) // A cancelled verifier can outlast its broadcast.
}

func (l *Link) applyProofsLocked() {
	for key, g := range l.groups {
		l.applyProofLocked(g)
		// Evidence that was sent before the last proof was applied has timed out by then.
		if len(g.members) == 0 && l.Table.GetTime()-g.appliedAt > evidenceTimeout {
			delete(l.groups, key)
		}
	}
}

// applyProofLocked first withdraws the members that lag far behind, so that one
// broadcast cannot expire the lease of the others.
func (l *Link) applyProofLocked(g *claimGroup) {
	newest := evidence{provenAt: timing.Never, heardAt: timing.Never, version: math.MaxUint64}
	for _, e := range g.members {
		newest.provenAt, newest.heardAt = max(newest.provenAt, e.provenAt), max(newest.heardAt, e.heardAt)
	}
	oldest := newest
	for v, e := range g.members {
		if newest.provenAt-e.provenAt > evidenceTimeout || newest.heardAt-e.heardAt > evidenceTimeout {
			v.withdrawClaimLocked()
		} else {
			oldest.provenAt, oldest.heardAt = min(oldest.provenAt, e.provenAt), min(oldest.heardAt, e.heardAt)
			oldest.version = min(oldest.version, e.version)
		}
	}
	if len(g.members) == 0 || oldest == g.applied || oldest.provenAt < g.applied.provenAt || oldest.heardAt < g.applied.heardAt {
		return
	}
	g.applied, g.appliedAt = oldest, l.Table.GetTime()
}
