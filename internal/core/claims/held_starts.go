package claims

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A live set does not say which of its members share a name. If a name starts while the claim of a newer publication is in a backlog,
// that claim ends it, however late. Each such takeover also costs as much as several starts, which prolongs the backlog. Once a large backlog
// has shown a contested name, a late relay therefore starts none of its names before the claims of all its higher IDs have arrived. See journal/held-starts.md.

// minHeldBacklog claims take a relay with 3% of a core about timing.ClaimTimeout.
const minHeldBacklog = 4096

// heldStarts are the first starts that wait for a backlog of claims.
type heldStarts struct {
	hasLargeBacklog bool // As of the last tick.
	// backlogEnd is timing.Never unless starts are held. The backlog is the members that join their live sets until then.
	backlogEnd timing.Time
	// maxMissingID is the highest ID of the backlog that lacked its claim at the last tick, or 0. No claim of the backlog can end a higher one.
	maxMissingID uint64
	held         []heldStart
	// releasedIndexes has the Index of each publication whose hold has ended, in the order of their reports.
	releasedIndexes []uint32
}

type heldStart struct {
	id    uint64
	index uint32
}

// isInBacklog takes the age of a member. An old one is part of a table, which all starts pass.
func (t *Table) isInBacklog(memberAge timing.Time) bool {
	return memberAge < lease.MaxMemberAge && t.clock.Now-memberAge <= t.backlogEnd
}

// RecordContention follows the first claim of p if its name has another live publisher.
func (p *Publication) RecordContention() {
	t := p.origin.table
	if t.hasLargeBacklog && t.backlogEnd == timing.Never && !t.hasReleasedStarts() && p.origin.findMemberAge(p.ID) < lease.MaxMemberAge {
		t.backlogEnd = t.clock.Now + timing.NewPublicationAge
		t.maxMissingID = t.findMaxMissingID()
	}
}

// IsInBacklog reports whether starts are held, and p is one of the claims for which they wait.
func (p *Publication) IsInBacklog() bool {
	t := p.origin.table
	return t.backlogEnd != timing.Never && !p.IsLocal() && t.isInBacklog(p.origin.findMemberAge(p.ID))
}

// HoldStart reports whether p must wait to start its name for the first time. Listener.HandleChange then follows the hold.
func (p *Publication) HoldStart() (isHeld bool) {
	t := p.origin.table
	if isHeld = p.ID < t.maxMissingID && p.IsInBacklog(); isHeld {
		t.held = append(t.held, heldStart{p.ID, p.Index})
	}
	return isHeld
}

// reviewHeldStarts runs at each tick.
func (t *Table) reviewHeldStarts() {
	if t.backlogEnd != timing.Never {
		t.maxMissingID = t.findMaxMissingID()
		t.held = slices.DeleteFunc(t.held, func(start heldStart) (isReleased bool) {
			if isReleased = start.id >= t.maxMissingID; isReleased {
				t.releasedIndexes = append(t.releasedIndexes, start.index)
			}
			return isReleased
		})
		if t.maxMissingID == 0 {
			t.backlogEnd, t.held = timing.Never, nil
		}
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

// findMaxMissingID disregards claims that have stopped arriving, and those that all others pass.
func (t *Table) findMaxMissingID() (maxID uint64) {
	t.forEachOrigin(func(o *origin) {
		if o.isAwaitingClaims && t.isFresh(o.progressAt) {
			for _, set := range o.sets {
				maxID = findMaxUnclaimedID(set, maxID, func(member lease.Member) bool {
					return t.isInBacklog(member.GetAge(t.clock.Now)) && !publisher.IsBulkID(member.ID)
				})
			}
		}
	})
	return maxID
}

func (t *Table) hasReleasedStarts() bool { return len(t.releasedIndexes) > 0 }

// reportReleasedStarts spends the visits that the round has left.
func (t *Table) reportReleasedStarts() {
	for ; t.hasReleasedStarts() && t.visitBudget > 0; t.releasedIndexes = t.releasedIndexes[1:] {
		if p := t.GetPublication(t.releasedIndexes[0]); p != nil && !p.hasFlag(flagAnnounced|flagEnded) {
			t.recordVisits(1)
			t.reportChange(p)
		}
	}
	if len(t.releasedIndexes) == 0 {
		t.releasedIndexes = nil
	}
}
