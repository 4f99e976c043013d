package claims

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A local publication needs a new ID if other relays have ended it, or another origin has minted the same one for its name.
// If two such origins replaced it at once, relays would announce the nearer replacement and then the newer one. The
// origin with the lower relay ID therefore waits for the other's, and becomes its standby.

// maxClaimLag is how long the claim of a replacement may follow the end of its predecessor, which a live set delivers first.
const maxClaimLag = 2 * timing.Resolution

type idReplacements struct {
	// replacementDeadlines has the time until which an ID waits for the other origin, or timing.Never if a peer has ended it.
	replacementDeadlines map[uint64]timing.Time
	nextIncarnationAt    timing.Time
}

// scheduleReplacement keeps the deadline of a publication that already waits.
func (t *Table) scheduleReplacement(local *Publication, deadline timing.Time) {
	if t.replacementDeadlines == nil {
		t.replacementDeadlines = map[uint64]timing.Time{}
	}
	if _, isScheduled := t.replacementDeadlines[local.ID]; !isScheduled {
		t.replacementDeadlines[local.ID] = deadline
	}
}

// resolveCollision reports whether it has replaced the ID of local, which twinOrigin claims too.
func (t *Table) resolveCollision(local *Publication, twinOrigin *origin) bool {
	if twinOrigin.id > t.config.RelayID && len(twinOrigin.sets) > 0 {
		// The claims have crossed, so the replacement follows the twin by the one-way delay.
		t.scheduleReplacement(local, t.clock.Now+twinOrigin.tree.GetDelay()+timing.RetryInterval)
	}
	_, isScheduled := t.replacementDeadlines[local.ID]
	if !isScheduled {
		t.Publishers.ReplaceID(local.ID)
	}
	return !isScheduled
}

// replaceDueIDs runs at each tick. The deadline covers an origin that has failed.
func (t *Table) replaceDueIDs() {
	if t.Leases.IsLocalSetEnded() { // replaceEndedIncarnation would replace the new IDs again.
		return
	}
	deadlines := t.replacementDeadlines
	t.replacementDeadlines = nil
	for _, id := range slices.Sorted(maps.Keys(deadlines)) {
		switch local, deadline := t.localRoute.origin.byID[id], deadlines[id]; {
		case local == nil || local.findPublisher() == nil:
		case deadline == timing.Never:
			t.Publishers.ReplaceEndedID(id)
		case local.isAwaitingOtherOrigin(deadline):
			t.scheduleReplacement(local, deadline)
		default:
			t.Publishers.ReplaceID(id)
		}
	}
}

// isAwaitingOtherOrigin is false once the replacement has arrived, or the twin has ended without one because its publisher has left.
// It is true beyond deadline while the replacement, or the claim of p that causes it, can be behind a backlog of claims.
func (p *Publication) isAwaitingOtherOrigin(deadline timing.Time) bool {
	now := p.origin.table.clock.Now
	isInTime, isBehindBacklog := now < deadline, false
	for sibling := range p.IterateSiblings() {
		switch {
		case sibling.ID > p.ID && !sibling.IsEnded():
			return false
		case sibling.ID == p.ID && sibling.IsEnded():
			isInTime = isInTime && now-sibling.GetEndedAt() < maxClaimLag
			isBehindBacklog = isBehindBacklog || sibling.mayHaveUnclaimedReplacement()
		case sibling.ID == p.ID && sibling != p:
			isBehindBacklog = isBehindBacklog || now < deadline+timing.Retention && sibling.IsFresh(sibling.GetHeardAt())
		}
	}
	return isInTime || isBehindBacklog
}

// mayHaveUnclaimedReplacement reports whether a fresh live set has listed a higher ID by the end of p, and no claim has named it.
func (p *Publication) mayHaveUnclaimedReplacement() bool {
	o, now := p.origin, p.origin.table.clock.Now
	for _, set := range o.sets {
		for member := range set.IterateNewestFirst() {
			if member.ID <= p.ID || set.IsProxy || !o.isFresh(set.GetHeardAt(chain.MaxHops)) {
				break
			}
			if member.Handle == 0 && member.State.IsStamped() && now.Truncate(timing.Tick)-member.GetAge(now) <= p.GetEndedAt() {
				return true
			}
		}
	}
	return false
}

// replaceEndedIncarnation precedes any output. If another process of this relay has ended its live set, all local publications move to a new one.
func (t *Table) replaceEndedIncarnation() {
	isDue := t.Leases.IsLocalSetEnded() && t.clock.Now >= t.nextIncarnationAt
	if isDue && !t.isDraining && t.Leases.ReplaceLocalSet(t.random.Uint64()) {
		t.nextIncarnationAt = t.clock.Now + timing.IncarnationInterval
		t.Publishers.ReplaceAllIDs()
	}
}
