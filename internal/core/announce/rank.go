package announce

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A relay that has just started lacks the publications of its previous process, and gives a returning standby the highest ID.
// The relays that know better report that to the origin of the announced publication, which continues it under a higher ID.

// reviewMovedStandbys marks the publications that are newer than current only because their origins did not know that they continue standbys.
// The mark outlasts the standby's earlier publication, which ends with its session. A restored ID never gets it,
// so two origins whose neighbors disagree about the winner do not exceed each other in turn.
func (a *Announcer) reviewMovedStandbys(current *claims.Publication) {
	newer, standbyPublishers := make([]*claims.Publication, 0, 8), make([]publisher.Run, 0, 8)
	for p := range current.IterateSiblings() {
		switch {
		case p.IsEnded():
		case p.ID < current.ID && p.GetRun() != 0:
			standbyPublishers = append(standbyPublishers, p.GetRun().GetPublisher())
		case p.ID > current.ID && p.IsRouted() && !p.IsReplacedAtBorders() && !isSameRun(p, current):
			newer = append(newer, p)
		}
	}
	if len(newer) == 0 {
		return
	}
	slices.Sort(standbyPublishers)
	moved := slices.DeleteFunc(newer, func(p *claims.Publication) bool {
		if _, wasStandby := slices.BinarySearch(standbyPublishers, p.GetRun().GetPublisher()); wasStandby && p.GetRun().IsUnranked() {
			a.movedStandbys.Add(p.Index)
		}
		return !a.movedStandbys.Contains(p.Index)
	})
	if len(moved) > 0 {
		a.requestRestoredRank(moved, current)
	}
}

// markPassedStandbys keeps the rank of a run that continues with the lower ID of next, because previous has lost its route.
func (a *Announcer) markPassedStandbys(previous, next *claims.Publication) {
	if next.ID >= previous.ID || isDemoted(previous) {
		return
	}
	for p := range next.IterateSiblings() {
		if p.ID > next.ID && p.ID < previous.ID && !isSameRun(p, next) {
			a.movedStandbys.Add(p.Index)
			p.SetTakingOver(false) // Its timeout begins again.
		}
	}
}

// isDemoted reports whether the origin of p has been told its true rank, and has replaced it by a lower ID.
func isDemoted(p *claims.Publication) bool {
	for replacement := range p.IterateSiblings() {
		isRanked := p.GetRun().IsUnranked() && !replacement.GetRun().IsUnranked()
		if isRanked && replacement.ID < p.ID && replacement.GetOriginID() == p.GetOriginID() && isSameRun(p, replacement) && replacement.GetArrivalTime() >= p.GetArrivalTime() {
			return true
		}
	}
	return false
}

// requestRestoredRank asks for an ID of current above those of standbys.
// Their timeout runs only while current has a route, because its publisher has a whole lease to return.
func (a *Announcer) requestRestoredRank(standbys []*claims.Publication, current *claims.Publication) {
	if !current.IsRouted() || a.isMoving(current) {
		for _, standby := range standbys {
			standby.RaiseGate(a.clock.Now)
		}
	} else if !a.clock.IsInFirstLease() && current.GetRun() != 0 { // In the first lease, current may itself be a standby.
		current.ReportOutranked(slices.MaxFunc(standbys, func(a, b *claims.Publication) int { return cmp.Compare(a.ID, b.ID) }).ID)
	}
}

// isMoving reports whether a higher ID of the same run has a lease, but has yet to continue current.
func (a *Announcer) isMoving(current *claims.Publication) bool {
	for p := range current.IterateSiblings() {
		if p.ID > current.ID && isSameRun(p, current) && a.isLeased(p.GetHeardAt()) {
			return true
		}
	}
	return false
}

// awaitRestoredRank makes a moved standby wait for that ID.
func (a *Announcer) awaitRestoredRank(ready *claims.Publication) (isWaiting bool) {
	deadline := a.getRankDeadline(ready)
	if isWaiting = a.clock.Now < deadline; isWaiting {
		ready.AwaitTime(deadline)
	}
	return isWaiting
}

// getRankDeadline returns the time until which ready waits. A relay that has just started lacks the earlier
// publications too, so it waits for its peers' report wherever a standby may have returned to a restarted relay.
func (a *Announcer) getRankDeadline(ready *claims.Publication) timing.Time {
	limit, lackedAt := ready.GetGate()+timing.StandbyTimeout, a.table.GetLackedLiveSetsAt()
	switch {
	case a.movedStandbys.Contains(ready.Index):
		return limit
	case ready.GetRun() == 0 || !ready.GetRun().IsUnranked() || ready.GetGate()-a.clock.StartedAt >= timing.Lease:
		return timing.Never
	case ready.HasOriginRestarted():
		return min(limit, max(ready.GetGate(), lackedAt)+timing.TakeoverDelay)
	}
	return min(limit, lackedAt+timing.Tick+timing.Resolution) // The live sets may yet show a restart. lackedAt advances in each tick.
}
