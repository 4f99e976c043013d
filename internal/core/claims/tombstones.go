package claims

import "github.com/relaymesh/relaymesh/internal/core/timing"

// A tombstone is a publication that has ended. It stays for timing.Retention, unless churn would then exceed a limit.

// tombstoneOverheadBytes is the memory of a tombstone at its origin, without its name.
const tombstoneOverheadBytes = 256

// tombstoneMemory keeps the tombstones within Config.MaxTombstoneBytes, at the expense of the origins that have the most.
type tombstoneMemory struct {
	tombstoneBytes int
	// tombstoneCutoff is the time before which the ends of those origins need no tombstone.
	tombstoneCutoff timing.Time
}

// addToTombstones adds count, which is 1 or -1, to the statistics of a publication that has ended.
func (p *Publication) addToTombstones(count int) {
	o, byteCount := p.origin, count*(tombstoneOverheadBytes+len(p.GetName()))
	o.table.statistics.TombstoneCount += count
	o.table.tombstoneBytes += byteCount
	o.tombstoneBytes += byteCount
}

func (t *Table) hasExcessTombstones() bool {
	return t.statistics.TombstoneCount > t.config.MaxBroadcasts
}

// limitTombstoneBytes runs at each tick. While the tombstones exceed their limit, it halves the time for which they stay.
func (t *Table) limitTombstoneBytes() {
	now, maxBytes := t.clock.Now, t.config.MaxTombstoneBytes
	if maxBytes == 0 || t.tombstoneBytes <= maxBytes {
		return
	}
	t.tombstoneCutoff = (max(t.tombstoneCutoff, now-timing.Retention) + now) / 2
	t.forEachOrigin(func(o *origin) {
		if o.exceedsTombstoneShare() {
			o.endsDueAt = min(o.endsDueAt, now) // A tombstone stays until the peers have been sent its end.
			o.scheduleSweep(now)
		}
	})
}

func (o *origin) exceedsTombstoneShare() bool {
	return o.tombstoneBytes > o.table.config.MaxTombstoneBytes/(2*len(o.table.origins))
}

// isExcessTombstone reports whether a limit lets p be freed before timing.Retention. Subscribers still need the end of their frames.
func (p *Publication) isExcessTombstone() bool {
	t := p.origin.table
	return p.IsEnded() && (t.hasExcessTombstones() || p.GetEndedAt() < t.tombstoneCutoff && !p.IsSubscribed() && p.origin.exceedsTombstoneShare())
}

// GetFreedGate returns the latest gate that the table has forgotten.
func (t *Table) GetFreedGate() timing.Time { return t.freedGate }
