package trace

import (
	"math"
	"slices"
	"time"
)

// GroupLinksByRelay returns the links of each relay.
func (t *Trace) GroupLinksByRelay() [][]Link {
	linksByRelay := make([][]Link, len(t.Relays))
	for _, link := range t.Links {
		linksByRelay[link.A], linksByRelay[link.B] = append(linksByRelay[link.A], link), append(linksByRelay[link.B], link)
	}
	return linksByRelay
}

// ComputeShortestPaths returns each relay's least delay to root through relays with transit, and its next hop on that path.
// Without a path they are math.MaxInt64 and -1. linksByRelay is the result of GroupLinksByRelay.
func (t *Trace) ComputeShortestPaths(linksByRelay [][]Link, root int) (delays []time.Duration, nextHops []int) {
	delays, nextHops = slices.Repeat([]time.Duration{math.MaxInt64}, len(t.Relays)), slices.Repeat([]int{-1}, len(t.Relays))
	delays[root] = 0
	for queue := []int{root}; len(queue) > 0; queue = queue[1:] {
		relay := queue[0]
		if relay != root && t.Relays[relay].NoTransit {
			continue
		}
		for _, link := range linksByRelay[relay] {
			if neighbor, delay := link.A+link.B-relay, delays[relay]+link.Delay; delay < delays[neighbor] {
				delays[neighbor], nextHops[neighbor], queue = delay, relay, append(queue, neighbor)
			}
		}
	}
	return delays, nextHops
}
