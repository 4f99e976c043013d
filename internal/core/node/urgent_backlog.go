package node

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Ends reach subscribers through the goroutines of their transports, which the order of a round does not
// cover. A relay that is scheduled late therefore leaves them its CPU time, from shortly before leases expire.

const (
	// expiryLeadTime lets the starts that the transports have taken leave before the ends of an origin.
	expiryLeadTime = time.Second
	// maxYieldDuration bounds the delay of a quantum of bulk work, because a slow subscriber can always have queued ends.
	maxYieldDuration = time.Second
	// An end waits for the scheduler minWakeUpCount times: for its round, for the previous write and for its own.
	minWakeUpCount = 3
	// endsPerWakeUp fit into the ten packets that quic-go's pacer allows at once.
	endsPerWakeUp = 128
	// peakDecayTicks is the time constant of endPriority.peakDelay.
	peakDecayTicks = 64
)

// endPriority is the state of yieldToEnds.
type endPriority struct {
	isExpiryNear  bool             // As of the last tick.
	lateUntil     timing.Time      // The pause itself ends the lateness, so that counts for maxYieldDuration.
	deferredUntil timing.Time      // See DeferBulkWork.
	bulkWorkAt    timing.Time      // When bulk work last had its turn.
	tickDelays    [8]time.Duration // By how much the latest ticks were late, the latest first.
	// wasWakeUpLate describes the last timer. After a timely one, queued ends wait for their subscriber and not for CPU time.
	wasWakeUpLate bool
	roundAt       timing.Time // The last round.
	// schedulingDelay is the longest of tickDelays, but at most twice the second longest, since one alone may be a pause.
	schedulingDelay time.Duration
	// peakDelay is the decaying maximum of schedulingDelay. It predicts the delay once all relays of the host end a table together.
	peakDelay time.Duration
}

// GetSchedulingDelay returns by how much recent ticks were late. A single pause does not count.
func (n *Node) GetSchedulingDelay() time.Duration { return n.endPriority.schedulingDelay }

// IsScheduledLate reports whether the relay's goroutines have recently had to wait for a processor.
func (n *Node) IsScheduledLate() bool {
	return n.clock.Now < n.endPriority.lateUntil || max(n.pacer.lateness, n.endPriority.schedulingDelay) > targetLateness
}

// prepareForExpiry estimates at each tick how long the next ends by lease will take to leave the relay.
func (n *Node) prepareForExpiry(tickDelay time.Duration) {
	e := &n.endPriority
	copy(e.tickDelays[1:], e.tickDelays[:])
	e.tickDelays[0] = tickDelay
	sortedDelays := e.tickDelays
	slices.Sort(sortedDelays[:])
	e.schedulingDelay = min(sortedDelays[len(sortedDelays)-1], 2*sortedDelays[len(sortedDelays)-2])
	var expiringCount int
	if e.peakDelay = max(e.schedulingDelay, e.peakDelay-e.peakDelay/peakDecayTicks); n.IsScheduledLate() || e.peakDelay > targetLateness {
		expiringCount = n.Table.CountExpiringBy(n.clock.Now + expiryLeadTime)
	}
	e.isExpiryNear = expiringCount > 0
	deliveryTime := e.schedulingDelay*minWakeUpCount + e.peakDelay*time.Duration(expiringCount/endsPerWakeUp)
	n.Table.SetExpiryLead(min(deliveryTime.Truncate(timing.Tick), timing.MaxExpiryLead))
}

// DeferBulkWork leaves the CPU time of a late relay to its other goroutines. Bulk work keeps one turn per maxYieldDuration.
func (n *Node) DeferBulkWork(duration time.Duration) {
	n.endPriority.deferredUntil = max(n.endPriority.deferredUntil, n.clock.Now+duration)
}

// HasOverdueEnds reports whether the relay has just resumed from a long pause, and subscribers wait for the ends of that pause.
func (n *Node) HasOverdueEnds() bool {
	return n.Announcer.HasEndBacklog() && n.clock.FindResumption(n.clock.Now-maxYieldDuration, timing.LongPause) != timing.Never
}

// yieldToEnds extends the pause of bulk work.
func (n *Node) yieldToEnds() {
	now, e := n.clock.Now, &n.endPriority
	if n.pacer.lateness > targetLateness {
		e.lateUntil = now + maxYieldDuration
	}
	if dueAt := n.pacer.dueAt; now >= dueAt && dueAt > e.roundAt {
		e.wasWakeUpLate = now-dueAt > targetLateness
	}
	e.roundAt = now
	hasUrgentEnds := now < e.lateUntil && (now < e.deferredUntil || e.isExpiryNear || e.wasWakeUpLate && n.Announcer.HasEndBacklog())
	isOverdue := n.HasOverdueEnds()
	if hasUrgentEnds || isOverdue {
		n.Table.DeferSweeps(now + maxYieldDuration)
	}
	switch {
	case now < n.pacer.pausedUntil:
	case (isOverdue || hasUrgentEnds && now-e.bulkWorkAt < maxYieldDuration): // Without stamps, announce input renews leases.
		n.pacer.pausedUntil = now + timing.Resolution
	default:
		e.bulkWorkAt = now
	}
}
