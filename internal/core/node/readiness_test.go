package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func waitForAllTables(m *nodetest.Mesh, timeout time.Duration, relays ...*nodetest.Relay) {
	m.AdvanceUntil(timeout, "each relay has the table", func() bool {
		return !slices.ContainsFunc(relays, func(r *nodetest.Relay) bool { return !r.HasTable() })
	})
}

func TestTableThatTakesOverTenSecondsIsNotCompleteEarly(t *testing.T) {
	const nameCount = 20_000
	for _, isV1 := range []bool{false, true} {
		m := nodetest.NewMesh(t, 5)
		origin, gateway, edge := m.Relays[0], m.Relays[2], m.Relays[4]
		m.AddLink(0, 1, isV1)
		origin.Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(10 * time.Second)
		m.AddLink(0, 2, isV1).BytesPerSecond = 5000
		origin.GetEndpoint(gateway).SetDelay(400 * time.Millisecond)
		m.AddLink(2, 3, isV1)
		m.AddLink(3, 4, isV1)
		m.AddLink(4, 2, isV1)
		m.AdvanceTime(11 * time.Second)
		require.Less(t, gateway.CountAnnounced(), nameCount)
		m.AdvanceUntil(10*time.Minute, "a relay has the table", func() bool { return gateway.HasTable() || edge.HasTable() })
		require.Equal(t, nameCount, gateway.CountAnnounced(), "isV1 is %v", isV1)
		waitForAllTables(m, time.Second, edge)
		require.Equal(t, nameCount, edge.CountAnnounced(), "isV1 is %v", isV1)
	}
}

func TestRelaysThatStartTogetherDoNotWaitForEachOther(t *testing.T) {
	m := nodetest.NewMesh(t, 8)
	for index, relay := range m.Relays {
		relay.Publish(fmt.Sprint("name", index))
		m.AddLink(index, (index+1)%len(m.Relays), index%2 == 0)
	}
	waitForAllTables(m, time.Second, m.Relays[0])
	require.Equal(t, len(m.Relays), m.Relays[0].CountAnnounced())
	waitForAllTables(m, time.Second, m.Relays...)
}

func TestContinuousStartsDoNotProlongATableTransfer(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	origin, edge := m.Relays[0], m.Relays[2]
	const tableSize = 3000
	origin.Publish(nodetest.GenerateNames(0, tableSize)...)
	m.AddLink(0, 1, true)
	m.AdvanceTime(time.Second)
	m.AddLink(0, 2, true).BytesPerSecond = 40_000
	origin.GetEndpoint(edge).SetDelay(200 * time.Millisecond) // Some starts are always in transit.
	for step := 0; !edge.HasTable(); step++ {
		require.Less(t, time.Duration(step)*nodetest.Step, 25*time.Second)
		origin.Publish(nodetest.GenerateNames(tableSize+10*step, 10)...)
		m.AdvanceTime(nodetest.Step)
	}
	require.GreaterOrEqual(t, edge.CountAnnounced(), tableSize)
	require.Less(t, edge.CountAnnounced(), origin.CountAnnounced())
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
			origin.IsSilent = true
			origin.Table.HandOverRoutes()
			m.AdvanceTime(timing.FreshAge - timing.Tick)
			origin.GetEndpoint(hub).Disconnect()
			if restarted != origin {
				restarted.GetEndpoint(hub).Disconnect()
			}
			restarted.Restart()
			m.AddLink(testCase.restartedIndex, 1, false)
			m.AdvanceTime(testCase.timeout)
			require.NotNil(t, restarted.FindAnnounced("live"))
			require.True(t, restarted.HasTable())
		})
	}
}

func TestSurvivorsDoNotWaitForTheTableOfACrashedPeer(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	crashed, survivor, restarted := m.Relays[0], m.Relays[1], m.Relays[2]
	m.AddLink(0, 1, false)
	waitForAllTables(m, time.Second, survivor)
	crashed.GetEndpoint(survivor).IsCut = true
	m.AdvanceTime(timing.Lease)
	survivor.HandleIsolation()
	survivor.SetExpectingLinks(false)
	m.AddLink(1, 2, false)
	waitForAllTables(m, 2*time.Second, survivor, restarted)
}

func TestSetsThatAPeerWithoutTransitWithholdsAreNotAwaited(t *testing.T) {
	m := nodetest.NewMesh(t, 1)
	origin, edge, gateway := m.Relays[0], m.AddRelay(node.Config{NoTransit: true}), m.AddRelay(node.Config{})
	m.AddLink(0, 1, false)
	origin.Publish("withheld")
	edge.Publish("own")
	m.AdvanceTime(5 * time.Second)
	m.AddLink(1, 2, false)
	waitForAllTables(m, 2*time.Second, gateway)
	require.Equal(t, 1, gateway.CountAnnounced())
}

func TestRelayThatResumesHasNoTableUntilItHasCaughtUp(t *testing.T) {
	const nameCount = 500
	for _, pause := range []time.Duration{timing.LongPause + timing.Tick, 2 * timing.Lease} {
		for _, isV1 := range []bool{false, true} {
			m := nodetest.NewPath(t, 3, isV1)
			origin, paused := m.Relays[0], m.Relays[2]
			m.Relays[1].GetEndpoint(paused).SetDelay(50 * time.Millisecond)
			origin.Publish(nodetest.GenerateNames(0, nameCount)...)
			m.AdvanceTime(3 * time.Second)
			require.True(t, paused.HasTable())
			origin.Publish(nodetest.GenerateNames(nameCount, nameCount)...)
			paused.PauseProcess(pause)
			require.False(t, paused.HasTable(), "pause=%v, isV1=%v", pause, isV1)
			waitForAllTables(m, 3*time.Second, paused)
			require.Equal(t, 2*nameCount, paused.CountAnnounced(), "pause=%v, isV1=%v", pause, isV1)
		}
	}
}
