package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// newHubOfReleasePeers returns a mesh whose first relay has peerCount links without leases, and its side of those links.
func newHubOfReleasePeers(t *testing.T, peerCount int) (m *nodetest.Mesh, endpoints []*nodetest.Endpoint) {
	m = nodetest.NewMesh(t, 1+peerCount)
	for index := range peerCount {
		endpoints = append(endpoints, m.AddLinkWithoutLeases(0, 1+index))
	}
	m.AdvanceTime(2 * time.Second)
	return m, endpoints
}

func TestOneRoundReadsTheInputThatHoldsTheProofsOfEachLink(t *testing.T) {
	const peerCount, nameCount = 20, 300
	m, inputs := newHubOfReleasePeers(t, peerCount)
	hub := m.Relays[0]
	for index, edge := range m.Relays[1:] {
		edge.Publish(nodetest.GenerateNames(index*nameCount, nameCount)...)
	}
	m.AdvanceTime(2 * time.Second)

	for index, input := range inputs {
		input.ReadBytesPerSecond = 1
		m.Relays[1+index].Unpublish(nodetest.GenerateNames(index*nameCount, nameCount-1)...)
	}
	m.AdvanceTime(2 * timing.Tick)
	for _, input := range inputs {
		input.ReadBytesPerSecond = 0
		input.Link.HandleAnnounceReadable()
	}
	hub.Run()
	require.Equal(t, peerCount, hub.CountAnnounced())
}

func TestInputThatHoldsProofsDoesNotStarveClaims(t *testing.T) {
	m, endpoints := newHubOfReleasePeers(t, 1)
	hub, input, names := m.Relays[0], endpoints[0], nodetest.GenerateNames(0, 5000)
	m.Relays[1].Publish(names...)
	m.AdvanceTime(2 * time.Second)
	input.ReadBytesPerSecond = 1
	m.Relays[1].Unpublish(names[1:]...)
	m.AdvanceTime(2 * timing.Tick)

	input.ReadBytesPerSecond = 0
	input.Link.HandleAnnounceReadable()
	claimCount := 0
	input.OnAnnounce = func(data []byte) { claimCount += len(nodetest.DecodeAnnouncements(t, data)) }
	for _, name := range nodetest.GenerateNames(len(names), 300) {
		require.NoError(t, hub.Session.Publish([]byte(name), 0))
	}
	hub.Run()
	require.Equal(t, 300, claimCount)
}

func TestOneRoundWritesEndsToEachLink(t *testing.T) {
	m, outputs := newHubOfReleasePeers(t, 20)
	hub, names, endCount := m.Relays[0], nodetest.GenerateNames(0, 300), 0
	hub.Publish(names...)
	for _, output := range outputs {
		output.OnAnnounce = func(data []byte) { endCount += len(nodetest.DecodeAnnouncements(t, data)) }
	}
	for _, name := range names {
		hub.Session.Unpublish([]byte(name))
	}
	hub.Run()
	require.Equal(t, len(outputs)*len(names), endCount)
}

// newEdgeWithTwoGateways returns an origin without leases, two gateways and an edge, with the gateways' outputs to that edge. It uses the first.
func newEdgeWithTwoGateways(t *testing.T, hasEdgeLeases bool) (m *nodetest.Mesh, used, spare *nodetest.Endpoint) {
	m = nodetest.NewMesh(t, 4)
	addGateway := func(index int) *nodetest.Endpoint {
		if m.AddLinkWithoutLeases(0, index); hasEdgeLeases {
			return m.AddLink(index, 3, true)
		}
		return m.AddLinkWithoutLeases(index, 3)
	}
	used, spare = addGateway(1), addGateway(2)
	spare.Remote.Link.SetPolicy(5*time.Millisecond, false)
	return m, used, spare
}

func TestClaimsThatSaveALeasePassAStormOfStarts(t *testing.T) {
	for _, hasEdgeLeases := range []bool{true, false} {
		m, used, spare := newEdgeWithTwoGateways(t, hasEdgeLeases)
		m.Relays[0].Publish(nodetest.GenerateNames(0, 500)...)
		m.AdvanceTime(70 * time.Second)

		spare.Remote.ReadBytesPerSecond = 150_000
		m.Relays[2].Publish(nodetest.GenerateNames(500, 20_000)...)
		used.Disconnect()
		m.AdvanceTime(2 * timing.Lease)
		requireNoFalseEnds(t, m.Relays[3])
	}
}

