package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
)

// A member of a live set is only an ID. An origin of version 0.4, or one whose wall clock was set back, can use an ID for two names:
// in two processes, or in one after timing.Retention. Only a claim with a name therefore links a publication to a member, and to one at most.
// If that member cannot be determined, the publication ends, upon which an origin that still has it mints a new ID.

// countListingSets returns the number of live sets with a member id.
func (o *origin) countListingSets(id uint64) (count int) {
	for _, set := range o.sets {
		if !set.IsProxy && set.FindMember(id) != nil {
			count++
		}
	}
	return count
}

// findUnnamedMember returns the member id of set, unless a publication that has not ended is linked to it.
func (o *origin) findUnnamedMember(set *lease.Set, id uint64) *lease.Member {
	if set.IsProxy || o.isLocal() && !set.IsLocal() {
		return nil
	}
	if member := set.FindMember(id); member != nil && (member.Handle == 0 || o.table.getByHandle(member.Handle).IsEnded()) {
		return member
	}
	return nil
}

// isAmbiguousID reports whether a new name for id could belong to another process than the one that linkNamedPublication selects.
func (o *origin) isAmbiguousID(id uint64) bool {
	if len(o.sets) < 2 {
		return false
	}
	hasCandidate := false
	for _, set := range slices.Backward(o.sets) {
		if member := o.findUnnamedMember(set, id); member != nil {
			if hasCandidate && member.Handle == 0 && set.IsLeased() {
				return true
			}
			hasCandidate = true
		}
	}
	return false
}

// linkNamedPublication follows a claim with the name of p, which has no member. It reports whether it has found one, and prefers the latest process.
func (o *origin) linkNamedPublication(p *Publication) (isLinked bool) {
	for _, set := range slices.Backward(o.sets) {
		if member := o.findUnnamedMember(set, p.ID); member != nil {
			member.Handle = p.getHandle()
			p.setState(set, member.State)
			return true
		}
	}
	return false
}

// relinkPublication is linkNamedPublication for a publication that the table had before the claim.
func (o *origin) relinkPublication(p *Publication) {
	if p.hasFlag(flagInByID) && o.linkNamedPublication(p) {
		o.removeByID(p)
		o.reportMemberChange(p)
	}
}

// linkNewMember links a member without a publication to one whose claim has overtaken it.
func (o *origin) linkNewMember(set *lease.Set, member *lease.Member) {
	p := o.byID[member.ID]
	if o.isLocal() {
		if p != nil && set.IsLocal() {
			member.Handle = p.getHandle()
		}
		return
	}
	if p != nil && !p.HasUniqueID() && (p.IsEnded() || p.getRoute().peer != nil) {
		member.Handle = p.getHandle()
		o.removeByID(p)
	} else if p != nil {
		o.requestName(p)
	}
	for _, other := range o.sets {
		if other == set || other.IsProxy || member.Handle != 0 {
			continue
		}
		if contested := other.FindMember(member.ID); contested != nil && contested.Handle != 0 && !o.table.getByHandle(contested.Handle).IsEnded() {
			o.table.contestedPublications = append(o.table.contestedPublications, o.table.getByHandle(contested.Handle))
		}
	}
}

// endContestedPublications ends those that are claimed under an ID which another live set has listed since. The claim may have meant that member.
func (t *Table) endContestedPublications() {
	for _, p := range t.contestedPublications {
		if peer := p.getRoute().peer; peer != nil {
			p.origin.requestClaimsAgain(peer)
			p.endOutsideLiveSet(nil)
		}
	}
	t.contestedPublications = nil
}

// requestName withdraws the claim of p, which has no member. The peer repeats it if it still holds.
func (o *origin) requestName(p *Publication) {
	if peer := p.getRoute().peer; peer != nil {
		o.withdrawEntry(p.position)
		o.requestClaimsAgain(peer)
	}
	o.requestReview()
}

func (o *origin) requestClaimsAgain(peer *Peer) {
	o.neighbors[peer.column].hasDiscardedClaims, o.isRequestReviewDue = true, true
	o.requestReview()
}

// unlinkMember keeps a publication in byID whose claim has overtaken its member.
func (o *origin) unlinkMember(member *lease.Member) {
	p := o.table.getByHandle(member.Handle)
	if member.Handle = 0; o.byID[p.ID] == nil {
		o.addByID(p)
	}
	p.setFlag(flagInByID, true)
}

// HandleDoubtedMember unlinks the member until a claim states its name again.
func (t leaseListener) HandleDoubtedMember(set *lease.Set, member *lease.Member) {
	o, isKnown := set.Owner.(*origin)
	if !isKnown || member.Handle == 0 || o.isLocal() {
		return
	}
	p := t.getByHandle(member.Handle)
	p.setState(set, lease.Silent)
	o.unlinkMember(member)
	o.requestName(p)
	t.HandleMemberChange(set, member)
}

// isOutdated reports whether all live sets of the origin are. No peer is then sent its claims, whose IDs may have other names by now.
func (o *origin) isOutdated() bool {
	return len(o.sets) > 0 && !slices.ContainsFunc(o.sets, func(set *lease.Set) bool { return !set.IsOutdated() })
}

// findNamingSet returns the live set whose members a peer may claim without their names, or nil: that of the latest process, unless it may have missed a reuse.
func (o *origin) findNamingSet() *lease.Set {
	for _, set := range slices.Backward(o.sets) {
		if !set.IsProxy {
			if set.IsOutdated() {
				return nil
			}
			return set
		}
	}
	return nil
}

// findClaimedPosition returns the position of the publication that is linked to the member id of namingSet, unless it has ended or another set lists id.
func (o *origin) findClaimedPosition(namingSet *lease.Set, id uint64) (position uint32, isFound bool) {
	if namingSet == nil {
		return 0, false
	}
	if len(o.sets) == 1 {
		if position, isFound = o.log.FindNear(id); isFound && o.log.Entries[position].Flags&(flagUniqueID|flagInByID|flagEnded) == flagUniqueID {
			return position, true
		}
	} else if o.countListingSets(id) > 1 {
		return 0, false
	}
	member := namingSet.FindMember(id)
	if member == nil || member.Handle == 0 {
		return 0, false
	}
	claimed := o.table.getByHandle(member.Handle)
	o.log.SetHint(claimed.position)
	return claimed.position, !claimed.IsEnded()
}
