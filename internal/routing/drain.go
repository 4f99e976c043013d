package routing

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// A draining relay keeps its claims at first. It leaves all trees and flags its own, and
// each relay moves the routes that pass through it to the claim of its new parent. No
// route is lost, so nothing has to be withdrawn, probed at its origin, or flooded.

// handoverTimeout is how long a draining relay waits for its peers to move.
const handoverTimeout = 2250 * time.Millisecond

// signalDelay is the time in which a relay that resumes from a stall handles a pending signal.
const signalDelay = 10 * time.Millisecond

type drainState struct {
	isDraining     bool
	hasWithdrawn   bool
	drainStartedAt Time

	drainingIDs           []uint64 // The origins of the flagged trees.
	hasDrainingIDsChanged bool
}

// Drain ends the local publications and asks the peers to move their routes, and then withdraws
// all claims for good. Routes are kept, so that frames flow until the peers have moved.
func (t *Table) Drain() {
	t.isDraining, t.drainStartedAt = true, t.now
	for _, publisher := range t.publishers {
		publisher.endAll()
	}
	if mutation.IsActive(mutation.Handover) {
		t.withdrawAll()
	} else {
		t.setDraining(t.trees[t.config.RelayID], true)
	}
	t.reviewTrees()
	t.updateExportsForDrain()
}

// SetIgnoresDrains records whether the peer is of a build that does not know the drain flag.
func (p *Peer) SetIgnoresDrains(ignoresDrains bool) { p.ignoresDrains = ignoresDrains }

// needsWithdrawal reports whether a drain on the chain can proceed only by a withdrawal. A peer that
// ignores drains neither leaves a draining relay, nor offers a claim to a new child, until it gets one.
func (p *Peer) needsWithdrawal(c *chain) bool {
	return p.ignoresDrains && (c.isDraining || p.table.isDraining)
}

// updateExportsForDrain runs after drainingIDs has changed.
func (t *Table) updateExportsForDrain() {
	for _, p := range t.peers {
		if p != nil && p.ignoresDrains {
			for index, r := range t.iterateRouted() {
				p.updateExport(index, r, p.getCell(index), true)
			}
		}
	}
}

// IsDraining reports whether Drain has been called.
func (t *Table) IsDraining() bool { return t.isDraining }

// HasWithdrawn reports whether a drain has withdrawn all claims.
func (t *Table) HasWithdrawn() bool { return t.hasWithdrawn }

// advanceDrain runs at each tick.
func (t *Table) advanceDrain() {
	if t.isDraining && !t.hasWithdrawn && (t.now-t.drainStartedAt >= handoverTimeout || !slices.ContainsFunc(t.chains, (*chain).isFollowed)) {
		t.withdrawAll()
	}
}

// isFollowed reports whether a peer may be using an exported route on the chain. It accepts nil.
func (c *chain) isFollowed() bool {
	return c != nil && c.selectedCount > 0 && slices.ContainsFunc(c.followers, func(f follower) bool {
		return f.isSubscribed && !f.peer.isSuspended
	})
}

func (t *Table) withdrawAll() {
	t.hasWithdrawn = true
	for index := range t.iterateRouted() {
		t.updateExports(index, true)
	}
}

// getVouchedTime returns the heard time of the proofs that this relay sends for a chain. A
// draining relay renews no lease, so what is reachable only through it ends within one.
func (t *Table) getVouchedTime(c *chain) Time {
	if t.isDraining {
		return Never
	}
	return c.heardAt
}

// isBlockedByDrain reports whether a hidden record's gate needs a proof that its selected chain will never deliver.
func (r *record) isBlockedByDrain(selected *chain) bool {
	return selected.isDraining && r.flags&flagShown == 0 && selected.heardAt < r.mark
}

// mayHavePendingDrain reports whether the relay has just resumed, and could renew leases from buffered input
// before it handles the signal to drain. One that stalls repeatedly has no other time to renew them.
func (t *Table) mayHavePendingDrain() bool {
	return t.now-t.resumedAt < signalDelay && !t.IsShortOfCPU()
}

func (t *Table) setDraining(flagged *tree, isDraining bool) {
	if flagged.isDraining == isDraining {
		return
	}
	flagged.isDraining, t.hasDrainingIDsChanged, t.isReviewDue = isDraining, true, true
	if isDraining {
		t.drainingIDs = append(t.drainingIDs, flagged.originID)
	} else {
		t.drainingIDs = slices.DeleteFunc(t.drainingIDs, func(id uint64) bool { return id == flagged.originID })
	}
	if t.queueDistances(flagged, true); len(t.drainingIDs) == 0 {
		t.endPeerHolds()
	}
}

// endPeerHolds makes each peer that has still named no parent a child again.
func (t *Table) endPeerHolds() {
	for _, held := range t.listTrees() {
		for column := range held.reports {
			if r := &held.reports[column]; r.isInHold {
				r.isInHold = false
				t.peers[column].requestExportReview(held)
			}
		}
	}
}

func (t *Table) hasDrainingRelay(hops []uint64) bool {
	return slices.ContainsFunc(t.drainingIDs, func(id uint64) bool { return slices.Contains(hops, id) })
}

// reviewDraining updates a chain after drainingIDs has changed.
func (t *Table) reviewDraining(c *chain) {
	wasDraining, originTree := c.isDraining, t.getTree(c)
	c.isDraining = t.hasDrainingRelay(c.hops)
	switch {
	case originTree == nil: // A better claim of the same origin may have stopped draining.
		c.needsSelection = true
	case c.isDraining == wasDraining:
	case c.isDraining:
		c.needsSelection = true
	default:
		t.requestFullReview(originTree)
	}
}
