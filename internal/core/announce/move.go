package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The publications of one run are one broadcast: its publisher has moved to another session, relay or process. So are twins.
// One of them replaces another without an end and without a gate, because the name is never absent.

func isSameRun(a, b *claims.Publication) bool {
	if a.ID < b.ID {
		a, b = b, a
	}
	return a.ID != b.ID && a.GetRun().Continues(b.GetRun())
}

// IsSameBroadcast reports whether one of two publications of a name can replace the other without an end.
func IsSameBroadcast(a, b *claims.Publication) bool { return a.ID == b.ID || isSameRun(a, b) }

// continueOrHide returns the publication that subscribers see in place of current without an event, or nil if the broadcast has ended.
func (a *Announcer) continueOrHide(current *claims.Publication) *claims.Publication {
	continued := a.revokeFallback(current)
	isLost := continued.IsEnded() || a.hasLeaseExpired(current) || current.IsReplacedAtBorders()
	var next *claims.Publication
	for p := range current.IterateSiblings() {
		if p != current && isNewer(p, next) && a.canContinue(p, continued, isLost) {
			next = p
		}
	}
	switch {
	case next != nil:
		current.SetAnnounced(false)
		next.SetAnnounced(true)
		next.SetTakingOver(false)
		next.RaiseGate(current.GetGate())
		a.markPassedStandbys(current, next)
		a.replaceInWatchers(current, next)
		a.reportMove(current, next)
		a.HandleRouteChange(next)
	case isLost:
		a.hidePublication(current, EndTimeout)
		a.queueEnd(current)
	default:
		return current
	}
	return next
}

// revokeFallback returns the ended publication that current has continued, if the origin of current has exited without hearing
// the publisher after that end. An exit shows only after a delay, and can discard the end of current. Otherwise it returns current.
func (a *Announcer) revokeFallback(current *claims.Publication) *claims.Publication {
	hasExited := current.HasOriginExited()
	if current.IsEnded() || !hasExited && !a.table.IsRelayDraining(current.GetOriginID()) {
		return current
	}
	for p := range current.IterateSiblings() {
		switch {
		case !p.IsEnded() || !p.WasAnnounced() || p.ID <= current.ID || !isSameRun(p, current) || current.GetHeardAt() > p.GetEndedAt():
		case hasExited:
			return p
		default:
			current.AwaitTime(a.clock.Now + timing.Tick)
		}
	}
	return current
}

func (a *Announcer) canContinue(p, current *claims.Publication, isLost bool) bool {
	switch {
	case !isSameRun(p, current) && (p.ID != current.ID || !isLost || current.IsEnded()):
		return false
	case !isLost: // A process that has just started can mint the lower ID.
		return (p.ID > current.ID || !current.IsRouted() || current.IsSilent()) && p.IsRouted() && p.IsFresh(p.GetHeardAt())
	case p.ID < current.ID && current.IsEnded(): // A session that the publisher has lost must not prolong a broadcast that it has ended.
		if p.IsSilent() || p.HasOriginExited() || p.IsSupersededBy(current) && (!p.IsReachable() || !p.IsFresh(p.GetHeardAt())) {
			return false
		}
	}
	return a.isLeased(p.GetHeardAt()) && !a.hasLeaseExpired(p)
}
