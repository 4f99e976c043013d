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
	return min(t.config.MaxBroadcasts-t.records.CountValues()+t.statistics.TombstoneCount+t.statistics.UncountedCount, t.countFreeRecords())
}

func (t *Table) countFreeRecords() int {
	return min(maxRecordFactor*t.config.MaxBroadcasts, MaxPublications) - t.records.CountValues() + t.statistics.TombstoneCount
}

// NeedsCapacity reports whether a new publication of name would reduce CountFreeCapacity.
func (t *Table) NeedsCapacity(name []byte) bool { return !hasOneLivePublication(t.FindName(name)) }

// hasCapacity reports whether the table takes a sibling of first, which is nil for a new name.
func (t *Table) hasCapacity(first *Publication) bool {
	return !t.IsFull() || hasOneLivePublication(first) && t.countFreeRecords() > 0
}

func (p *Publication) isLive() bool { return !p.hasFlag(flagEnded | flagExpired) }

func hasOneLivePublication(first *Publication) (isFound bool) {
	for p := range first.IterateSiblings() {
		if p.isLive() && isFound {
			return false
		}
		isFound = isFound || p.isLive()
	}
	return isFound
}

// addToUncounted adds count to Statistics.UncountedCount if that includes p.
func (p *Publication) addToUncounted(count int) {
	if !p.IsEnded() && (p.hasFlag(flagExpired) || p.getDetail().isExempt) {
		p.origin.table.statistics.UncountedCount += count
	}
}

// updateExemption sets detail.isExempt for the second live publication of a name, and for no other.
func updateExemption(first *Publication) {
	liveCount, hasPassedExempt := 0, false
	for p := range first.IterateSiblings() {
		if p.isLive() {
			liveCount++
		}
		wasExempt, isExempt := p.getDetail().isExempt, p.isLive() && liveCount == 2
		if isExempt != wasExempt {
			p.addToUncounted(-1)
			p.editDetail().isExempt = isExempt
			p.addToUncounted(1)
		}
		if hasPassedExempt = hasPassedExempt || wasExempt; hasPassedExempt && liveCount >= 2 {
			return
		}
	}
}

// reviewExpired maintains flagExpired. A publication that returns to a full table keeps it until there is room.
func (o *origin) reviewExpired() {
	t := o.table
	if o.isLocal() {
		return
	}
	for _, r := range o.routes {
		isConnected := r.isConnected()
		if isConnected && !r.hasExpiredEntries {
			continue
		}
		r.hasExpiredEntries = false
		for _, e := range r.iterateEntries() {
			switch isExpired := !isConnected && e.Flags&flagAnnounced == 0; {
			case isExpired == (e.Flags&flagExpired != 0):
			case !isExpired && t.IsFull():
				o.ScheduleReview(t.clock.Now + sweepInterval)
			default:
				p := t.getByHandle(e.Handle)
				p.addToUncounted(-1)
				e.Flags ^= flagExpired
				if p.addToUncounted(1); p.HasSiblings() {
					t.reportChange(p)
				}
			}
			r.hasExpiredEntries = r.hasExpiredEntries || e.Flags&flagExpired != 0
		}
	}
}

// recordDroppedClaim makes reviewDroppedClaims ask for a claim of name again.
func (o *origin) recordDroppedClaim(name []byte) {
	if o.table.IsFull() {
		o.hasDroppedClaims = true
	} else {
		addKey(&o.namesAtLimit, string(name))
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
		if !p.hasFlag(excludedFlags) {
			count++
		}
	}
	return count
}
