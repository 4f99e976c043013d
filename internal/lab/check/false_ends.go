package check

import (
	"slices"
	"time"
)

// bridgedAgeLimit bounds the length of an interruption plus the round trip of its path, for an interruption
// that excuses no end. A relay has StartLimit to use a path that returns and must end a broadcast after
// StaleLimit, so an interruption of more than their difference can force an end. The 500 ms admit the
// round trip of a path around the world; on a longer path, the relay's last news is older.
const bridgedAgeLimit = StaleLimit - StartLimit + 500*time.Millisecond

// checkFalseEnds records each end that no departure, takeover or loss of the path explains.
func (c *relayChecker) checkFalseEnds() {
	for _, shown := range c.showings {
		// A lost session ends every broadcast. An observer may need long to notice that a pause cost it its session.
		isLostSession := shown.cause == closedByDisconnect && c.isObservedThroughout(c.relay, shown.end-restartWindow, shown.end)
		if shown.cause != closedByEnd && !isLostSession {
			continue
		}
		live := c.findUnaffectedPublication(shown.end)
		if live == nil && shown.cause == closedByEnd {
			live = c.findMovedPublication(shown.end)
		}
		if live != nil {
			c.result.FalseEnds++
			c.appendSample(Sample{Kind: FalseEndSample, Time: shown.end})
			c.recordViolation(FalseEnd, shown.end, "ended with a live and reachable publisher at %q", c.workload.Relays[live.origin].Name)
		}
	}
}

// findUnaffectedPublication returns a publication that the relay had no reason to end at time at, or nil.
func (c *relayChecker) findUnaffectedPublication(at time.Duration) *publication {
	var found *publication
	publicationCount, from := 0, at-restartWindow
	for _, candidate := range c.broadcast.iteratePublications(from, at) {
		if candidate.endEvent >= 0 && c.events[candidate.endEvent].earliest <= at {
			return nil
		}
		found, publicationCount = candidate, publicationCount+1
	}
	if publicationCount == 1 {
		if c.hasStablePath(found.origin, at-StartLimit, at) || c.hasBridgedPath(found.origin, at) {
			return found
		}
		return nil
	}
	// Any publisher that joined, or that the relay lost or found, may have caused a takeover.
	for _, candidate := range c.broadcast.iteratePublications(from, at) {
		if candidate.start > from || !c.hasStablePath(candidate.origin, from, at) {
			return nil
		}
	}
	return found
}

// hasBridgedPath reports whether one path from origin works at time at, and worked for StartLimit before
// an interruption within bridgedAgeLimit, through which all its relays kept running.
func (r *reachability) hasBridgedPath(origin int, at time.Duration) bool {
	current := r.findPeriod(origin, at)
	if origin == r.relay || current == nil || current.end <= at || current.start == -infinity {
		return false
	}
	previous := r.findPeriod(origin, current.start-1)
	if previous == nil || current.start-previous.end > bridgedAgeLimit {
		return false
	}
	key := [4]int{r.findEpoch(previous.end - StartLimit), r.findEpoch(previous.end-1) + 1, r.findEpoch(current.start), r.findEpoch(at)}
	delay := computeOnce(&r.bridgedDelays, key, func() []time.Duration {
		arcs := intersectArcs(slices.Concat(r.epochs[key[0]:key[1]], r.epochs[key[2]:key[3]+1]))
		for _, epoch := range r.epochs[key[1]:key[2]] {
			for index, link := range r.workload.Links {
				if epoch.relays[link.A] != running || epoch.relays[link.B] != running {
					arcs[2*index], arcs[2*index+1] = blocked, blocked
				}
			}
		}
		return r.computePathDelays(arcs)
	})[origin]
	return delay <= (bridgedAgeLimit-(current.start-previous.end))/2
}

// findStableDelay returns the least delay of the paths from origin that worked during all of [from, to], or infinity.
func (r *reachability) findStableDelay(origin int, from, to time.Duration) time.Duration {
	key := [2]int{r.findEpoch(from), r.findEpoch(to)}
	return computeOnce(&r.stableDelays, key, func() []time.Duration {
		return r.computePathDelays(intersectArcs(r.epochs[key[0] : key[1]+1]))
	})[origin]
}

// computePathDelays returns each origin's least delay to r.relay over at most MaxHops working arcs, or infinity.
func (r *reachability) computePathDelays(arcs []arcState) []time.Duration {
	delays := slices.Repeat([]time.Duration{infinity}, len(r.neighbors))
	delays[r.relay] = 0
	for range MaxHops {
		for relay, delay := range slices.Clone(delays) {
			if delay == infinity || !r.canForward(relay) {
				continue
			}
			for _, sender := range r.neighbors[relay] {
				if arcs[sender.inboundArc] == working {
					delays[sender.relay] = min(delays[sender.relay], delay+r.maxLinkDelays[sender.inboundArc/2])
				}
			}
		}
	}
	return delays
}
