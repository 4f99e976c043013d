package routing

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/mutation"
)

// gateUnit is the resolution of record.gateExcess, whose range must exceed the lease.
const gateUnit = TickInterval / 10

// IsShown reports whether subscribers see the record as started.
func (t *Table) IsShown(index Index) bool { return t.getRecord(index).flags&flagShown != 0 }

// GetHops returns the relays of the selected route, origin first and without this
// relay. The result is empty at the origin and during the grace period.
func (t *Table) GetHops(index Index) []uint64 {
	if c := t.chains[t.getRecord(index).chain]; c != nil {
		return c.hops
	}
	return nil
}

// raiseGate makes a hidden record wait for a later proof, although the record itself has not ended again.
func (r *record) raiseGate(gate Time) {
	if gate > r.mark {
		r.gateExcess = uint8(min(Time(r.gateExcess)+(gate-r.mark)/gateUnit, math.MaxUint8))
		r.mark = gate
	}
}

// hasPassedGate reports whether the publisher of a hidden, routed record was heard at gate or
// later. A subscriber may also have seen an end when this relay's previous process exited.
func (t *Table) hasPassedGate(r *record, gate Time) bool {
	if mutation.IsActive(mutation.RestartProof) {
		return true
	}
	if r.flags&flagWasShown != 0 && gate > t.stalledAt-TickInterval {
		gate = max(gate, t.resumedAt) // An end from just before a stall reaches subscribers after it.
	}
	if !mutation.IsActive(mutation.StartupProof) {
		gate = max(gate, t.startedAt-publisherTimeout)
	}
	return t.chains[r.chain].heardAt >= gate
}

// isOnlyLate reports whether a record would still be shown had it never been hidden, and cannot be a reappearance of itself.
func (t *Table) isOnlyLate(r *record) bool {
	return r.chain != 0 && t.isLeased(t.chains[r.chain].heardAt) && t.hasPassedGate(r, r.mark-Time(r.gateExcess)*gateUnit)
}

// updateDisplay decides which publication of a name subscribers see: the newest
// that is routed and proven. All other rules only change routes.
func (t *Table) updateDisplay(index Index) {
	shown := t.findShown(index)
	if shown != 0 && !t.canRemainShown(shown) {
		t.hideRecord(shown)
		shown = 0
	}
	newest, proven := t.findCandidates(index, shown)
	switch {
	case proven == 0:
		return
	case proven == newest || mutation.IsActive(mutation.TakeoverDelay):
	case t.now-t.getRecord(newest).mark < standbyTimeout, shown != 0 && t.isOnlyLate(t.getRecord(newest)):
		t.reviewAtNextTick(proven)
		return
	case t.isOnlyLate(t.getRecord(newest)):
		// The older one has proven that the name has a publisher. Showing it instead would cost a second restart.
		proven = newest
	}
	if shown != 0 {
		if !t.canTakeOver(proven) {
			t.reviewAtNextTick(proven)
			return
		}
		isLost := t.getRecord(shown).chain == 0
		if t.hideRecord(shown); isLost { // Its publisher may have left, so the gate applies as after any end.
			t.updateDisplay(index)
			return
		}
	}
	t.showRecord(proven)
}

func (t *Table) findShown(first Index) Index {
	for index, r := range t.iterateSiblings(first) {
		if r.flags&flagShown != 0 {
			return index
		}
	}
	return 0
}

func (t *Table) canRemainShown(index Index) bool {
	r := t.getRecord(index)
	switch {
	case r.flags&flagEnded != 0:
		return false
	case r.chain != 0:
		return t.watchLease(max(r.mark, t.chains[r.chain].heardAt))
	}
	t.reviewAtNextTick(index)
	return t.watchLease(r.mark) && t.now-r.lostAt < graceDuration && !mutation.IsActive(mutation.Grace)
}

// findCandidates returns the newest routed publication above shown, and the newest
// of those that has passed its gate. The others wait for their proofs.
func (t *Table) findCandidates(first, shown Index) (newest, proven Index) {
	for index, r := range t.iterateSiblings(first) {
		if !t.isNewer(r, shown) {
			continue
		}
		if (r.chain != 0 || t.isLostInStall(r)) && t.isNewer(r, newest) {
			newest = index
		}
		if r.chain == 0 {
			continue
		}
		if shown != 0 && r.flags&flagTakingOver == 0 && !mutation.IsActive(mutation.TakeoverDelay) {
			// The claim of a publisher that has already left may still be in flight.
			r.flags |= flagTakingOver
			r.raiseGate(t.now)
		}
		c := t.chains[r.chain]
		switch {
		case t.isFresh(c.heardAt) && t.hasPassedGate(r, r.mark):
			if t.isNewer(r, proven) {
				proven = index
			}
		case c == t.localChain:
			t.reviewAtNextTick(index)
		default:
			c.addWaiter(index, c.peer.getCell(index))
			t.requestProof(c, max(r.mark, t.lastTickAt))
			if r.isBlockedByDrain(c) && !t.IsShortOfCPU() {
				t.requestBackups(t.getTree(c))
			}
		}
	}
	return newest, proven
}

