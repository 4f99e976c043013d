package node

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// readiness decides whether a relay has the table, from its peers' reports and their live sets.
type readiness struct {
	hasTable         bool
	isExpectingLinks bool
	transfer         *claims.TableTransfer // Nil until the peers have reported.
}

// HasTable reports whether the relay announces every name that its peers had when they reported their tables.
func (n *Node) HasTable() bool { return n.readiness.hasTable }

// SetExpectingLinks says whether the relay must wait for a link that it does not have yet.
func (n *Node) SetExpectingLinks(isExpecting bool) { n.readiness.isExpectingLinks = isExpecting }

// HandleIsolation makes a relay that has lost all its links wait for the table again.
func (n *Node) HandleIsolation() { n.readiness = readiness{isExpectingLinks: true} }

// resetReadinessAfterPause makes a relay that has resumed since previousTime wait for the table again. Its links look as they did before the pause.
func (n *Node) resetReadinessAfterPause(previousTime timing.Time) {
	if n.clock.ResumedAt > previousTime && n.clock.ResumedAt-n.clock.StalledAt >= timing.LongPause {
		n.readiness.hasTable, n.readiness.transfer = false, nil
	}
}

// updateReadiness runs in each round. It scans the missing names only at a tick.
func (n *Node) updateReadiness(isTick bool) {
	r := &n.readiness
	if r.hasTable {
		n.Table.SetSynchronizing(false, false)
		return
	}
	lacksReport := func(l *link.Link) bool { return !l.IsClosed() && !l.HasEverReported() }
	n.Table.SetSynchronizing(r.isExpectingLinks || len(n.links) > 0, r.isExpectingLinks || slices.ContainsFunc(n.links, lacksReport))
	report, hasAllSets := n.combineTableReports()
	switch {
	case !hasAllSets:
		r.transfer = nil
	case r.transfer == nil:
		r.transfer = n.Table.BeginTransfer()
	case isTick && r.transfer.CheckCompletion():
		r.hasTable, r.transfer, report = true, nil, control.TableComplete
	}
	for _, l := range n.links {
		l.SetTableReport(report)
	}
}

// combineTableReports returns this relay's report, and whether no peer has further live sets to bind.
// Relays that wait only for each other count up to control.TableAbsent, which ends their wait.
func (n *Node) combineTableReports() (report control.TableReport, hasAllSets bool) {
	nearest, hasWorkingLink, hasSilentPeer := control.TableAbsent, false, false
	for _, l := range n.links {
		switch {
		case l.IsClosed():
		case l.IsSuspended():
			hasSilentPeer = hasSilentPeer || !l.HasEverReported() // Otherwise a crash would keep its neighbors out of service.
		default:
			nearest, hasWorkingLink = min(nearest, l.GetTableReport()), true
		}
	}
	switch {
	case n.readiness.isExpectingLinks || !hasWorkingLink || nearest == control.TableUnreported:
		return control.TableAwaited, false
	case nearest == control.TableComplete:
		return control.TableAwaited, true
	case hasSilentPeer:
		return control.TableAwaited, false
	}
	return min(nearest+1, control.TableAbsent), nearest == control.TableAbsent
}
