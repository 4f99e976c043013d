package claims

import (
	"maps"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Config.MaxBroadcasts must not refuse a publisher that moves to another relay after a drain or a crash. It therefore
// counts no publication that has expired. It also exempts those that a publisher of a name adds by its moves, and the second of the name's others.

const (
	// maxRecordFactor times Config.MaxBroadcasts bounds the publications that have not ended, counted or not.
	maxRecordFactor = 4
	maxSiblings     = 1024
	// maxExemptMoves fit into a lease, for which a drained origin's publications stay live. With more, one credential could exhaust maxRecordFactor.
	maxExemptMoves = 2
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

// NeedsCapacity reports whether a new publication of name and run would reduce CountFreeCapacity.
func (t *Table) NeedsCapacity(name []byte, run publisher.Run) bool {
	return !isExemptSibling(t.FindName(name), run)
}

// CountPreviousPublications returns how many publications of this relay's earlier processes the other relays still count. This one lacks their claims,
// and may lack their stamps, which no tree passes to it. Their lease does not outlast its first one.
func (t *Table) CountPreviousPublications() (count int) {
	for _, set := range t.localRoute.origin.sets {
		if !set.IsLocal() && (set.IsLeased() || t.clock.IsInFirstLease()) {
			count += set.CountStamped()
		}
	}
	return count
}

// IsPreviousCountDue reports whether a peer has yet to send a live set for CountPreviousPublications, which can follow the table.
func (t *Table) IsPreviousCountDue() bool {
	return t.clock.IsInFirstLease() &&
		slices.ContainsFunc(t.localRoute.origin.sets, func(set *lease.Set) bool { return set.GetVersion() < set.GetLatestVersion() })
}

// hasCapacity reports whether the table takes a sibling of first, which is nil for a new name.
func (t *Table) hasCapacity(first *Publication, run publisher.Run) bool {
	return !t.IsFull() || t.countFreeRecords() > 0 && isExemptSibling(first, run)
}

func (p *Publication) isLive() bool { return !p.hasFlag(flagEnded | flagExpired) }

// exemptionCounter takes the live publications of one name, in any order.
type exemptionCounter struct {
	countsByPublisher map[publisher.Run]int
	unpairedCount     int
}

// addPublication reports whether the publication is exempt.
func (c *exemptionCounter) addPublication(run publisher.Run) bool {
	if run != 0 {
		run = run.GetPublisher()
		moveCount := c.countsByPublisher[run]
		if c.countsByPublisher[run]++; 0 < moveCount && moveCount <= maxExemptMoves {
			return true
		}
	}
	c.unpairedCount++
	return c.unpairedCount == 2
}

// isExemptSibling reports whether a further publication of run, with the name of first, would be exempt. It accepts nil.
func isExemptSibling(first *Publication, run publisher.Run) bool {
	if first == nil {
		return false
	}
	counter := exemptionCounter{countsByPublisher: map[publisher.Run]int{}}
	for p := range first.IterateSiblings() {
		if p.isLive() {
			counter.addPublication(p.GetRun())
		}
	}
	return counter.addPublication(run)
}

// addToUncounted adds count to Statistics.UncountedCount if that includes p.
func (p *Publication) addToUncounted(count int) {
	if !p.IsEnded() && (p.hasFlag(flagExpired) || p.getDetail().isExempt) {
		p.origin.table.statistics.UncountedCount += count
	}
}

// updateExemption maintains detail.isExempt for the publications of a name.
func updateExemption(first *Publication) {
	counter := exemptionCounter{countsByPublisher: map[publisher.Run]int{}}
	for p := range first.IterateSiblings() {
		if isExempt := p.isLive() && counter.addPublication(p.GetRun()); isExempt != p.getDetail().isExempt {
			p.addToUncounted(-1)
			p.editDetail().isExempt = isExempt
			p.addToUncounted(1)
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
