package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestTableIsBeingReceivedUntilItsLastNameIsAnnounced(t *testing.T) {
	const nameCount, delay = 2000, 400 * time.Millisecond
	for _, isV1 := range []bool{false, true} {
		m := nodetest.NewMesh(t, 2)
		origin, edge := m.Relays[0], m.Relays[1]
		origin.Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(2 * timing.NewPublicationAge)
		m.AddLink(0, 1, isV1).BytesPerSecond = 10_000 // A live set shows what a slow link still owes.
		origin.GetEndpoint(edge).SetDelay(delay)
		m.AdvanceUntil(5*time.Second, "a claim has arrived", func() bool { return edge.Table.GetStatistics().RecordCount > 0 })
		m.AdvanceUntil(time.Minute, "the table has been received", func() bool { return !edge.Table.IsReceivingTable() })
		require.Equal(t, nameCount, edge.CountAnnounced(), "isV1 is %v", isV1)
	}
}

// The peer still offers the live set of an origin that has exited, but no claim of its members.
func TestTableIsCompleteWithoutTheClaimsOfAProcessThatHasExited(t *testing.T) {
	for name, testCase := range map[string]struct {
		restartedIndex int
		timeout        time.Duration
	}{"own predecessor": {0, 2 * timing.Tick}, "other relay": {2, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			m := nodetest.NewPath(t, 3, false)
			origin, hub, restarted := m.Relays[0], m.Relays[1], m.Relays[testCase.restartedIndex]
			origin.Publish("exited")
			hub.Publish("live")
			m.AdvanceTime(2 * timing.NewPublicationAge)
			origin.Table.StopLocalRenewals()
			origin.Table.HandOverRoutes()
			m.AdvanceTime(timing.FreshAge - timing.Tick)
			origin.GetEndpoint(hub).Disconnect()
			if restarted != origin {
				restarted.GetEndpoint(hub).Disconnect()
			}
			restarted.Restart()
			restarted.Table.Leases.HandlePredecessorDrain()
			m.AddLink(testCase.restartedIndex, 1, false)
			m.AdvanceTime(testCase.timeout)
			require.NotNil(t, restarted.FindAnnounced("live"))
			for range 12 {
				restarted.Table.Tick(false) // A relay reads its readiness between a tick and the release of the queued reviews.
				require.False(t, restarted.Table.IsReceivingTable())
				m.AdvanceTime(timing.Tick)
			}
		})
	}
}
