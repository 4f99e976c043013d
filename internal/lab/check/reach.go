package check

import (
	"slices"
	"sort"
	"time"
)

const beyondHopLimit = MaxHops + 1

// reachability answers which origins can reach one relay, and when.
type reachability struct {
	*timeline
	relay int
	// periods lists, per origin, the times in which it is within MaxHops working links.
	periods [][]reachPeriod

	queue     []int32
	hopCounts []uint8
	// The caches serve rare queries, and are keyed by epoch indexes or by origin.
	stableHopCounts   map[[2]int][]uint8
	temporalHopCounts map[temporalKey][]uint8
	usableRelays      map[int][]bool
	stableDelays      map[[2]int][]time.Duration
	bridgedDelays     map[[4]int][]time.Duration
}

type reachPeriod struct {
	start, end time.Duration
	// observedStart is start, or the later time at which the observer reconnected.
	observedStart time.Duration
	endEvent      int
}

type temporalKey struct {
	firstEpoch, lastEpoch int
	minimumState          arcState
}

// computePeriods switches to relay. connectTimes lists its observer's connections.
func (r *reachability) computePeriods(relay int, connectTimes []time.Duration) {
	r.relay, r.stableHopCounts, r.temporalHopCounts, r.usableRelays, r.stableDelays, r.bridgedDelays = relay, nil, nil, nil, nil, nil
	for origin := range r.periods {
		r.periods[origin] = r.periods[origin][:0]
	}
	observedStart := -infinity
	for index, epoch := range r.epochs {
		r.hopCounts = r.resetHopCounts(r.hopCounts, epoch.relays[relay] == running)
		r.relaxHopCounts(r.hopCounts, epoch.arcs, working)
		if index > 0 && epoch.relays[relay] == running && r.epochs[index-1].relays[relay] != running {
			next, _ := slices.BinarySearch(connectTimes, epoch.start)
			if next < len(connectTimes) && connectTimes[next] <= epoch.start+reconnectLimit {
				observedStart = connectTimes[next]
			}
		}
		for origin, hopCount := range r.hopCounts {
			periods := r.periods[origin]
			isOpen := len(periods) > 0 && periods[len(periods)-1].end == infinity
			if hopCount <= MaxHops && !isOpen {
				r.periods[origin] = append(periods, reachPeriod{start: epoch.start, end: infinity, observedStart: max(epoch.start, observedStart)})
			} else if hopCount > MaxHops && isOpen {
				periods[len(periods)-1].end, periods[len(periods)-1].endEvent = epoch.start, epoch.event
			}
		}
	}
}

// resetHopCounts returns hop counts in which no relay is reachable but, if includesSelf, r.relay.
func (r *reachability) resetHopCounts(buffer []uint8, includesSelf bool) []uint8 {
	buffer = slices.Grow(buffer[:0], len(r.neighbors))
	for range r.neighbors {
		buffer = append(buffer, beyondHopLimit)
	}
	if includesSelf {
		buffer[r.relay] = 0
	}
	return buffer
}

// canForward reports whether a path to r.relay may enter relay: it is the path's end, or it carries transit.
func (r *reachability) canForward(relay int) bool {
	return relay == r.relay || !r.workload.Relays[relay].NoTransit
}

// relaxHopCounts lowers each relay's hop count towards r.relay, over the arcs in minimumState or better.
func (r *reachability) relaxHopCounts(hopCounts []uint8, arcs []arcState, minimumState arcState) {
	queue := r.queue[:0]
	for relay, hopCount := range hopCounts {
		if hopCount < MaxHops {
			queue = append(queue, int32(relay))
		}
	}
	for index := 0; index < len(queue); index++ {
		if !r.canForward(int(queue[index])) {
			continue
		}
		hopCount := hopCounts[queue[index]] + 1
		for _, sender := range r.neighbors[queue[index]] {
			if hopCount < hopCounts[sender.relay] && arcs[sender.inboundArc] >= minimumState {
				hopCounts[sender.relay] = hopCount
				queue = append(queue, sender.relay)
			}
		}
	}
	r.queue = queue
}

// findPeriod returns origin's last period that starts at or before at, or nil.
func (r *reachability) findPeriod(origin int, at time.Duration) *reachPeriod {
	periods := r.periods[origin]
	if index := sort.Search(len(periods), func(index int) bool { return periods[index].start > at }); index > 0 {
		return &periods[index-1]
	}
	return nil
}

// isObservedThroughout reports whether origin was reachable, and the observer's relay up, during all of [from, to].
func (r *reachability) isObservedThroughout(origin int, from, to time.Duration) bool {
	period := r.findPeriod(origin, from)
	return period != nil && period.observedStart <= from && period.end >= to
}

