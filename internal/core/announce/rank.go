package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A relay that has just started lacks the publications of its previous process, and gives a returning standby the highest ID.
// The relays that know better report that to the origin of the announced publication, which continues it under a higher ID.

// markMovedStandby reports whether p is newer than current only because its origin did not know that it continues a standby.
// The mark outlasts the standby's earlier publication, which ends with its session.
func (a *Announcer) markMovedStandby(p, current *claims.Publication) bool {
	if p.GetRun() == 0 || current.GetRun() == 0 {
		return false
	}
	for previous := range p.IterateSiblings() {
		isStandby := previous.ID < current.ID && p.GetRun().IsUnranked() || a.movedStandbys.Contains(previous.Index)
		if isStandby && !previous.IsEnded() && isSameRun(p, previous) {
			a.movedStandbys.Add(p.Index)
		}
	}
	return a.movedStandbys.Contains(p.Index)
}

// requestRestoredRank does nothing at a relay that has just started, where current may itself be the standby.
func (a *Announcer) requestRestoredRank(current *claims.Publication) {
	if current.IsRouted() && a.clock.Now-a.clock.StartedAt >= timing.Lease {
		current.ReportOutranked()
	}
}

// awaitRestoredRank makes a moved standby wait for the higher ID of current. The timeout runs while current has a route,
// since its publisher has its whole lease to return.
func (a *Announcer) awaitRestoredRank(ready, current *claims.Publication) (isWaiting bool) {
	if !a.movedStandbys.Contains(ready.Index) {
		return false
	}
	if !current.IsRouted() {
		ready.RaiseGate(a.clock.Now)
	}
	deadline := ready.GetGate() + timing.StandbyTimeout
	if isWaiting = a.clock.Now < deadline; isWaiting {
		ready.AwaitTime(deadline)
	}
	return isWaiting
}