func TestStartPassesClaimsThatSaveALease(t *testing.T) {
	m, used, spare := newEdgeWithTwoGateways(t, true)
	m.Relays[0].Publish(nodetest.GenerateNames(0, 20_000)...)
	m.AdvanceTime(8 * time.Second)

	spare.BytesPerSecond = 100_000
	used.Disconnect()
	m.AdvanceTime(2 * timing.Tick)
	m.Relays[2].Publish("new")
	m.AdvanceUntil(time.Second, "the start has arrived", func() bool { return m.Relays[3].FindAnnounced("new") != nil })
}

func TestRepairsFollowTheRateOfASlowPeer(t *testing.T) {
	for _, hasEdgeLeases := range []bool{true, false} {
		m, used, spare := newEdgeWithTwoGateways(t, hasEdgeLeases)
		m.Relays[0].Publish(nodetest.GenerateNames(0, 5000)...)
		m.AdvanceTime(8 * time.Second)
		spare.Remote.ReadBytesPerSecond = 1
		m.Relays[2].Publish("unread")
		m.AdvanceTime(2 * time.Second)

		sentBytes := spare.SentBytes
		used.Disconnect()
		m.AdvanceTime(time.Second)
		require.InDelta(t, 64<<10, spare.SentBytes-sentBytes, 32<<10, "hasEdgeLeases=%v", hasEdgeLeases)
	}
}

func TestLateRelayDoesNotPauseRepairs(t *testing.T) {
	const nameCount = 20_000
	m, used, spare := newEdgeWithTwoGateways(t, false)
	m.Relays[0].Publish(nodetest.GenerateNames(0, nameCount)...)
	m.AdvanceTime(8 * time.Second)
	runLateRounds(m, 4)
	sentBytes := spare.SentBytes
	used.Disconnect()
	runLateRounds(m, 1)
	require.Greater(t, spare.SentBytes-sentBytes, 256<<10, "a whole window")
}

func TestLateRelayKeepsReadingClaimsIfLeasesDependOnProofs(t *testing.T) {
	m, _ := newHubOfReleasePeers(t, 1)
	origin, edge := m.Relays[0], m.Relays[1]
	watcher := edge.AddWatcher("")
	origin.Publish("first", "second")
	require.Len(t, watcher.ReadEvents(), 2)
	origin.Unpublish("first")
	runLateRounds(m, 1)
	origin.Unpublish("second")
	require.Nil(t, edge.FindAnnounced("second"))
}

func TestRelayDefersClaimsForOneLeaseWhileItsProofsAreLate(t *testing.T) {
	const stormSize = 5000
	m := newMeshWithLateRelay(t, 3, tickLateness)
	r, reader, input := m.Relays[0], m.Relays[2], m.AddLinkWithoutLeases(0, 1)
	m.AddLinkWithoutLeases(0, 2)
	m.Relays[1].Publish("live")
	m.AdvanceTime(2 * time.Second)
	for !r.Table.IsDeferringClaims() {
		require.Less(t, input.Remote.Delay, timing.FreshAge)
		input.Remote.Delay += 150 * time.Millisecond
		m.AdvanceTime(timing.Tick)
	}
	m.AdvanceTime(time.Second)

	r.Publish("single")
	require.NotNil(t, reader.FindAnnounced("single"))
	r.Publish(nodetest.GenerateNames(0, stormSize)...)
	m.AdvanceTime(time.Second)
	require.Less(t, reader.CountAnnounced(), stormSize/10)
	m.AdvanceUntil(timing.Lease, "the storm has arrived", func() bool { return reader.CountAnnounced() == stormSize+2 })
}

func TestProbeOfAFollowedChainCausesNoReview(t *testing.T) {
	m, output := newPathBehindRelease(t)
	m.Relays[0].Publish("live")
	m.AdvanceTime(2 * time.Second)
	output.Link.GetPeer().HandleProbe(control.Probe{Key: chain.Chain{m.Relays[0].ID}.ComputeKey(), RequiredAt: m.Now - time.Second})
	require.False(t, m.Relays[1].Table.NeedsReview())

	proofCount := 0
	output.EditFrame = func(frame *control.Frame) { proofCount += len(frame.Proofs) }
	m.RunUntilIdle()
	require.Equal(t, 1, proofCount)
}

