package sim

import (
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	// hopDelay is what the trees of fastest paths add to the delay of each link.
	hopDelay = 5 * time.Millisecond
	// hopDelayError is how much they may underestimate it by rounding.
	hopDelayError = 2 * time.Millisecond
	unreachable   = time.Hour
	// backupCost exceeds the cost of any path without a backup link.
	backupCost = 20 * time.Second
	// costTolerance is the factor by which each relay lets a working route exceed the cost of a better one.
	costTolerance = 1 + 1.0/32
)

// hopRange bounds the length of a converged route from one origin to one relay.
type hopRange struct {
	fewest, most int
	maxCost      time.Duration // Unless the route has the fewest hops in a mesh that can reach the hop limit.
}

// checkConvergence runs when no fault has been active for a while. Each relay must show
// the newest publication within the hop limit, on a route within its hopRange.
func (s *simulation) checkConvergence() {
	s.checkRanks()
	s.checkSlowSubscribers()
	rangesByOrigin := make([][]hopRange, len(s.relays))
	for _, origin := range s.relays {
		if len(origin.latest.publishers) > 0 {
			rangesByOrigin[origin.index] = s.computeHopRanges(origin)
		}
	}
	for _, relay := range s.relays {
		for _, name := range s.names {
			var expectedID uint64
			var expected hopRange
			for _, origin := range s.relays {
				live := origin.latest.publishers[string(name)]
				if live == nil || rangesByOrigin[origin.index][relay.index].fewest > maxHopCount {
					continue
				}
				if allowed := rangesByOrigin[origin.index][relay.index]; live.publicationID > expectedID {
					expectedID, expected = live.publicationID, allowed
				} else if live.publicationID == expectedID {
					expected = hopRange{min(expected.fewest, allowed.fewest), max(expected.most, allowed.most), max(expected.maxCost, allowed.maxCost)}
				}
			}
			announced := findAnnounced(relay.latest.core.inspectName(name))
			hops, isRouted := announced.getRoute()
			if announced.id != expectedID || expectedID != 0 && !isRouted || len(hops) < expected.fewest || len(hops) > expected.most {
				s.reportViolation(KindConvergence, "%s shows %q with the ID %d on the route %v, expected the ID %d and %d to %d hops",
					relay.name, name, announced.id, s.getRelayNames(hops), expectedID, expected.fewest, expected.most)
			}
			isShortest := len(hops) == expected.fewest && len(s.relays) > maxHopCount
			if cost := s.computeRouteCost(hops, relay); float64(cost) > float64(expected.maxCost)*math.Pow(costTolerance, float64(len(hops))) && !isShortest {
				s.reportViolation(KindConvergence, "%s shows %q on the route %v of cost %v, expected at most %v",
					relay.name, name, s.getRelayNames(hops), cost, expected.maxCost)
			}
		}
	}
}

// computeHopRanges returns a range for each relay of the intact topology. A route has no more
// hops than the fastest path, and has the fewest if some relay is at the hop limit anyway.
func (s *simulation) computeHopRanges(origin *relay) []hopRange {
	// delays[hopCount][relay] is the least delay of a walk with exactly that many links.
	delays := make([][]time.Duration, len(s.relays))
	for hopCount := range delays {
		delays[hopCount] = slices.Repeat([]time.Duration{unreachable}, len(s.relays))
		if hopCount == 0 {
			delays[0][origin.index] = 0
			continue
		}
		previous, current := delays[hopCount-1], delays[hopCount]
		for _, link := range s.schedule.Links {
			for _, ends := range [][2]int{{link.A, link.B}, {link.B, link.A}} {
				if from, to := ends[0], ends[1]; from == origin.index || !s.relays[from].noTransit {
					current[to] = min(current[to], previous[from]+getLinkCost(link))
				}
			}
		}
	}
	ranges := slices.Repeat([]hopRange{{fewest: maxHopCount + 1}}, len(s.relays))
	for relay := range ranges {
		fastest := unreachable
		for hopCount := range delays {
			if delay := delays[hopCount][relay]; delay < unreachable {
				fastest, ranges[relay].fewest = min(fastest, delay), min(ranges[relay].fewest, hopCount)
			}
		}
		for hopCount := range delays {
			if delays[hopCount][relay] <= fastest+time.Duration(hopCount)*hopDelayError {
				ranges[relay].most, ranges[relay].maxCost = min(hopCount, maxHopCount), fastest+time.Duration(hopCount)*hopDelayError
			}
		}
	}
	if slices.ContainsFunc(ranges, func(allowed hopRange) bool { return allowed.fewest == maxHopCount }) {
		for relay := range ranges {
			ranges[relay].most = ranges[relay].fewest
		}
	}
	return ranges
}

func getLinkCost(link trace.Link) time.Duration {
	if link.IsBackup {
		link.Cost += backupCost
	}
	return link.Delay + hopDelay + link.Cost
}

// computeRouteCost adds the costs of the links from the first of hops to receiver.
func (s *simulation) computeRouteCost(hops []uint64, receiver *relay) (cost time.Duration) {
	for _, id := range slices.Backward(hops) {
		for _, peering := range receiver.peerings {
			if sender := peering.relays[1-peering.getSide(receiver.index)]; sender.id == id {
				cost, receiver = cost+getLinkCost(peering.definition), sender
				break
			}
		}
	}
	return cost
}
