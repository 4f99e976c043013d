package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A stamp applies only after the changes that precede it. A member that joins a live set with a fresh stamp has therefore
// just started, whatever the wall clocks say. Any other may be old, and has only become reachable.

// oldMembers describes the members of an origin that have last become reachable.
type oldMembers struct {
	maxID     uint64
	learnedAt timing.Time
}

func (o *origin) recordMemberAge(set *lease.Set, id uint64) {
	if o.isLocal() || o.table.isFresh(set.GetHeardAt(chain.MaxHops)) {
		return
	}
	if !o.isReceivingOldMembers() {
		o.oldMembers.maxID = 0
	}
	o.oldMembers = oldMembers{max(o.oldMembers.maxID, id), o.table.clock.Now}
}

// findMemberAge returns about how long ago id has joined a live set, or at least lease.MaxMemberAge.
func (o *origin) findMemberAge(id uint64) timing.Time {
	if o.table.clock.Now-o.listedAt < lease.MaxMemberAge {
		for _, set := range slices.Backward(o.sets) {
			if member := set.FindMember(id); member != nil {
				return member.GetAge(o.table.clock.Now)
			}
		}
	}
	return lease.MaxMemberAge
}

// GetListedAt returns a time by which this relay knew of the publication. A live set may have told of it long before any claim.
func (p *Publication) GetListedAt() timing.Time {
	o, now := p.origin, p.origin.table.clock.Now
	if !p.HasUniqueID() {
		return now
	}
	// The age is in whole ticks. That of an old member may exceed the time for which this relay has known it.
	if age := o.findMemberAge(p.ID); age < lease.MaxMemberAge && p.ID > o.oldMembers.maxID {
		return min(o.listedAt, now.Truncate(timing.Tick)-age+timing.Tick)
	}
	return o.listedAt
}

// isReceivingOldMembers bounds the use of oldMembers.maxID, which exceeds later IDs if it was minted above a sibling's.
func (o *origin) isReceivingOldMembers() bool {
	return o.isAwaitingClaims || o.table.isFresh(o.oldMembers.learnedAt)
}

// HasBecomeReachable reports whether the publication may be much older than this relay's knowledge of it.
func (p *Publication) HasBecomeReachable() bool {
	o := p.origin
	hasOutlastedRoute := p.HasUniqueID() && o.listedAt < o.lostAt && !o.table.isFresh(o.listedAt)
	return hasOutlastedRoute || p.ID <= o.oldMembers.maxID && (o.isReceivingOldMembers() || p.LacksNewerClaims())
}

// IsReachable reports whether the publication has a route, and its origin a path. A route outlasts a short loss of that path.
func (p *Publication) IsReachable() bool { return p.IsRouted() && p.origin.tree.IsReachable() }

// maxStampGap allows for the loss of one expedited stamp.
const maxStampGap = 2*timing.Tick + timing.Resolution

// IsOriginStalled reports whether the origin's stamps have stopped, although this relay has the CPU time to receive them.
func (p *Publication) IsOriginStalled() bool {
	t := p.origin.table
	return p.HasUniqueID() && !p.IsLocal() && !t.isLate &&
		!slices.ContainsFunc(p.origin.sets, func(set *lease.Set) bool { return t.clock.GetWaitDuration(set.GetRenewedAt()) <= maxStampGap })
}
