package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestPublisherReturnsWithoutAGapAfterADrainAndARestart(t *testing.T) {
	for _, reconnectionDelay := range []time.Duration{0, time.Second} {
		t.Run(reconnectionDelay.String(), func(t *testing.T) { runDrainAndRestart(t, reconnectionDelay) })
	}
}

func runDrainAndRestart(t *testing.T, reconnectionDelay time.Duration) {
	const relayCount, delay = 12, 100 * time.Millisecond
	m := nodetest.NewMesh(t, relayCount)
	for index := range relayCount {
		m.AddLink(index, (index+1)%relayCount, false).SetDelay(delay)
	}
	origin := m.Relays[0]
	origin.AddAuthenticatedPublisher("alice", 7).Publish("x")
	m.AdvanceTime(10 * time.Second)
	origin.Table.HandOverRoutes()
	m.AdvanceTime(2000 * time.Millisecond)
	neighborIndexes := []int{1, relayCount - 1}
	for _, index := range neighborIndexes {
		origin.GetEndpoint(m.Relays[index]).Disconnect()
	}
	origin.Restart()
	for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += nodetest.Step {
		if elapsed == reconnectionDelay {
			origin.AddAuthenticatedPublisher("alice", 7).Publish("x")
		}
		if elapsed == 4*delay {
			for _, index := range neighborIndexes {
				m.AddLink(0, index, false).SetDelay(delay)
			}
		}
		m.AdvanceTime(nodetest.Step)
		for index, r := range m.Relays[1:] {
			require.NotNil(t, r.FindAnnounced("x"), "relay %d at %v", index+1, m.Now)
		}
	}
}

func TestRelayThatHasLeftTheTreesRenewsTransitLeasesUntilItsHandover(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	m.Relays[0].Publish("x")
	m.AdvanceTime(time.Second)
	m.Relays[1].Table.LeaveTrees()
	m.AdvanceTime(1500 * time.Millisecond)
	require.Less(t, m.Now-m.Relays[2].FindAnnounced("x").GetHeardAt(), time.Second)
}

func TestRestartLongAfterACrashEndsThePreviousBroadcastsWithTheirLease(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish("x")
	m.AdvanceTime(time.Second)
	origin.GetEndpoint(edge).Disconnect()
	m.AdvanceTime(2500 * time.Millisecond)
	origin.Restart()
	m.AddLink(0, 1, false)
	m.AdvanceTime(1500 * time.Millisecond)
	require.NotNil(t, edge.FindAnnounced("x"))
	m.AdvanceTime(timing.Lease - 4*time.Second)
	require.Nil(t, edge.FindAnnounced("x"))
}

// At the handover the leaf loses its paths, and cancels its request for the origin without names.
func TestLeafDoesNotProlongTheHandoverAfterTheWaitForClients(t *testing.T) {
	for phase := time.Duration(0); phase < 250*time.Millisecond; phase += 50 * time.Millisecond {
		m := nodetest.NewPath(t, 4, false)
		gateway := m.Relays[2].Table
		m.Relays[0].Publish("x")
		m.AdvanceTime(6*time.Second + phase)
		gateway.LeaveTrees()
		m.AdvanceTime(1500 * time.Millisecond)
		gateway.HandOverRoutes()
		m.AdvanceUntil(300*time.Millisecond, "the gateway withdraws its claims", gateway.HasWithdrawn)
	}
}
