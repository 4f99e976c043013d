package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// startOriginAndEdge returns two linked relays, once the second announces nameCount names of the first.
func startOriginAndEdge(t *testing.T, nameCount int, delay time.Duration) (m *nodetest.Mesh, edge *nodetest.Relay) {
	m = nodetest.NewMesh(t, 2)
	m.AddLink(0, 1, false).SetDelay(delay)
	m.Relays[0].Publish(nodetest.GenerateNames(0, nameCount)...)
	m.AdvanceTime(4 * time.Second)
	require.Equal(t, nameCount, m.Relays[1].CountAnnounced())
	return m, m.Relays[1]
}

func TestRepeatedStallsDoNotHideACutLink(t *testing.T) {
	m, edge := startOriginAndEdge(t, 1, 0)
	endpoint := edge.GetEndpoint(m.Relays[0])
	runStalls := func() {
		for range 4 {
			edge.PauseProcess(600 * time.Millisecond)
			m.AdvanceTime(200 * time.Millisecond)
		}
	}
	runStalls()
	require.Zero(t, endpoint.Link.GetStatistics().SuspensionCount)
	endpoint.IsCut, endpoint.Remote.IsCut = true, true
	runStalls()
	require.True(t, endpoint.Link.IsSuspended())
}

func TestRepeatedPausesDoNotPostponeTheEndOfALease(t *testing.T) {
	for _, nameCount := range []int{1, 10_000} {
		m, edge := startOriginAndEdge(t, nameCount, 0)
		m.Relays[0].Restart()
		for range 2 {
			edge.PauseProcess(2100 * time.Millisecond)
			m.AdvanceTime(300 * time.Millisecond)
		}
		require.Zero(t, edge.CountAnnounced(), "nameCount=%d", nameCount)
	}
}

func TestPauseBehindALongLinkRestartsNoBroadcastOfALargeTable(t *testing.T) {
	for nameCount, delay := range map[int]time.Duration{2000: 50 * time.Millisecond, 8000: 225 * time.Millisecond, 10_000: 350 * time.Millisecond} {
		m, edge := startOriginAndEdge(t, nameCount, delay)
		edge.PauseProcess(6 * time.Second)
		m.AdvanceTime(timing.Lease)
		require.Zero(t, edge.Announcer.GetStatistics().FaultEndCount, "nameCount=%d, delay=%v", nameCount, delay)
	}
}

func TestNewSubscriberOfAResumedRelayGetsNoExpiredBroadcast(t *testing.T) {
	m, edge := startOriginAndEdge(t, 10_000, 0)
	m.Relays[0].Restart()
	edge.PauseProcess(20 * time.Second)
	watcher := edge.AddWatcher("")
	eventCount := len(watcher.ReadEvents())
	m.AdvanceTime(time.Second)
	require.Zero(t, eventCount+len(watcher.ReadEvents()))
}

func TestOneOutageCountsAsOneSuspension(t *testing.T) {
	m, edge := startOriginAndEdge(t, 1, 25*time.Millisecond)
	endpoint := edge.GetEndpoint(m.Relays[0])
	endpoint.SetDelay(4 * time.Second) // Later frames wait behind these.
	m.AdvanceTime(timing.Tick)
	endpoint.SetDelay(25 * time.Millisecond)
	m.AdvanceTime(5 * time.Second)
	require.False(t, endpoint.Link.IsSuspended())
	require.EqualValues(t, 1, endpoint.Link.GetStatistics().SuspensionCount)
}

// A starved relay reports overload before and after a stall, and one that has paused only afterwards.
func TestLinkOfAStarvedPeerIsSuspendedOnlyAfterALongSilence(t *testing.T) {
	for stallCount, isSuspensionExpected := range map[int]bool{1: true, 2: false} {
		m, edge := startOriginAndEdge(t, 1, 0)
		for range stallCount {
			edge.PauseProcess(3 * time.Second)
		}
		endpoint := m.Relays[0].GetEndpoint(edge)
		endpoint.IsCut, endpoint.Remote.IsCut = true, true
		m.AdvanceTime(timing.Lease)
		require.Equal(t, isSuspensionExpected, endpoint.Link.IsSuspended(), "stallCount=%d", stallCount)
		m.AdvanceTime(timing.MaxStarvationExtension + timing.StreamTimeout - timing.Lease)
		require.True(t, endpoint.Link.IsSuspended(), "stallCount=%d", stallCount)
	}
}
