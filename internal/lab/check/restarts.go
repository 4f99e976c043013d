package check

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// checkReappearances requires that a start after an end has a publisher that was live when the relay wrote that end, or later.
// Each end is attributed to a publication, which tells the two kinds of reappearance apart.
func (c *relayChecker) checkReappearances() {
	c.wasSeenEnding = append(c.wasSeenEnding[:0], make([]bool, len(c.broadcast.publications))...)
	lastEnd, lastSeenDeparture := -infinity, -infinity
	for _, shown := range c.showings {
		if c.hasAllDepartedBy(lastEnd, shown.start) {
			switch {
			case !c.hasStartInFlight(shown.start, lastEnd, lastSeenDeparture):
				c.recordReappearance(Reappearance, shown.start, lastEnd)
			case !c.hasUnendedPublication(c.findEarliestWrite(lastEnd), shown.start):
				c.recordReappearance(NameReappearance, shown.start, lastEnd)
			default:
				c.result.InFlightStarts++
				c.result.countExcused(StartInFlight, 1)
			}
		}
		// A subscriber sees the exit of its relay as the end of every broadcast.
		if shown.cause != closedByEnd && shown.cause != closedByRelayExit {
			continue
		}
		lastEnd = shown.end
		if index := c.attributeShowing(shown); index >= 0 && c.broadcast.publications[index].knownEnd < shown.end {
			c.wasSeenEnding[index] = true
			lastSeenDeparture = max(lastSeenDeparture, c.broadcast.publications[index].knownEnd)
		}
	}
}

func (c *relayChecker) recordReappearance(kind Kind, at, lastEnd time.Duration) {
	c.recordViolation(kind, at, "announced with no live publisher, after its end at %v", lastEnd)
	c.appendSample(Sample{Kind: ReappearanceSample, Time: at})
}

// hasUnendedPublication reports whether a publication whose end the observer has not seen was live within [from, to].
func (c *relayChecker) hasUnendedPublication(from, to time.Duration) bool {
	for index := range c.broadcast.iteratePublications(from, to) {
		if !c.wasSeenEnding[index] {
			return true
		}
	}
	return false
}

// hasAllDepartedBy reports whether every publisher that started by startLimit had left before at.
func (c *relayChecker) hasAllDepartedBy(at, startLimit time.Duration) bool {
	for range c.broadcast.iteratePublications(at, startLimit) {
		return false
	}
	return at != -infinity
}

// hasStartInFlight reports whether an announcement at time at may be that of a departed publication:
// one whose origin did not yet know at lastEnd, a recent short one, or a standby that outlived the ended one.
func (c *relayChecker) hasStartInFlight(at, lastEnd, lastSeenDeparture time.Duration) bool {
	for index, candidate := range c.broadcast.iteratePublications(at-StaleLimit, at) {
		if !c.wasSeenEnding[index] &&
			(candidate.knownEnd >= min(lastEnd, lastSeenDeparture) || candidate.start+StaleLimit >= at) {
			return true
		}
	}
	return false
}

// attributeShowing returns the index of the publication that shown displayed last, or -1: the newest one
// that was live and reachable for StartLimit, or else the first to leave of those that it may have begun with.
func (c *relayChecker) attributeShowing(shown showing) int {
	attributed := -1
	for index, candidate := range c.broadcast.iteratePublications(shown.end-StaleLimit, shown.end) {
		until := min(candidate.end, shown.end)
		isEstablished := candidate.start+StartLimit <= until && c.isObservedThroughout(candidate.origin, until-StartLimit, until)
		if isEstablished && !c.wasSeenEnding[index] {
			attributed = index
		}
	}
	if attributed >= 0 {
		return attributed
	}
	for index, candidate := range c.broadcast.iteratePublications(shown.end-StaleLimit, shown.start) {
		if !c.wasSeenEnding[index] && (attributed < 0 || candidate.knownEnd < c.broadcast.publications[attributed].knownEnd) {
			attributed = index
		}
	}
	return attributed
}

// checkRestarts matches each restart with the earliest real route change that no earlier restart has used.
func (c *relayChecker) checkRestarts() {
	firstUnusedEvent := 0
	for index, shown := range c.showings[1:] {
		if c.showings[index].cause != closedByEnd {
			continue
		}
		endTime := c.showings[index].end
		c.result.Restarts++
		c.appendSample(Sample{Kind: RestartSample, Time: shown.start, Latency: shown.start - endTime})
		if c.isUndisturbed(endTime-restartWindow, shown.start) {
			c.result.UndisturbedRestarts++
		}
		if event := c.findRouteChange(firstUnusedEvent, min(endTime-restartWindow, c.findPauseBefore(endTime)), shown.start); event < len(c.events) {
			firstUnusedEvent = event + 1
		} else {
			c.recordViolation(ExcessRestart, shown.start, "ended at %v and announced again, with no real route change of its own", endTime)
		}
	}
}

// findEarliestWrite returns the earliest time at which the relay may have written what its observer read at readTime.
func (c *relayChecker) findEarliestWrite(readTime time.Duration) time.Duration {
	return min(readTime, c.findPauseBefore(readTime)) - deliveryAllowance
}

// findPauseBefore returns the start of the relay's pause that may have delayed its output until at, or infinity.
func (c *relayChecker) findPauseBefore(at time.Duration) time.Duration {
	start := infinity
	for index := c.findEpoch(at); index >= 0 && (c.epochs[index].end+resumeAllowance > at || c.epochs[index].end == start); index-- {
		if c.epochs[index].relays[c.relay] == paused {
			start = c.epochs[index].start
		}
	}
	return start
}

// findRouteChange returns the first real route change within [from, to] whose index is firstEvent or more, or len(c.events).
func (c *relayChecker) findRouteChange(firstEvent int, from, to time.Duration) int {
	found := len(c.events)
	position, _ := slices.BinarySearch(c.broadcast.changeEvents, firstEvent)
	for _, event := range c.broadcast.changeEvents[position:] {
		if c.events[event].time >= from {
			if c.events[event].earliest <= to {
				found = event
			}
			break
		}
	}
	for _, epoch := range c.epochs[c.findEpoch(from-1)+1:] {
		if epoch.event > found || epoch.start > to+LatenessLimit {
			break
		}
		if event := c.events[epoch.event]; epoch.event >= firstEvent && event.earliest <= to && c.canAffectRoute(event.Event, from, to) {
			return epoch.event
		}
	}
	return found
}

// canAffectRoute reports whether event's link or relay lies on a path from a publisher that was live within [from, to].
func (c *relayChecker) canAffectRoute(event *trace.Event, from, to time.Duration) bool {
	for _, candidate := range c.broadcast.iteratePublications(from, to) {
		isUsable := c.getUsableRelays(candidate.origin)
		if event.Type.HasLink() && isUsable[event.A] && isUsable[event.B] || !event.Type.HasLink() && isUsable[event.Relay] {
			return true
		}
	}
	return false
}
