package relay

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// stormChangeInterval is the mean time between two starts or ends below which a batch holds enough of them to repay its delay.
	stormChangeInterval = 2 * time.Millisecond
	// A storm begins once the changes are minStormLead ahead of that rate, and ends at most maxStormLead after they fall below it.
	minStormLead = 16 * stormChangeInterval
	maxStormLead = timing.Tick
	// claimBytes is the announce input that counts as one change. A reroute has claims but no starts.
	claimBytes = 128
)

// stormDetector is a leaky bucket of the announcement work. Media, sessions and heartbeats add nothing to it.
type stormDetector struct {
	workCount uint64
	emptyAt   timing.Time
}

// recordWork takes the total number of changes so far, and returns for how long the storm lasts without further ones.
func (d *stormDetector) recordWork(now timing.Time, workCount uint64) (duration time.Duration) {
	d.emptyAt = min(max(d.emptyAt, now)+time.Duration(workCount-d.workCount)*stormChangeInterval, now+maxStormLead)
	d.workCount = workCount
	return max(d.emptyAt-now-minStormLead, 0)
}

// batchRoundsLocked follows a round. It lets the peers' loop batch its wake-ups during a storm,
// and returns the time of the next round: dueAt, or the batch that follows it. A tick is never postponed.
func (r *Relay) batchRoundsLocked(now, dueAt timing.Time) timing.Time {
	statistics := r.node.Announcer.GetStatistics()
	workCount := statistics.StartCount + statistics.CountEnds() + r.node.CountAnnounceInputBytes()/claimBytes
	r.postponedUntil = 0
	duration := r.storm.recordWork(now, workCount)
	if duration == 0 {
		return dueAt
	}
	r.peerEndpoint.AllowBatching(duration)
	if batchTime := r.peerEndpoint.GetNextBatchTime(); !batchTime.IsZero() && dueAt > now {
		r.postponedUntil = min(r.clock.ConvertToElapsed(batchTime), r.node.GetNextTick())
	}
	return max(dueAt, r.postponedUntil)
}
