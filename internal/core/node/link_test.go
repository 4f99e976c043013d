package node_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestStormCostsAtMostThreeBytesPerEndUntilItIsDelivered(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const nameCount, endCount = 40_000, 5000
		m, names := nodetest.NewPath(t, 3, isV1), nodetest.GenerateNames(0, nameCount)
		m.Relays[0].Publish(names...)
		m.AdvanceTime(3 * time.Second)
		watcher := m.Relays[2].AddWatcher("")
		require.Len(t, watcher.ReadEvents(), nameCount)

		var endedNames, expected []string
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(nameCount)[:endCount] {
			endedNames, expected = append(endedNames, names[index]), append(expected, "-"+names[index])
		}
		sender := m.Relays[1].GetEndpoint(m.Relays[2])
		sender.SentBytes = 0
		m.Relays[0].Unpublish(endedNames...)
		require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(watcher.ReadEvents())))
		require.LessOrEqual(t, sender.SentBytes, 3*endCount)
	})
}

func TestOneWayCutSuspendsBothSidesBeforeTheBroadcastEnds(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for cutIndex := range 2 {
			m := nodetest.NewPath(t, 2, isV1)
			m.Relays[0].Publish("x")
			m.AdvanceTime(5 * time.Second)
			cut := m.Relays[cutIndex].GetEndpoint(m.Relays[1-cutIndex])
			cut.IsCut = true

			m.AdvanceTime(timing.AcknowledgementTimeout - timing.Tick)
			require.False(t, cut.Link.IsSuspended() || cut.Remote.Link.IsSuspended())
			m.AdvanceTime(timing.Tick)
			require.True(t, cut.Link.IsSuspended() && cut.Remote.Link.IsSuspended())
			require.NotNil(t, m.Relays[1].FindAnnounced("x"))
			m.AdvanceTime(endLimit - timing.AcknowledgementTimeout)
			require.Nil(t, m.Relays[1].FindAnnounced("x"))

			cut.IsCut = false
			m.AdvanceTime(startLimit)
			require.EqualValues(t, 2, m.Relays[1].Announcer.GetStatistics().StartCount)
		}
	})
}

func TestRouteFollowsDelayCostAndBackupPolicy(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 3, isV1)
		origin, transit, edge := m.Relays[0], m.Relays[1], m.Relays[2]
		origin.Publish("x")
		requireChain := func(expected ...uint64) {
			t.Helper()
			m.AdvanceTime(2 * time.Second)
			require.Equal(t, chain.Chain(expected), edge.FindAnnounced("x").GetChain())
		}
		direct := m.AddLink(2, 0, isV1)
		direct.SetDelay(nodetest.Step)
		requireChain(origin.ID, transit.ID)
		direct.SetDelay(0)
		requireChain(origin.ID)
		direct.Link.SetPolicy(20*time.Millisecond, false)
		requireChain(origin.ID, transit.ID)
		direct.Link.SetPolicy(0, true)
		requireChain(origin.ID, transit.ID)
		transit.GetEndpoint(origin).Disconnect()
		requireChain(origin.ID)
		transit.GetEndpoint(origin).Reconnect()
		requireChain(origin.ID, transit.ID)
		require.EqualValues(t, 1, edge.Announcer.GetStatistics().StartCount)
	})
}

func TestLeaseDoesNotCrossARelayWithoutTransit(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 2, isV1)
		leaf := m.AddRelay(node.Config{NoTransit: true})
		m.AddLink(0, 2, isV1)
		m.AddLink(1, 2, isV1)
		m.Relays[0].Publish("x")
		leaf.Publish("own")
		m.AdvanceTime(startLimit)
		require.Equal(t, 2, m.Relays[1].CountAnnounced())

		m.Relays[0].GetEndpoint(m.Relays[1]).Disconnect()
		m.AdvanceTime(endLimit)
		require.Nil(t, m.Relays[1].FindAnnounced("x"))
		require.NotNil(t, m.Relays[1].FindAnnounced("own"))
		require.Equal(t, 2, leaf.CountAnnounced())
	})
}

// The links are replaced and their costs change, so distances are sent again and again.
func TestRequestForFewestHopsExpiresWhileDistancesChange(t *testing.T) {
	m := nodetest.NewPath(t, chain.MaxHops+2, false)
	origin, neighbor := m.Relays[0], m.Relays[1]
	origin.Publish("x")
	m.AdvanceTime(startLimit)
	needsShortest := func() bool { return neighbor.Table.Inspect([]byte("x"))[0].NeedsShortest }
	require.True(t, needsShortest())
	require.NotNil(t, m.Relays[chain.MaxHops].FindAnnounced("x"))
	require.Nil(t, m.Relays[chain.MaxHops+1].FindAnnounced("x"))

	m.Relays[3].GetEndpoint(m.Relays[4]).Disconnect()
	for second := range timing.ShortestDuration/time.Second + 1 {
		neighbor.GetEndpoint(m.Relays[2]).Reconnect()
		neighbor.GetEndpoint(origin).Link.SetPolicy(second%2*100*time.Millisecond, false)
		m.AdvanceTime(time.Second)
	}
	require.False(t, needsShortest())
}

func TestTombstonesStopGrowingInAnEndlessStorm(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const namesPerTick = 100
		m := nodetest.NewPath(t, 3, isV1)
		for tickCount := range int(4 * timing.Retention / timing.Tick) {
			names := nodetest.GenerateNames(tickCount*namesPerTick, namesPerTick)
			m.Relays[0].Publish(names...)
			m.AdvanceTime(timing.Tick)
			m.Relays[0].Unpublish(names...)
		}
		for _, r := range m.Relays {
			require.Less(t, r.Table.GetStatistics().RecordCount, namesPerTick*int((timing.Retention+2*time.Second)/timing.Tick))
		}
	})
}
