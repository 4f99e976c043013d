package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func addDelayedLink(m *nodetest.Mesh, first, second int, isV1 bool, delay time.Duration) *nodetest.Endpoint {
	e := m.AddLink(first, second, isV1)
	e.SetDelay(delay)
	e.Reconnect() // The links must know their round trip from the start.
	return e
}

func TestNamesCrossARestartedRelayWithoutWaitingForTheChoiceOfParents(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const delay = 450 * time.Millisecond
		m := nodetest.NewPath(t, 5, isV1)
		m.Relays[0].Publish("west")
		m.Relays[4].Publish("east")
		m.Relays[1].GetEndpoint(m.Relays[2]).Disconnect()
		m.Relays[3].GetEndpoint(m.Relays[2]).Disconnect()
		m.Relays[1].GetEndpoint(m.Relays[2]).Remote.IsCut, m.Relays[3].GetEndpoint(m.Relays[2]).Remote.IsCut = true, true
		m.Relays[2].Restart()
		m.AdvanceTime(endLimit)
		require.Nil(t, m.Relays[1].FindAnnounced("east"))

		addDelayedLink(m, 1, 2, isV1, delay)
		addDelayedLink(m, 3, 2, isV1, delay)
		m.AdvanceTime(2 * delay)
		require.Equal(t, 2, m.Relays[2].Table.GetStatistics().RoutedCount)
		m.AdvanceTime(delay + 2*timing.Tick)
		for _, r := range m.Relays {
			require.Equal(t, 2, r.CountAnnounced())
		}
	})
}

func TestRestartedRelayAsksOneOfManyLinksForAllNames(t *testing.T) {
	const peerCount = 8
	m := nodetest.NewPath(t, peerCount, false)
	m.Relays[0].Publish(nodetest.GenerateNames(0, 100)...)
	m.AdvanceTime(time.Second)
	restarted, senders := m.AddRelay(node.Config{}), map[int]bool{}
	for index := range peerCount {
		addDelayedLink(m, index, peerCount, false, 2*nodetest.Step).OnAnnounce = func([]byte) { senders[index] = true }
	}
	m.AdvanceTime(startLimit)
	require.Equal(t, 100, restarted.CountAnnounced())
	require.Equal(t, map[int]bool{0: true}, senders)
}

// The peer may take that session at any moment, and close its own.
func TestSuspendedSessionWithoutAFrameStillWinsASimultaneousDial(t *testing.T) {
	m := nodetest.NewMesh(t, 2)
	lower := m.AddLink(0, 1, false)
	lower.IsCut, lower.Remote.IsCut = true, true
	m.AdvanceTime(link.SimultaneousDialWindow + timing.Tick)
	require.True(t, lower.Link.IsSuspended())
	require.True(t, lower.Link.WinsSimultaneousDial(true))
	require.False(t, lower.Remote.Link.WinsSimultaneousDial(true))
}

func TestPeerLearnsOfAnImprovedPathThatItDoesNotUse(t *testing.T) {
	const origin, improved, alternative, receiver = 0, 1, 2, 3
	m := nodetest.NewMesh(t, 4)
	improvedLink := addDelayedLink(m, origin, improved, false, 400*time.Millisecond)
	direct := addDelayedLink(m, origin, receiver, false, 200*time.Millisecond)
	addDelayedLink(m, origin, alternative, false, 250*time.Millisecond)
	addDelayedLink(m, improved, receiver, false, 200*time.Millisecond)
	fromAlternative := addDelayedLink(m, alternative, receiver, false, 200*time.Millisecond)
	m.Relays[origin].Publish("x")
	m.AdvanceTime(6 * time.Second)
	improvedLink.SetDelay(100 * time.Millisecond)
	m.AdvanceTime(startLimit)

	fromAlternative.OnAnnounce = func([]byte) { t.Error("the receiver has asked for the claims of the slower path") }
	direct.Disconnect()
	m.AdvanceTime(startLimit)
	require.Equal(t, chain.Chain{m.Relays[origin].ID, m.Relays[improved].ID}, m.Relays[receiver].FindAnnounced("x").GetChain())
}
