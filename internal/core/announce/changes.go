package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/core/claims"
)

// Change is a start, an end or a move that subscribers see, with its cause.
type Change uint8

// Values of Change.
const (
	// StartPublish is the first start of a publication.
	StartPublish Change = iota
	// StartTakeover is the start of the publication that caused the preceding EndTakeover.
	StartTakeover
	// StartFailover is the start of a standby, after the end of a newer publication.
	StartFailover
	// StartRecovery is a further start of a publication that had ended without a departure.
	StartRecovery
	// Move replaces a publication by another of the same run. Subscribers see nothing.
	Move
	EndDeparture
	// EndTimeout is an expired lease.
	EndTimeout
	EndTakeover
	EndBlock
)

// IsEnd reports whether the name is absent after the change.
func (c Change) IsEnd() bool { return c >= EndDeparture }

// ChangeObserver learns what subscribers see. It must not call the Announcer or keep a Publication.
type ChangeObserver interface {
	// HandleChange is called for each end at its origin, for each end without a departure, and for each move.
	// After ReportAllChanges it is called for every change. replaced is nil except for a Move.
	HandleChange(change Change, p, replaced *claims.Publication)
}

// changeReports costs the starts and departures of other origins one test, unless reportsAllChanges is set.
type changeReports struct {
	observer          ChangeObserver
	reportsAllChanges bool
	lastStartID       uint64
}

// SetObserver must precede ReportAllChanges.
func (a *Announcer) SetObserver(observer ChangeObserver) { a.observer = observer }

// ReportAllChanges says whether the observer gets every change.
func (a *Announcer) ReportAllChanges(isEnabled bool) { a.reportsAllChanges = isEnabled }

// reportStart precedes announcePublication.
func (a *Announcer) reportStart(p *claims.Publication) {
	if a.lastStartID = p.ID; a.reportsAllChanges {
		a.observer.HandleChange(a.classifyStart(p), p, nil)
	}
}

// TakeLastStartID returns the ID of the latest start since the previous call, or 0.
func (a *Announcer) TakeLastStartID() (id uint64) {
	id, a.lastStartID = a.lastStartID, 0
	return id
}

func (a *Announcer) classifyStart(p *claims.Publication) Change {
	if a.takeovers.Contains(p.Index) {
		return StartTakeover
	}
	for sibling := range p.IterateSiblings() {
		if sibling.ID > p.ID && sibling.WasAnnounced() {
			return StartFailover
		}
	}
	if p.WasAnnounced() {
		return StartRecovery
	}
	return StartPublish
}

// reportEnd takes the change for a publisher that has not left.
func (a *Announcer) reportEnd(p *claims.Publication, change Change) {
	if !a.reportsAllChanges && p.IsEnded() && !p.IsLocal() || a.observer == nil {
		return
	}
	if a.table.Blocked.MatchesName(p.GetName()) {
		change = EndBlock
	} else if p.IsEnded() {
		change = EndDeparture
	}
	a.observer.HandleChange(change, p, nil)
}

func (a *Announcer) reportMove(replaced, p *claims.Publication) {
	if a.observer != nil {
		a.observer.HandleChange(Move, p, replaced)
	}
}

// SetBlocklist keeps the names in blocked from starting. ReviewName must follow for each name whose status has changed.
func (a *Announcer) SetBlocklist(blocked *blocklist.List) { a.table.Blocked = blocked }

// ReviewName ends a name that has been blocked, or starts one that no longer is.
func (a *Announcer) ReviewName(name []byte) {
	if first := a.table.FindName(name); first != nil {
		a.HandleChange(first)
	}
}

// hideIfBlocked reports whether the name of changed is blocked. current is its announced publication, or nil.
func (a *Announcer) hideIfBlocked(changed, current *claims.Publication) bool {
	if !a.table.Blocked.MatchesName(changed.GetName()) {
		return false
	}
	if current != nil {
		a.hidePublication(current, EndBlock)
		a.queueEnd(current)
	}
	for p := range changed.IterateSiblings() {
		if a.takeovers.Remove(p.Index); a.replaced.Remove(p.Index) { // It was still served.
			a.HandleRouteChange(p)
		}
	}
	return true
}
