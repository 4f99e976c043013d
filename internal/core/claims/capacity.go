package claims

import (
	"maps"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Config.MaxBroadcasts must not refuse a publisher that moves to another relay after a drain or a crash. It therefore
// counts no publication that has expired, and one fewer than a name has if it has several.

const (
	// maxRecordFactor times Config.MaxBroadcasts bounds the publications that have not ended, counted or not.
	maxRecordFactor = 4
	maxSiblings     = 1024
)

// IsFull reports whether a publication of a new name would be refused.
func (t *Table) IsFull() bool { return t.CountFreeCapacity() <= 0 }

// CountFreeCapacity returns how many more names the table takes.
func (t *Table) CountFreeCapacity() int {
	return min(t.config.MaxBroadcasts-t.countPublications()+t.statistics.TombstoneCount+t.statistics.UncountedCount, t.countFreeRecords())
}

func (t *Table) countFreeRecords() int {
	return min(maxRecordFactor*t.config.MaxBroadcasts, MaxPublications) - t.countPublications() + t.statistics.TombstoneCount
}

// NeedsCapacity reports whether a new publication of name would reduce CountFreeCapacity.
func (t *Table) NeedsCapacity(name []byte) bool { return !hasOneLivePublication(t.FindName(name)) }

// hasCapacity reports whether the table takes a sibling of first, which is nil for a new name.
func (t *Table) hasCapacity(first *Publication) bool {
	return !t.IsFull() || hasOneLivePublication(first) && t.countFreeRecords() > 0
}

func (p *Publication) isLive() bool { return p.flags&(flagEnded|flagExpired) == 0 }

func (p *Publication) isUncounted() bool {
	return !p.IsEnded() && p.flags&(flagExpired|flagExempt) != 0
}

func hasOneLivePublication(first *Publication) (isFound bool) {
	for p := range first.IterateSiblings() {
		if p.isLive() && isFound {
			return false
		}
		isFound = isFound || p.isLive()
	}
	return isFound
}

// setCountedFlag is setFlag for the flags on which Statistics.UncountedCount depends.
func (p *Publication) setCountedFlag(flag uint8, isSet bool) {
	statistics := &p.origin.table.statistics
	if p.isUncounted() {
		statistics.UncountedCount--
	}
	if p.setFlag(flag, isSet); p.isUncounted() {
		statistics.UncountedCount++
	}
}

// updateExemption gives flagExempt to the second live publication of a name, and to no other.
func updateExemption(first *Publication) {
	liveCount, hasPassedExempt := 0, false
	for p := range first.IterateSiblings() {
		if p.isLive() {
			liveCount++
		}
		wasExempt, isExempt := p.flags&flagExempt != 0, p.isLive() && liveCount == 2
		if isExempt != wasExempt {
			p.setCountedFlag(flagExempt, isExempt)
		}
		if hasPassedExempt = hasPassedExempt || wasExempt; hasPassedExempt && liveCount >= 2 {
			return
		}
	}
}

// reviewExpired maintains flagExpired. A publication that returns to a full table keeps it until there is room.
func (o *origin) reviewExpired() {
	t := o.table
	if o.isLocal() || len(o.expired) == 0 && t.clock.Now-o.lostAt > timing.CloseTimeout {
		return
	}
	changed := t.copySet(o.allocated)
	defer t.releaseSet(changed)
	changed.RemoveAll(o.announced)
	for _, r := range o.routes {
		if r.isConnected() {
			changed.RemoveAll(r.members)
		}
	}
	changed.ToggleAll(o.expired)
	changed.RemoveAll(o.ended)
	for slot := range changed.IterateMembers() {
		p, isExpired := o.getSlot(slot), !o.expired.Contains(slot)
		switch {
		case isExpired:
			o.expired.Add(slot)
		case t.IsFull():
			o.ScheduleReview(t.clock.Now + sweepInterval)
			continue
		default:
			o.expired.Remove(slot)
		}
		if p.setCountedFlag(flagExpired, isExpired); p.HasSiblings() {
			t.reportChange(p)
		}
	}
	if o.expired.IsEmpty() {
		o.expired = nil
	}
}

// recordDroppedClaim makes reviewDroppedClaims ask for a claim of name again.
func (o *origin) recordDroppedClaim(name []byte) {
	switch {
	case o.table.IsFull():
		o.hasDroppedClaims = true
	case o.namesAtLimit == nil:
		o.namesAtLimit = map[string]struct{}{string(name): {}}
	default:
		o.namesAtLimit[string(name)] = struct{}{}
	}
	o.ScheduleReview(o.table.clock.Now)
}

// reviewNamesAtLimit sets hasDroppedClaims once a name that had maxSiblings has lost half of them. Until then it does not need another standby.
func (o *origin) reviewNamesAtLimit() {
	if len(o.namesAtLimit) == 0 {
		return
	}
	if now := o.table.clock.Now; now >= o.limitReviewAt {
		o.limitReviewAt = now + timing.RetryInterval
		maps.DeleteFunc(o.namesAtLimit, func(name string, _ struct{}) bool {
			hasRoom := countSiblings(o.table.FindName([]byte(name)), flagEnded) <= maxSiblings/2
			o.hasDroppedClaims = o.hasDroppedClaims || hasRoom
			return hasRoom
		})
	}
	o.ScheduleReview(o.limitReviewAt)
}

// countSiblings returns the number of publications of a name that have none of excludedFlags.
func countSiblings(first *Publication, excludedFlags uint8) (count int) {
	for p := range first.IterateSiblings() {
		if p.flags&excludedFlags == 0 {
			count++
		}
	}
	return count
}
