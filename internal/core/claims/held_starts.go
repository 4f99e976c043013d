package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A live set does not say which of its members share a name. If a name starts while the claim of a newer publication is in a backlog,
// that claim ends it, however late. Each such takeover also costs as much as several starts, which prolongs the backlog. Once a large backlog
// has shown a contested name, a late relay therefore starts none of its names before all its claims have arrived. See journal/held-starts.md.

// minHeldBacklog claims take a relay with 3% of a core about timing.ClaimTimeout.
const minHeldBacklog = 4096

// heldStarts are the first starts that wait for a backlog of claims.
type heldStarts struct {
	hasLargeBacklog bool // As of the last tick.
	// backlogEnd is timing.Never unless starts are held. The backlog is the members that join their live sets until then.
	backlogEnd timing.Time
	// heldIndexes has the Index of each held publication. They are reported in that order once the hold has ended.
	heldIndexes []uint32
}

// isInBacklog takes the age of a member. An old one is part of a table, which all starts pass.
func (t *Table) isInBacklog(memberAge timing.Time) bool {
	return memberAge < lease.MaxMemberAge && t.clock.Now-memberAge <= t.backlogEnd
}

// RecordContention follows the first claim of p if its name has another live publisher.
func (p *Publication) RecordContention() {
	t := p.origin.table
	if t.hasLargeBacklog && t.backlogEnd == timing.Never && len(t.heldIndexes) == 0 && p.origin.findMemberAge(p.ID) < lease.MaxMemberAge {
		t.backlogEnd = t.clock.Now + timing.NewPublicationAge
	}
}

// IsInBacklog reports whether starts are held, and p is one of the claims for which they wait.
func (p *Publication) IsInBacklog() bool {
	t := p.origin.table
	return t.backlogEnd != timing.Never && !p.IsLocal() && t.isInBacklog(p.origin.findMemberAge(p.ID))
}

// HoldStart reports whether p must wait to start its name for the first time. Listener.HandleChange then follows the hold.
func (p *Publication) HoldStart() (isHeld bool) {
	if isHeld = p.IsInBacklog(); isHeld {
		p.origin.table.heldIndexes = append(p.origin.table.heldIndexes, p.Index)
	}
	return isHeld
}

// reviewHeldStarts runs at each tick.
func (t *Table) reviewHeldStarts() {
	if t.backlogEnd != timing.Never && !slices.ContainsFunc(t.originsByIndex, (*origin).prolongsHold) {
		t.backlogEnd = timing.Never
	}
	t.hasLargeBacklog = t.isLate && t.countMissingClaims() >= minHeldBacklog
}

func (t *Table) countMissingClaims() (count int) {
	t.forEachOrigin(func(o *origin) {
		if o.isAwaitingClaims {
			count += max(0, o.countStamped()-o.countMembers())
		}
	})
	return count
}

// prolongsHold accepts nil. It disregards claims that have stopped arriving, those that are not yet late, and those that all others pass.
func (o *origin) prolongsHold() bool {
	if o == nil || !o.isAwaitingClaims || !o.table.isFresh(o.progressAt) {
		return false
	}
	for _, set := range o.sets {
		for member := range set.IterateNewestFirst() {
			age := member.GetAge(o.table.clock.Now)
			if member.Handle == 0 && member.State.IsStamped() && age > timing.Tick && o.table.isInBacklog(age) && !publisher.IsBulkID(member.ID) {
				return true
			}
		}
	}
	return false
}

func (t *Table) hasReleasedStarts() bool {
	return t.backlogEnd == timing.Never && len(t.heldIndexes) > 0
}

// reportReleasedStarts spends the visits that the round has left.
func (t *Table) reportReleasedStarts() {
	for ; t.hasReleasedStarts() && t.visitBudget > 0; t.heldIndexes = t.heldIndexes[1:] {
		if p := t.GetPublication(t.heldIndexes[0]); p != nil && !p.hasFlag(flagAnnounced|flagEnded) {
			t.recordVisits(1)
			t.reportChange(p)
		}
	}
	if len(t.heldIndexes) == 0 {
		t.heldIndexes = nil
	}
}
