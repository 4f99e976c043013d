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
	if current.GetRun() == 0 {
		return false
	}
	for previous := range p.IterateSiblings() {
		if previous.ID < current.ID && p.GetRun().IsUnranked() && !previous.IsEnded() && isSameRun(p, previous) {
			a.movedStandbys.Add(p.Index)
		}
	}
	return a.movedStandbys.Contains(p.Index)
}

// markPassedStandbys keeps the rank of a run that continues with the lower ID of next, because previous has lost its route.
func (a *Announcer) markPassedStandbys(previous, next *claims.Publication) {
	for p := range next.IterateSiblings() {
		if p.ID > next.ID && p.ID < previous.ID && !isSameRun(p, next) {
			a.movedStandbys.Add(p.Index)
			p.SetTakingOver(false) // Its timeout begins again.
		}
	}
}

// requestRestoredRank asks for a higher ID of current.
// The timeout of standby runs only while current has a route, because its publisher has a whole lease to return.
func (a *Announcer) requestRestoredRank(standby, current *claims.Publication) {
	if !current.IsRouted() {
		standby.RaiseGate(a.clock.Now)
	} else if !a.hasJustStarted() {
		current.ReportOutranked(standby.ID)
	}
}

// awaitRestoredRank makes a moved standby wait for that ID.
func (a *Announcer) awaitRestoredRank(ready *claims.Publication) (isWaiting bool) {
	deadline := ready.GetGate() + timing.StandbyTimeout
	if isWaiting = a.clock.Now < deadline && a.movedStandbys.Contains(ready.Index); isWaiting {
		ready.AwaitTime(deadline)
	}
	return isWaiting
}
