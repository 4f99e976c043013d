package check

import (
	"sort"
	"time"
)

// findLastValidity considers the periods, begun by at, in which a publisher was both live and
// reachable. It returns the latest end among them and the event that caused it, or -infinity.
func (c *relayChecker) findLastValidity(at time.Duration) (end time.Duration, endEvent int, source *publication) {
	end = -infinity
	for _, candidate := range c.broadcast.iteratePublications(at-StaleLimit, at) {
		period := c.findPeriod(candidate.origin, min(at, candidate.end))
		if period == nil || period.end < candidate.earliest || min(period.end, candidate.end) <= end {
			continue
		}
		if end, endEvent, source = candidate.end, candidate.endEvent, candidate; period.end < end {
			end, endEvent = period.end, period.endEvent
		}
	}
	return end, endEvent, source
}

// checkStaleness requires every instant of every showing to lie within StaleLimit of a live, reachable publisher.
func (c *relayChecker) checkStaleness() {
	for _, shown := range c.showings {
		// A start that was written before a pause of the relay can reach the subscriber after it.
		writtenAt := min(shown.start, c.findPauseBefore(shown.start))
		validUntil, _, _ := c.findLastValidity(shown.start)
		if validBeforePause, _, _ := c.findLastValidity(writtenAt); validBeforePause+StaleLimit >= writtenAt && writtenAt < shown.start {
			validUntil = max(validUntil, shown.start-StaleLimit)
		}
		if validUntil+StaleLimit < shown.end {
			// The announcement may have outrun the detection of a fault.
			validUntil = max(validUntil, c.findFreshestEvidence(c.broadcast, shown.start, leaking))
		}
		deadline := validUntil + StaleLimit
		if deadline < shown.start {
			c.recordInvalidStart(shown.start)
			continue
		}
		for deadline < shown.end {
			extended := c.extendDeadline(deadline)
			if extended <= deadline {
				c.recordViolation(Stale, deadline, "shown until %v, with no live and reachable publisher for more than %v", shown.end, StaleLimit)
				break
			}
			deadline = extended
		}
	}
}

// extendDeadline returns a later deadline if the broadcast may still be shown after deadline.
func (c *relayChecker) extendDeadline(deadline time.Duration) time.Duration {
	if validUntil, _, _ := c.findLastValidity(deadline); validUntil+StaleLimit > deadline {
		return validUntil + StaleLimit
	}
	return max(c.findFreshestEvidence(c.broadcast, deadline, passable)+StaleLimit, c.extendPastPause(deadline), c.extendPastDrain(deadline))
}

// extendPastPause returns a later deadline if a pause of the relay delays an end that is due at deadline.
func (c *relayChecker) extendPastPause(deadline time.Duration) time.Duration {
	extended := deadline
	for index := c.findEpoch(deadline); index >= 0 && c.epochs[index].end+resumeAllowance > deadline; index-- {
		if c.epochs[index].relays[c.relay] == paused {
			extended = max(extended, c.epochs[index].end+resumeAllowance)
		}
	}
	return extended
}

func (c *relayChecker) recordInvalidStart(at time.Duration) {
	latestEnd := -infinity
	for _, candidate := range c.broadcast.iteratePublications(-infinity, at) {
		latestEnd = max(latestEnd, candidate.end)
	}
	switch {
	case latestEnd == -infinity:
		c.recordViolation(NeverPublished, at, "announced before any publisher had started it")
	case latestEnd+StaleLimit < at:
		c.recordViolation(Stale, at, "announced although its last publisher left at %v", latestEnd)
	default:
		c.recordViolation(Unreachable, at, "announced with no path of at most %d links from a publisher in the last %v", MaxHops, StaleLimit)
	}
}

// checkPresence requires that the broadcast is never absent for more than StartLimit while one publisher stays live and reachable.
func (c *relayChecker) checkPresence() {
	c.isMissingRecorded = false
	for index := range c.broadcast.publications {
		live := &c.broadcast.publications[index]
		periods := c.periods[live.origin]
		first := sort.Search(len(periods), func(index int) bool { return periods[index].end > live.start })
		for _, period := range periods[first:] {
			if period.start >= live.end {
				break
			}
			// The preload has no deadline of its own: it is complete at time 0.
			c.checkGaps(live.origin, max(live.start, period.observedStart, 0), min(live.end, period.end, c.horizon))
		}
	}
}

// checkGaps judges the gaps between showings within [from, to].
func (c *relayChecker) checkGaps(origin int, from, to time.Duration) {
	next := sort.Search(len(c.showings), func(index int) bool { return c.showings[index].end > from })
	for gapStart := from; gapStart+StartLimit < to; next++ {
		gapEnd, nextGapStart := to, to
		if next < len(c.showings) {
			gapEnd, nextGapStart = min(to, c.showings[next].start), c.showings[next].end
		}
		// Reachability that moves from path to path promises nothing, so look for a window with one working path.
		for start := gapStart; start+StartLimit < gapEnd; start = c.epochs[c.findEpoch(start)].end {
			if c.hasStablePath(origin, start, start+StartLimit) {
				c.recordLateStart(origin, start, gapEnd)
				break
			}
		}
		gapStart = nextGapStart
	}
}

// isWithinRecovery reports whether max_recovery_ms allows an absence that ends at endTime.
func (c *relayChecker) isWithinRecovery(endTime time.Duration) bool {
	limit := c.workload.Expectations.MaxRecoveryMS
	return limit != nil && endTime < c.horizon && endTime <= c.lastFaultTime+time.Duration(*limit)*time.Millisecond
}

// recordLateStart records at most one violation per relay and broadcast, and none for an absence that ended within max_recovery_ms.
func (c *relayChecker) recordLateStart(origin int, from, to time.Duration) {
	c.result.LateStarts++
	c.result.LastLateTime = max(c.result.LastLateTime, to)
	if c.isWithinRecovery(to) {
		c.result.countExcused(LateStartInRecovery, 1)
	} else if !c.isMissingRecorded {
		c.isMissingRecorded = c.recordUnlessExcused(Violation{Kind: Missing, Time: from + StartLimit, EndTime: to},
			"not shown from %v to %v, with a live and reachable publisher at %q", from, to, c.workload.Relays[origin].Name)
	}
}
