//go:build linux

package runner

import (
	"math/rand/v2"

	"github.com/relaymesh/relaymesh/internal/bitset"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxSampledStarts is the product of relays and publish events at which the sample is complete.
// It is 0.5% of the starts of 40,000 names at 600 relays.
const maxSampledStarts = 120_000

// routeSampler converts the hop lists of a sample of the names for the history. The zero value samples none.
type routeSampler struct {
	broadcasts bitset.Set
	relayByID  map[uint64]int
}

// newRouteSampler reserves half of the sample for names with several publications. relayNames holds the names from which the relays derive their IDs.
func newRouteSampler(workload *trace.Trace, relayNames []string) routeSampler {
	sampler := routeSampler{relayByID: map[uint64]int{}}
	for index, name := range relayNames {
		sampler.relayByID[identity.DeriveRelayID(name)] = index
	}
	publishCounts := make([]int, len(workload.Names))
	for _, event := range workload.Events {
		if event.Type == trace.Publish {
			publishCounts[event.Broadcast]++
		}
	}
	order, startCount := rand.New(rand.NewPCG(0, 0)).Perm(len(publishCounts)), 0
	addBroadcasts := func(minPublishCount, startLimit int) {
		for _, broadcast := range order {
			if startCount < startLimit && publishCounts[broadcast] >= minPublishCount && !sampler.broadcasts.Contains(uint32(broadcast)) {
				sampler.broadcasts.Add(uint32(broadcast))
				startCount += publishCounts[broadcast] * len(relayNames)
			}
		}
	}
	addBroadcasts(2, maxSampledStarts/2)
	addBroadcasts(1, maxSampledStarts)
	return sampler
}

// convertRoutes returns the routes of the sampled ones among broadcasts. starts holds their messages, in the same order.
func (s *routeSampler) convertRoutes(starts []v1.Announce, broadcasts []int32) (routes []history.Route) {
	for position, broadcast := range broadcasts {
		if !s.broadcasts.Contains(uint32(broadcast)) {
			continue
		}
		hops := starts[position].Hops
		route := history.Route{Broadcast: broadcast, Chain: make([]int, 0, len(hops))}
		if len(hops) > 0 {
			route.PublicationID, hops = hops[0], hops[1:]
		}
		for _, id := range hops {
			relay, isKnown := s.relayByID[id]
			if !isKnown {
				relay = history.UnknownRelay
			}
			route.Chain = append(route.Chain, relay)
		}
		routes = append(routes, route)
	}
	return routes
}
