package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestOverdueEndsOfAPausePrecedeBulkWorkForAtMostASecond(t *testing.T) {
	for _, readsEnds := range []bool{true, false} {
		m, edge := startOriginAndEdge(t, 1000, 0)
		origin, watcher := m.Relays[0], edge.AddWatcher("")
		require.Len(t, watcher.ReadEvents(), 1000)
		m.Relays = m.Relays[:1]
		origin.Unpublish(nodetest.GenerateNames(0, 1000)...)
		origin.Publish("started")
		m.Relays = append(m.Relays, edge)
		edge.PauseProcess(6 * time.Second)
		m.AdvanceTime(2 * timing.Tick)
		require.Nil(t, edge.FindAnnounced("started"))
		timeout := 3 * timing.Tick
		if readsEnds {
			require.NotContains(t, watcher.ReadEvents()[:1000], "+started")
			timeout = 2 * timing.Resolution
		}
		m.AdvanceUntil(timeout, "the start", func() bool { return edge.FindAnnounced("started") != nil })
	}
}

// The relay loses its processor for 500 ms during its first round, so its first frame leaves that much later.
func TestSlowFirstRoundAfterAPauseRestartsNoBroadcast(t *testing.T) {
	const roundDuration = 500 * time.Millisecond
	for _, isOriginAlive := range []bool{true, false} {
		m, edge := startOriginAndEdge(t, 10_000, 0)
		endpoint, expectedCount := edge.GetEndpoint(m.Relays[0]), 0
		endpoint.IsCut, endpoint.Remote.IsCut = true, true
		edge.PauseProcess(6 * time.Second)
		edge.RecordRoundEnd(m.Now + roundDuration)
		m.AdvanceTime(roundDuration)
		if isOriginAlive {
			endpoint.IsCut, endpoint.Remote.IsCut = false, false
		} else {
			expectedCount = 10_000
		}
		m.AdvanceTime(timing.MaxRenewalTimeout + timing.Resolution - roundDuration)
		require.EqualValues(t, expectedCount, edge.Announcer.GetStatistics().FaultEndCount)
	}
}
