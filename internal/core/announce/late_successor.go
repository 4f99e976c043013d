package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// getSuccessorDeadline returns the time until which standby waits for the successor of a publication that has just ended.
//
// An origin of 0556bc2 that does not know the standby replaces a publisher by an end and then a claim, and a lost packet can separate
// them. A live set has both in one version. The wait overlaps that for the standby's gate, so it never makes a start late.
func getSuccessorDeadline(standby *routing.Publication) timing.Time {
	deadline := timing.Never
	for p := range standby.IterateSiblings() {
		if p.IsEnded() && p.WasAnnounced && !p.HasUniqueID() && p.ID > standby.ID && p.GetOriginID() != standby.GetOriginID() {
			deadline = max(deadline, p.GetEndedAt()+timing.Tick)
		}
	}
	return deadline
}
