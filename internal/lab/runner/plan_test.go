//go:build linux

package runner

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func buildTrace(t *testing.T, regions []string, events ...trace.Event) *trace.Trace {
	workload := &trace.Trace{Events: append(events, trace.Event{Type: trace.End})}
	for index, region := range regions {
		workload.Relays = append(workload.Relays, trace.Relay{Name: fmt.Sprint("relay-", index), Region: region, Version: 2})
	}
	require.NoError(t, workload.Resolve())
	return workload
}

func TestOnlySilentAndReplacedPublishersGetDedicatedSessions(t *testing.T) {
	workload := buildTrace(t, []string{"eu"},
		trace.Event{Type: trace.Publish, Name: "clean"},
		trace.Event{Type: trace.Publish, Name: "silent"},
		trace.Event{Type: trace.Publish, Name: "replaced"},
		trace.Event{Type: trace.Publish, Name: "paused"},
		trace.Event{Type: trace.Unpublish, Name: "clean"},
		trace.Event{Type: trace.Unpublish, Name: "silent", Silent: true},
		trace.Event{Type: trace.Publish, Name: "replaced"},
		trace.Event{Type: trace.Pause},
		trace.Event{Type: trace.Unpublish, Name: "paused"},
		trace.Event{Type: trace.Kill},
		trace.Event{Type: trace.Unpublish, Name: "replaced", Silent: true},
	)
	hostPlan := newPlan(workload, Options{Seed: 1})
	events := workload.Events
	require.Equal(t, map[*trace.Event]bool{&events[1]: true, &events[2]: true, &events[3]: true}, hostPlan.isDedicated)
	require.Equal(t, 3, hostPlan.peakDedicatedCount)
	require.Equal(t, 4, hostPlan.peakNameCount)
}

func TestHostsGetEqualLoadsInOrderOfRegion(t *testing.T) {
	relays := buildTrace(t, []string{"eu", "us", "us", "asia", "us", "eu"}).Relays
	require.Equal(t, []int{1, 0, 0, 1, 0, 1}, assignHosts(relays, []int64{10, 10, 10, 10, 10, 10}, 2))
	require.Equal(t, []int{1, 0, 1, 1, 1, 1}, assignHosts(relays, []int64{10, 50, 10, 10, 10, 10}, 2))
	require.Equal(t, []int{1, 0, 0, 3, 0, 2}, assignHosts(relays, []int64{10, 10, 10, 900, 10, 10}, 4), "every host needs a relay")
}

func TestLoadCountsATrackOncePerLink(t *testing.T) {
	workload := buildTrace(t, []string{"eu", "eu", "eu"},
		trace.Event{Type: trace.Publish, Name: "live/a"},
		trace.Event{Type: trace.Subscribe, Name: "live/a", Relay: 1, Count: 2},
		trace.Event{Type: trace.Subscribe, Name: "live/a", Relay: 2, Count: 5},
	)
	workload.Links = []trace.Link{{A: 0, B: 1}, {A: 1, B: 2}}
	require.Equal(t, []int64{
		relayLoad + linkEndLoad + forwardedTrackLoad,
		relayLoad + 2*linkEndLoad + 2*forwardedTrackLoad + 2*subscriptionLoad,
		relayLoad + linkEndLoad + forwardedTrackLoad + 5*subscriptionLoad,
	}, estimateLoads(workload, 1, false))
	require.EqualValues(t, relayLoad+linkEndLoad+publisherConnectionLoad, estimateLoads(workload, 0, true)[0])
}

func TestHostsSplitOneSubscribeSample(t *testing.T) {
	var events []trace.Event
	for index := range 8 * automaticSubscribeEvents {
		events = append(events, trace.Event{Type: trace.Subscribe, Relay: index % 2, Name: "live/a"})
	}
	workload := buildTrace(t, []string{"eu", "us"}, events...)
	hosts := make([]netip.AddrPort, 2)
	first, second := newPlan(workload, Options{Seed: 1, Hosts: hosts}), newPlan(workload, Options{Seed: 1, Hosts: hosts, HostIndex: 1})
	require.InDelta(t, 0.25, first.subscribeSample, 1e-9)
	require.InDelta(t, automaticSubscribeEvents, first.subscriptionCount, automaticSubscribeEvents/10)
	require.Equal(t, newPlan(workload, Options{Seed: 1, SubscribeSample: new(0.25)}).subscriptionCount, first.subscriptionCount+second.subscriptionCount)
	require.Zero(t, newPlan(workload, Options{Seed: 1, SubscribeSample: new(0.0)}).subscriptionCount)
}

func TestNamesThatWouldCollideAtARelayStayDistinct(t *testing.T) {
	hostPlan := newPlan(buildTrace(t, []string{"eu"},
		trace.Event{Type: trace.Publish, Name: "live/a"},
		trace.Event{Type: trace.Publish, Name: "live//a"},
		trace.Event{Type: trace.Publish, Name: "/live/a"},
	), Options{Seed: 1})
	require.Equal(t, "live/a", hostPlan.paths[0])
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(hostPlan.paths))), 3)
	require.NotContains(t, hostPlan.paths[1]+hostPlan.paths[2], "/")
}

func TestNamesThatARelayRefusesAreReplaced(t *testing.T) {
	for _, name := range []string{"live/*", ".relaymesh", "a/../b", `a\b`, "a\tb"} {
		hostPlan := newPlan(buildTrace(t, []string{"eu"}, trace.Event{Type: trace.Publish, Name: name}), Options{Seed: 1})
		require.Regexp(t, `^sha256-[0-9a-f]+$`, hostPlan.paths[0], "name %q", name)
	}
}

func TestPreloadWaitsOnlyForOriginsWithinSixteenWorkingLinks(t *testing.T) {
	workload := buildTrace(t, make([]string, 20))
	broadcastsByOrigin := make([][]int32, 20)
	for index := range 19 {
		workload.Links = append(workload.Links, trace.Link{A: index, B: index + 1})
		broadcastsByOrigin[index] = []int32{int32(index)}
	}
	workload.Links[0].Loss = 0.11
	listReachable := func() []int32 {
		return slices.Concat((&plan{Trace: workload}).listReachableBroadcasts(1, listWorkingNeighbors(workload), broadcastsByOrigin)...)
	}
	require.Equal(t, []int32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}, listReachable())

	workload.Relays[1].NoTransit, workload.Relays[3].NoTransit = true, true
	require.Equal(t, []int32{1, 2, 3}, listReachable())
}

func TestCapacityErrorNamesEachShortage(t *testing.T) {
	available, err := readAvailableCapacity()
	require.NoError(t, err)
	require.NoError(t, checkCapacity(estimateDemand(newPlan(buildTrace(t, []string{"eu"}), Options{Seed: 1})), available))

	demand := estimateDemand(newPlan(buildTrace(t, make([]string, 1000)), Options{Seed: 1}))
	err = checkCapacity(demand, capacity{memoryBytes: 1 << 30, threadCount: 4096, descriptorCount: 1024})
	for _, expected := range []string{"1024 MiB are available", "leave 4096", "ulimit -Hn is 1024"} {
		require.ErrorContains(t, err, expected)
	}
}