// ConfirmPublisher reports whether the record's publisher was heard at gateAt or later, and probes its route if not.
func (t *Table) ConfirmPublisher(index Index, gateAt Time) bool {
	r := t.getRecord(index)
	if r.flags&flagShown != 0 && r.mark >= gateAt {
		return true
	}
	c := t.chains[r.chain]
	if c != nil && c.heardAt < gateAt {
		t.requestProof(c, max(gateAt, t.lastTickAt))
	}
	return c != nil && c.heardAt >= gateAt
}

// ConfirmName is ConfirmPublisher for any publication of the record's name.
func (t *Table) ConfirmName(first Index, gateAt Time) bool {
	for index := range t.iterateSiblings(first) {
		if t.ConfirmPublisher(index, gateAt) {
			return true
		}
	}
	return false
}

// isLostInStall reports whether a publication lost its route when this relay resumed, and will probably return.
func (t *Table) isLostInStall(r *record) bool {
	return r.flags&flagEnded == 0 && t.now-t.resumedAt < standbyTimeout && r.lostAt >= t.resumedAt
}

func (t *Table) isNewer(r *record, other Index) bool {
	return other == 0 || r.publication > t.getRecord(other).publication
}

// isJustStarted reports whether subscribers are learning of a new publisher rather
// than of an old one that has become reachable. A wrong clock only costs time.
func (t *Table) isJustStarted(r *record) bool {
	return r.flags&flagWasShown == 0 && r.publication >= t.getClockID(t.now-newPublicationAge)
}

// canTakeOver reports whether a proven publication may displace the shown one now.
func (t *Table) canTakeOver(index Index) bool {
	r := t.getRecord(index)
	return t.isJustStarted(r) || t.now-r.mark >= takeoverDelay || mutation.IsActive(mutation.TakeoverDelay)
}

func (t *Table) showRecord(index Index) {
	r := t.getRecord(index)
	r.flags = r.flags&^flagTakingOver | flagShown | flagWasShown
	r.mark = t.chains[r.chain].heardAt
	t.statistics.ShownCount++
	t.statistics.StartCount++
	t.config.Listener.HandleStart(index)
}

// hideRecord reports an end. From now on the name starts again only with evidence that a
// publisher was alive after this moment, which is why nothing reappears. The one
// exception is a newer publication that has just started.
func (t *Table) hideRecord(hidden Index) {
	hiddenRecord := t.getRecord(hidden)
	hiddenRecord.flags &^= flagShown
	hiddenRecord.mark, hiddenRecord.gateExcess = t.now, 0
	for _, r := range t.iterateSiblings(hidden) {
		if r.publication <= hiddenRecord.publication || !t.isJustStarted(r) {
			r.raiseGate(t.now)
			r.flags &^= flagTakingOver
		}
	}
	hasPublisherLeft := hiddenRecord.flags&flagEnded != 0
	t.statistics.ShownCount--
	if hasPublisherLeft {
		t.statistics.CleanEndCount++
	} else {
		t.statistics.FaultEndCount++
		t.logEvent(hidden, EventHide)
	}
	t.config.Listener.HandleEnd(hidden, hasPublisherLeft)
}

// inheritGate gives a new record the gate that hideRecord would have given it.
func (t *Table) inheritGate(index Index) {
	r := t.getRecord(index)
	for _, sibling := range t.iterateSiblings(index) {
		wasHidden := sibling.flags&(flagWasShown|flagShown) == flagWasShown
		if wasHidden && (r.publication < sibling.publication || !t.isJustStarted(r)) {
			r.raiseGate(sibling.mark)
		}
	}
}

func (t *Table) reviewAtNextTick(index Index) {
	if r := t.getRecord(index); r.flags&flagTimed == 0 {
		r.flags |= flagTimed
		t.timedRecords = append(t.timedRecords, index)
	}
}

func (t *Table) reviewTimedRecords() {
	indexes := t.timedRecords
	t.timedRecords = nil
	for _, index := range indexes {
		if r := t.getRecord(index); r.flags&flagTimed != 0 {
			r.flags &^= flagTimed
			t.updateDisplay(index)
		}
	}
}