// hasStablePath reports whether one path of at most MaxHops links from origin worked during all of [from, to].
func (r *reachability) hasStablePath(origin int, from, to time.Duration) bool {
	key := [2]int{r.findEpoch(from), r.findEpoch(to)}
	return computeOnce(&r.stableHopCounts, key, func() []uint8 {
		epochs := r.epochs[key[0] : key[1]+1]
		hopCounts := r.resetHopCounts(nil, !slices.ContainsFunc(epochs, func(e epoch) bool { return e.relays[r.relay] != running }))
		r.relaxHopCounts(hopCounts, intersectArcs(epochs), working)
		return hopCounts
	})[origin] <= MaxHops
}

// intersectArcs returns the worst state of each arc over epochs.
func intersectArcs(epochs []epoch) []arcState {
	arcs := slices.Clone(epochs[0].arcs)
	for _, epoch := range epochs[1:] {
		for index, state := range epoch.arcs {
			arcs[index] = min(arcs[index], state)
		}
	}
	return arcs
}

// findFreshestEvidence returns the latest time, within StaleLimit before at, at which a publisher
// was live and from which a message could arrive by at, or -infinity. The message may wait at
// relays for the next link, so the links of its path need never have worked at the same time.
func (r *reachability) findFreshestEvidence(b *broadcast, at time.Duration, minimumState arcState) time.Duration {
	freshest, lastEpoch := -infinity, r.findEpoch(at)
	for index := lastEpoch; index >= 0 && r.epochs[index].end >= at-StaleLimit && freshest == -infinity; index-- {
		from, to := max(r.epochs[index].start, at-StaleLimit), min(r.epochs[index].end, at)
		for _, candidate := range b.iteratePublications(from, to) {
			if r.getTemporalHopCounts(temporalKey{index, lastEpoch, minimumState})[candidate.origin] <= MaxHops {
				freshest = max(freshest, min(candidate.end, to))
			}
		}
	}
	return freshest
}

// getTemporalHopCounts returns the fewest hops of a message that leaves each relay in
// key.firstEpoch or later, and arrives in key.lastEpoch or earlier.
func (r *reachability) getTemporalHopCounts(key temporalKey) []uint8 {
	return computeOnce(&r.temporalHopCounts, key, func() []uint8 {
		hopCounts := r.resetHopCounts(nil, true)
		if key.firstEpoch < key.lastEpoch {
			copy(hopCounts, r.getTemporalHopCounts(temporalKey{key.firstEpoch + 1, key.lastEpoch, key.minimumState}))
		}
		for relay, state := range r.epochs[key.firstEpoch].relays {
			if state == down {
				hopCounts[relay] = beyondHopLimit // a message does not survive its relay
			}
		}
		r.relaxHopCounts(hopCounts, r.epochs[key.firstEpoch].arcs, key.minimumState)
		return hopCounts
	})
}

// getUsableRelays returns which relays lie on some loop-free path from origin to r.relay in the
// intact topology: the biconnected component of an imaginary link between the two.
func (r *reachability) getUsableRelays(origin int) []bool {
	return computeOnce(&r.usableRelays, origin, func() []bool {
		type visit struct{ relay, parent int }
		var visits []visit
		depths, lowDepths := make([]int, len(r.neighbors)), make([]int, len(r.neighbors))
		var visitRelay func(relay, parent int)
		visitRelay = func(relay, parent int) {
			visits = append(visits, visit{relay, parent})
			depths[relay], lowDepths[relay] = depths[parent]+1, depths[parent]+1
			for _, next := range r.neighbors[relay] {
				if depths[next.relay] == 0 && !r.canForward(int(next.relay)) {
					continue
				}
				if depths[next.relay] == 0 {
					visitRelay(int(next.relay), relay)
					lowDepths[relay] = min(lowDepths[relay], lowDepths[next.relay])
				}
				lowDepths[relay] = min(lowDepths[relay], depths[next.relay])
			}
		}
		isUsable := make([]bool, len(r.neighbors))
		isUsable[origin], isUsable[r.relay], depths[origin] = true, true, 1
		if origin != r.relay {
			visitRelay(r.relay, origin)
			for _, next := range visits[1:] {
				isUsable[next.relay] = isUsable[next.parent] && lowDepths[next.relay] < depths[next.parent]
			}
		}
		return isUsable
	})
}

func computeOnce[Key comparable, Value any](cache *map[Key]Value, key Key, compute func() Value) Value {
	value, isCached := (*cache)[key]
	if !isCached {
		if value = compute(); *cache == nil {
			*cache = map[Key]Value{}
		}
		(*cache)[key] = value
	}
	return value
}
