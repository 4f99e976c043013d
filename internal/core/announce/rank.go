package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A relay that has just started lacks the publications of its previous process, and gives a returning standby the highest ID.
// The relays that know better report that to the origin of the announced publication, which continues it under a higher ID.

// hasJustStarted is true while the announced publication may itself be a standby.
func (a *Announcer) hasJustStarted() bool { return a.clock.Now-a.clock.StartedAt < timing.Lease }

// markMovedStandby reports whether p is newer than current only because its origin did not know that it continues a standby.
// The mark outlasts the standby's earlier publication, which ends with its session. A restored ID never gets it,
// so two origins whose neighbors disagree about the winner do not exceed each other in turn.
func (a *Announcer) markMovedStandby(p, current *claims.Publication) bool {
	for previous := range p.IterateSiblings() {
		if previous.ID < current.ID && p.GetRun().IsUnranked() && !previous.IsEnded() && isSameRun(p, previous) {
			a.movedStandbys.Add(p.Index)
		}
	}
	return a.movedStandbys.Contains(p.Index)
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

// requestRestoredRank asks for a higher ID of current.
// The timeout of standby runs only while current has a route, because its publisher has a whole lease to return.
func (a *Announcer) requestRestoredRank(standby, current *claims.Publication) {
	if !current.IsRouted() || a.isMoving(current) {
		standby.RaiseGate(a.clock.Now)
	} else if !a.hasJustStarted() && current.GetRun() != 0 {
		current.ReportOutranked(standby.ID)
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