func TestEquallyFastParentWithLeasesIsPreferred(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		m := nodetest.NewMesh(t, 4)
		m.AddLinkWithoutLeases(0, 1)
		m.AddLinkWithoutLeases(1, 3)
		m.AddLinkWithoutLeases(0, 2)
		m.Relays[0].Publish("live")
		m.AdvanceTime(2 * time.Second)
		leased := m.AddLink(3, 2, false)
		leased.SetDelay(delay)
		m.AdvanceTime(2 * time.Second)
		require.Equal(t, delay == 0, m.Relays[3].FindAnnounced("live").GetOwner() == leased, "delay=%v", delay)
	}
}

func TestWindowTowardsTheFirstReleaseFollowsOnlyThatPeersLoad(t *testing.T) {
	for _, isPeerSlow := range []bool{false, true} {
		m := nodetest.NewMesh(t, 2)
		r, output := m.Relays[0], m.AddLinkWithoutLeases(0, 1)
		output.SetDelay(100 * time.Millisecond)
		m.AdvanceTime(2 * time.Second)
		if isPeerSlow {
			output.Remote.ReadBytesPerSecond = 1
		}
		r.Publish("first")
		m.AdvanceTime(2 * time.Second)

		sentBytes := output.SentBytes
		for _, name := range nodetest.GenerateNames(0, 15_000) {
			require.NoError(t, r.Session.Publish([]byte(name), 0))
		}
		for !isPeerSlow && m.Now%timing.Tick < output.Delay { // Each round takes a step and leaves work over, until the peer's heartbeat arrives.
			m.Now += nodetest.Step
			r.Advance(m.Now)
			r.Run()
		}
		require.Equal(t, !isPeerSlow, r.IsOverloaded())
		m.AdvanceTime(output.Delay)
		require.Equal(t, isPeerSlow, output.SentBytes-sentBytes < 512<<10, "isPeerSlow=%v, sent %d bytes", isPeerSlow, output.SentBytes-sentBytes)
	}
}

func TestPreferenceForLeasesAddsNoHop(t *testing.T) {
	m := nodetest.NewMesh(t, 3)
	direct := m.AddLinkWithoutLeases(2, 0)
	direct.SetDelay(4 * time.Millisecond)
	m.AddLinkWithoutLeases(0, 1)
	m.AddLink(1, 2, false)
	m.Relays[0].Publish("live")
	m.AdvanceTime(2 * time.Second)
	require.Len(t, m.Relays[2].FindAnnounced("live").GetChain(), 1)
}

// While a mesh starts, the first path from an origin can be long and deep, and only ever improves.
func TestDeepPathOfAnOriginWithoutNamesCausesNoEarlyRequestForFewestHops(t *testing.T) {
	m, endpoints := newHubOfReleasePeers(t, 1)
	endpoints[0].EditFrame = func(frame *control.Frame) {
		for _, distance := range frame.Distances {
			require.False(t, distance.NeedsShortest)
		}
	}
	for _, depth := range []uint8{chain.MaxHops + 1, 5} {
		for index := range uint64(chain.MaxHops + 1) {
			endpoints[0].Link.GetPeer().HandleDistance(control.Distance{OriginID: 1<<41 + index, Cost: 30 * uint16(depth), Depth: depth})
		}
		m.AdvanceTime(2 * time.Second)
	}
}

// Stamps need 16 links, but the route crosses the first release and has one.
func TestStampsAtTheHopLimitCauseNoRequestForFewestHopsBesideAShortRoute(t *testing.T) {
	m := nodetest.NewMesh(t, chain.MaxHops+1)
	m.AddLinkWithoutLeases(0, chain.MaxHops)
	for index := range chain.MaxHops {
		m.AddLink(index, index+1, false)
	}
	m.AdvanceTime(2 * time.Second)
	m.Relays[0].Publish("live")
	m.AdvanceTime(10 * time.Second)
	require.False(t, m.Relays[0].Table.Inspect([]byte("live"))[0].NeedsShortest)
}
