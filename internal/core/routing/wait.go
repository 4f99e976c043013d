package routing

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A publication that cannot start yet says what it waits for, and gets Listener.HandleChange only once that has happened.
// That call is bulk work, since it can only lead to a start. journal/overload.md has the measurements.

// pollSpacing is the time per poll of all publications together, so that the cost of polls does not grow with their number.
const pollSpacing = time.Millisecond

// waitCondition holds as soon as one of its parts does.
type waitCondition struct {
	// gate asks for fresh evidence from that time or later, or for the loss of the route.
	gate timing.Time
	// pollAt is noticed at the next tick or stamp, and deadline between ticks too.
	pollAt, deadline timing.Time
	// claimedID, unless 0, asks for the arrival of the claims of all higher IDs.
	claimedID uint64
}

// waits are the waiting publications of one origin.
type waits struct {
	waiting    bitset.Set
	conditions map[uint32]waitCondition // By slot, for the members of waiting whose condition has not held yet.
	woken      bitset.Set               // The other members.
}

// waitSchedule is what the waits of all origins share.
type waitSchedule struct {
	nextPollAt timing.Time
	// maxArrivingID is the result of findMaxArrivingID until arrivalsExpireAt.
	maxArrivingID    uint64
	arrivalsExpireAt timing.Time
}

// AwaitTick asks for Listener.HandleChange by the next tick, or later if many publications have asked.
func (p *Publication) AwaitTick() { p.AwaitTime(timing.Infinity) }

// AwaitTime is AwaitTick, with a call at deadline at the latest.
func (p *Publication) AwaitTime(deadline timing.Time) {
	t, condition := p.origin.table, p.getWaitCondition()
	if pollAt := max(t.nextPollAt, t.clock.Now-timing.Tick); pollAt < deadline && condition.pollAt == timing.Infinity {
		condition.pollAt, t.nextPollAt = pollAt, pollAt+pollSpacing
	}
	if condition.deadline = min(condition.deadline, deadline); deadline != timing.Infinity {
		t.setTimeout(deadline)
	}
	p.setWaitCondition(condition)
}

// AwaitEvidence asks for evidence that is fresh and from gate or later, and for Listener.HandleChange once that has arrived.
func (p *Publication) AwaitEvidence(gate timing.Time) {
	condition := p.getWaitCondition()
	condition.gate = gate
	p.setWaitCondition(condition)
	p.RequestEvidence(gate)
}

// AwaitNewerClaims is AwaitTick, with a call as soon as LacksNewerClaims is false.
func (p *Publication) AwaitNewerClaims() {
	p.AwaitTick()
	condition := p.getWaitCondition()
	condition.claimedID = p.ID
	p.setWaitCondition(condition)
}

// LacksNewerClaims reports whether a table that is still arriving has a higher ID than p.
func (p *Publication) LacksNewerClaims() bool { return p.origin.table.getMaxArrivingID() > p.ID }

func (p *Publication) getWaitCondition() waitCondition {
	if condition, exists := p.origin.conditions[p.slot]; exists {
		return condition
	}
	return waitCondition{gate: timing.Infinity, pollAt: timing.Infinity, deadline: timing.Infinity}
}

func (p *Publication) setWaitCondition(condition waitCondition) {
	o := p.origin
	if o.conditions == nil {
		o.conditions = map[uint32]waitCondition{}
	}
	o.conditions[p.slot] = condition
	o.waiting.Add(p.slot)
	o.woken.Remove(p.slot)
	o.ScheduleReview(o.table.clock.Now)
	for _, l := range o.listings {
		l.set.IsObserved = true
	}
}

// cancelWait reports whether the publication in slot was waiting.
func (w *waits) cancelWait(slot uint32) bool {
	if !w.waiting.Remove(slot) {
		return false
	}
	w.woken.Remove(slot)
	delete(w.conditions, slot)
	return true
}

// reviewWaits reports the publications whose conditions have held, as far as the budget of the round allows.
func (o *origin) reviewWaits() {
	t := o.table
	if o.hasNewEvidence {
		o.hasNewEvidence = false
		for slot, condition := range o.conditions {
			if o.isConditionMet(slot, condition) {
				o.woken.Add(slot)
				delete(o.conditions, slot)
			}
		}
	}
	for slot := range o.woken.IterateMembers() {
		if t.visitBudget <= 0 {
			o.queueReview()
			break
		}
		t.recordVisits(1)
		t.statistics.WakeCount++
		o.cancelWait(slot)
		t.reportChange(o.getSlot(slot))
	}
	if o.waiting.IsEmpty() {
		o.waits = waits{}
	} else {
		o.ScheduleReview(t.clock.Now)
	}
}

// isConditionMet also sets the timeout for a deadline that precedes the next tick.
func (o *origin) isConditionMet(slot uint32, condition waitCondition) bool {
	t, now := o.table, o.table.clock.Now
	if now >= min(condition.pollAt, condition.deadline) || condition.claimedID != 0 && condition.claimedID >= t.getMaxArrivingID() {
		return true
	}
	if condition.deadline < now+timing.Tick {
		t.setTimeout(condition.deadline)
	}
	if condition.gate == timing.Infinity {
		return false
	}
	for heardAt, covered := range o.iterateEvidence(chain.MaxHops) {
		if heardAt >= condition.gate && o.isFresh(heardAt) && covered.Contains(slot) {
			return true
		}
	}
	return !o.routed.Contains(slot)
}

func (t *Table) getMaxArrivingID() uint64 {
	if t.clock.Now >= t.arrivalsExpireAt {
		t.maxArrivingID, t.arrivalsExpireAt = t.findMaxArrivingID(), t.clock.Now+timing.Tick
	}
	return t.maxArrivingID
}
