package announce

import (
	"maps"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A watcher drops a start that ends before it is written. A takeover right after a start would thus add its gap to the absence before that start.

// lateRestarts has the time by which watchers have written each start that followed a long absence, by Publication.Index. It is nil if there is none.
type lateRestarts map[uint32]timing.Time

// recordRestart follows the start of p.
func (a *Announcer) recordRestart(p *claims.Publication) {
	if absence := a.clock.Now - p.GetGate(); absence < timing.TakeoverDelay || absence > timing.FreshAge {
		return // A further gap leaves the start in time, or it is late already.
	}
	if a.lateRestarts == nil {
		a.lateRestarts = lateRestarts{}
	}
	a.lateRestarts[p.Index] = a.clock.Now + timing.Resolution
}

// awaitDeliveredRestart makes ready wait until the start of current has been written.
func (a *Announcer) awaitDeliveredRestart(ready, current *claims.Publication) (isWaiting bool) {
	writtenAt, isLate := a.lateRestarts[current.Index]
	if isWaiting = isLate && a.clock.Now < writtenAt; isWaiting {
		ready.AwaitTime(writtenAt)
	}
	return isWaiting
}

func (a *Announcer) removeDeliveredRestarts() {
	if maps.DeleteFunc(a.lateRestarts, func(_ uint32, writtenAt timing.Time) bool { return writtenAt <= a.clock.Now }); len(a.lateRestarts) == 0 {
		a.lateRestarts = nil
	}
}
