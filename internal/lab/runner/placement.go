//go:build linux

package runner

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// Estimated CPU time per second, in microseconds, at a frame per second and with the lab's own share. See journal/lab-production-scale.md.
const (
	relayLoad   = 10_000
	linkEndLoad = 2000
	// forwardedTrackLoad applies to each end of each link that a track crosses.
	forwardedTrackLoad = 15
	subscriptionLoad   = 30
	// publisherConnectionLoad is mostly pings. It does not depend on the frames.
	publisherConnectionLoad = 600
)

// estimateLoads returns the load of each relay. It assumes that tracks take the paths of least delay.
// It uses integers, so that all hosts get the same result.
func estimateLoads(workload *trace.Trace, subscribeSample float64, hasDedicatedPublishers bool) []int64 {
	linksByRelay := workload.GroupLinksByRelay()
	loads := make([]int64, len(workload.Relays))
	origins, subscribedRelays := make([]int, len(workload.Names)), make([][]int, len(workload.Names))
	for _, event := range slices.Backward(workload.Events) {
		if event.Type == trace.Publish {
			origins[event.Broadcast] = event.Relay
		} else if event.Type == trace.Subscribe && event.Broadcast >= 0 {
			subscribedRelays[event.Broadcast] = append(subscribedRelays[event.Broadcast], event.Relay)
			loads[event.Relay] += int64(event.Count) * subscriptionLoad
		}
	}
	parentsByOrigin, lastBroadcasts := make([][]int, len(loads)), slices.Repeat([]int{-1}, len(loads))
	for broadcast, relays := range subscribedRelays {
		origin := origins[broadcast]
		if parentsByOrigin[origin] == nil {
			_, parentsByOrigin[origin] = workload.ComputeShortestPaths(linksByRelay, origin)
		}
		for _, relay := range relays {
			for parents := parentsByOrigin[origin]; parents[relay] >= 0 && lastBroadcasts[relay] != broadcast; relay = parents[relay] {
				lastBroadcasts[relay] = broadcast
				loads[relay] += forwardedTrackLoad
				loads[parents[relay]] += forwardedTrackLoad
			}
		}
	}
	for relay, links := range linksByRelay {
		loads[relay] = int64(float64(loads[relay])*subscribeSample) + relayLoad + int64(len(links))*linkEndLoad
	}
	for _, event := range workload.Events {
		if hasDedicatedPublishers && event.Type == trace.Publish {
			loads[event.Relay] += publisherConnectionLoad
		}
	}
	return loads
}

// assignHosts lists the relays by region, largest first, and cuts that list into hostCount parts of about equal load.
// Every host gets a relay, and most links stay within a host.
func assignHosts(relays []trace.Relay, loads []int64, hostCount int) []int {
	relaysByRegion, remainingLoad := map[string][]int{}, int64(0)
	for index, relay := range relays {
		relaysByRegion[relay.Region] = append(relaysByRegion[relay.Region], index)
		remainingLoad += loads[index]
	}
	regions := slices.SortedFunc(maps.Values(relaysByRegion), func(a, b []int) int { return cmp.Or(len(b)-len(a), a[0]-b[0]) })
	hostByRelay, host, hostLoad := make([]int, len(relays)), 0, int64(0)
	for position, relay := range slices.Concat(regions...) {
		isFull := hostLoad+loads[relay]/2 > remainingLoad/int64(hostCount-host)
		if hostLoad > 0 && (isFull || len(relays)-position < hostCount-host) {
			host, hostLoad, remainingLoad = host+1, 0, remainingLoad-hostLoad
		}
		hostByRelay[relay], hostLoad = host, hostLoad+loads[relay]
	}
	return hostByRelay
}

// getProcessorCount returns the GOMAXPROCS of a local relay: an equal share of coreCount, or with several hosts its share of the load if that is more.
func (p *plan) getProcessorCount(relay, coreCount int) int {
	processorCount := max(coreCount/len(p.localRelays), 1)
	if p.loads == nil {
		return processorCount
	}
	return max(processorCount, int(math.Ceil(float64(coreCount)*float64(p.loads[relay])/float64(p.localLoad))))
}
