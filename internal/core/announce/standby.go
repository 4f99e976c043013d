package announce

import (
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A standby that could start first waits for a newer one, whose later takeover would cost a second restart.

// isExpectedToStart reports whether older publications wait for p. A route that has outlasted its path does not count once p has ended here.
// A reroute does not undo a takeover that has ended the name.
func (a *Announcer) isExpectedToStart(p *claims.Publication, heardAt timing.Time) bool {
	isLost := p.WasAnnounced() && heardAt < p.GetOwnGate() && !p.IsReachable()
	hasVanished := p.IsSilent() && !p.IsLocal() && !p.IsRouted() && p.GetOriginStamp() > a.clock.ResumedAt // No stall of this relay explains that.
	return p.IsRouted() && !isLost || a.takeovers.Contains(p.Index) && !p.IsSilent() || a.clock.Now < a.getRecoveryDeadline(heardAt) && !hasVanished
}

// getStandbyDeadline returns the time until which an older publication waits for newest.
func (a *Announcer) getStandbyDeadline(newest *claims.Publication) timing.Time {
	return max(newest.GetGate()+timing.StandbyTimeout, a.getRecoveryDeadline(newest.GetHeardAt()))
}

// getRecoveryDeadline returns the time until which the last stall of this relay explains why a publication that was heard at heardAt
// lacks a route or evidence. It explains nothing if the evidence was old before it, so repeated stalls do not add up.
func (a *Announcer) getRecoveryDeadline(heardAt timing.Time) timing.Time {
	if a.clock.StalledAt-heardAt >= timing.FreshAge {
		return timing.Never
	}
	if duration := a.clock.ResumedAt - a.clock.StalledAt; duration < timing.AcknowledgementTimeout-timing.Tick { // No link was suspended.
		return a.clock.ResumedAt + timing.Tick
	}
	return a.clock.ResumedAt + timing.StandbyTimeout
}

// isOnlyLate reports whether p would still be announced had it never been hidden, and cannot be a reappearance of itself.
// One that takes over needs no confirmation by then if its origin has marked it as unconfirmed: if the older one started instead, it would take over
// again, for as long as its confirmations are that slow. A silent one without that mark has a prompt client, which has probably ended it.
// It needs no route either once it has passed its gate, since that evidence has come over a path whose claim is only late.
// That relies on the origin to report an end that waits in the client, so one whose stamps have stopped gets no such credit.
func (a *Announcer) isOnlyLate(p *claims.Publication) bool {
	heardAt := p.GetHeardAt()
	isConfirmed := !p.IsSilent()
	if p.IsUnconfirmed() {
		isConfirmed = a.takeovers.Contains(p.Index)
	}
	hasPath := p.IsRouted() || a.takeovers.Contains(p.Index) && hasPassedGate(p, heardAt, a.adjustGate(p.GetEvidenceGate()))
	return hasPath && isConfirmed && !p.IsOriginStalled() && a.isLeased(heardAt) && heardAt >= a.adjustGate(p.GetOwnGate())
}
