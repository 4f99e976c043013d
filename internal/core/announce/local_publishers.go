package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// reportToPublishers tells the sessions at this relay what subscribers now see of the name of first.
func (a *Announcer) reportToPublishers(first *claims.Publication, wasAnnounced bool) {
	var oldest *claims.Publication
	for p := range first.IterateSiblings() {
		if p.IsLocal() && !p.IsEnded() && (oldest == nil || p.ID < oldest.ID) {
			oldest = p
		}
	}
	if oldest == nil {
		return
	}
	// What contends with a newer local publication also contends with the oldest, unless those two contend with each other.
	publishers, current, contentionEnd := a.table.Publishers, findAnnounced(first), findContentionEnd(oldest)
	isTakeoverPending := current == nil && a.isTakeoverPending(first)
	isAbsenceNew := wasAnnounced || isTakeoverPending && a.hasJustEnded(first)
	for p := range first.IterateSiblings() {
		if !p.IsLocal() || p.IsEnded() {
			continue
		}
		switch publishers.HandleContention(p.ID, contentionEnd); {
		case current != nil:
			publishers.HandleRole(p.ID, p.ID < current.ID)
		case !isAbsenceNew:
		case isTakeoverPending: // Other relays can announce either publication meanwhile, so both keep their leases.
			publishers.HandleRemoteAbsence(p.ID)
		default:
			publishers.HandleAbsence(p.ID)
		}
	}
	if current != nil && current.IsLocal() && a.mayBeAbsentElsewhere(current) {
		publishers.HandleRemoteAbsence(current.ID)
	}
}

// findContentionEnd returns until when another publisher of the name can cause a gate for p at some relay.
func findContentionEnd(p *claims.Publication) timing.Time {
	until := timing.Never
	for other := range p.IterateSiblings() {
		switch {
		case other == p || isSameRun(p, other):
		case other.IsEnded():
			until = max(until, other.GetEndedAt()+timing.Lease)
		default:
			return timing.Infinity
		}
	}
	return until
}

func (a *Announcer) isTakeoverPending(first *claims.Publication) bool {
	for p := range first.IterateSiblings() {
		if a.takeovers.Contains(p.Index) {
			return true
		}
	}
	return false
}

// hasJustEnded reports whether any publication of the name has.
func (a *Announcer) hasJustEnded(first *claims.Publication) bool {
	for p := range first.IterateSiblings() {
		if p.IsEnded() && p.GetEndedAt() == a.clock.Now {
			return true
		}
	}
	return false
}

// mayBeAbsentElsewhere reports whether a publication has just ended that other relays can have announced in place of current:
// a newer one that has not taken over here, or an older one from which current has only just done so.
func (a *Announcer) mayBeAbsentElsewhere(current *claims.Publication) bool {
	now := a.clock.Now
	isTakeoverComplete := current.GetGate() != timing.Never && now-current.GetGate() >= timing.FreshAge
	for p := range current.IterateSiblings() {
		if p.IsEnded() && p.GetEndedAt() == now && (p.ID > current.ID || !isTakeoverComplete) {
			return true
		}
	}
	return false
}
