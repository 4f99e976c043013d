package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// newPathBehindRelease returns three relays in a line whose first link has no leases, and the second relay's side of the other link.
func newPathBehindRelease(t *testing.T) (*nodetest.Mesh, *nodetest.Endpoint) {
	m := nodetest.NewMesh(t, 3)
	m.AddLinkWithoutLeases(0, 1)
	output := m.AddLink(1, 2, true)
	m.AdvanceTime(2 * time.Second)
	return m, output
}

func requireNoFalseEnds(t *testing.T, r *nodetest.Relay) {
	t.Helper()
	require.Zero(t, r.Announcer.GetStatistics().FaultEndCount, "false ends")
}

func TestStormOfStartsDelaysNoProofAtASlowReader(t *testing.T) {
	const stormSize = 30_000
	m, output := newPathBehindRelease(t)
	origin, reader, endingNames := m.Relays[0], m.Relays[2], nodetest.GenerateNames(stormSize, 100)
	origin.Publish(append(endingNames, "live")...)
	output.SetDelay(150 * time.Millisecond)
	output.Remote.ReadBytesPerSecond = 200_000
	m.AdvanceTime(time.Second)

	m.Relays[1].Publish(nodetest.GenerateNames(0, stormSize)...)
	for _, name := range endingNames {
		m.AdvanceTime(100 * time.Millisecond)
		origin.Unpublish(name)
	}
	m.AdvanceUntil(10*time.Second, "the storm has arrived", func() bool { return reader.CountAnnounced() == stormSize+1 })
	requireNoFalseEnds(t, reader)
}

func TestProofWaitsOnlyForTheEndsOfItsOwnOrigin(t *testing.T) {
	m, output := newPathBehindRelease(t)
	reader, other := m.Relays[2], m.AddRelay(node.Config{})
	m.AddLinkWithoutLeases(3, 1)
	m.Relays[0].Publish("live")
	other.Publish("ending", "other")
	m.AdvanceTime(2 * time.Second)

	output.Remote.ReadBytesPerSecond = 1
	other.Unpublish("ending")
	m.AdvanceTime(timing.Lease + timing.Tick)
	require.Nil(t, reader.FindAnnounced("ending"))
	require.NotNil(t, reader.FindAnnounced("live"))
}

func TestWithdrawalThatWithholdsProofsPassesAStormOfStarts(t *testing.T) {
	m, output := newPathBehindRelease(t)
	reader, silent := m.Relays[2], m.Relays[0].AddPublisher()
	m.Relays[0].Publish("live")
	silent.Publish("silent")
	m.AdvanceTime(time.Second)

	output.BytesPerSecond, silent.IsSilent = 50_000, true
	m.Relays[1].Publish(nodetest.GenerateNames(0, 10_000)...)
	m.AdvanceTime(8 * time.Second)
	require.Nil(t, reader.FindAnnounced("silent"))
	require.EqualValues(t, 1, reader.Announcer.GetStatistics().FaultEndCount)
}

func TestClaimsThatAwaitTheirReplacementKeepTheirLease(t *testing.T) {
	const nameCount = 5000
	for _, isOriginAlive := range []bool{true, false} {
		m := nodetest.NewMesh(t, 4)
		origin, edge := m.Relays[0], m.Relays[3]
		direct, detour := m.AddLink(0, 2, false), m.AddLink(0, 1, false)
		m.AddLink(1, 2, false)
		output := m.AddLinkWithoutLeases(2, 3)
		origin.Publish(nodetest.GenerateNames(0, nameCount)...)
		m.AdvanceTime(8 * time.Second)
		require.Equal(t, nameCount, edge.CountAnnounced())

		output.BytesPerSecond = 50_000
		direct.Disconnect()
		m.AdvanceTime(time.Second)
		if isOriginAlive {
			m.AdvanceUntil(20*time.Second, "all claims are replaced", func() bool { return !output.Link.HasOutput() })
			requireNoFalseEnds(t, edge)
			continue
		}
		detour.IsCut, detour.Remote.IsCut = true, true
		m.AdvanceUntil(timing.Lease+timing.Tick, "the dead origin's names have ended", func() bool { return edge.CountAnnounced() == 0 })
	}
}

func TestEndsToAllPeersPrecedeClaims(t *testing.T) {
	const peerCount, nameCount = 10, 2000
	m := nodetest.NewMesh(t, 1+peerCount)
	hub, endCount, earlyClaimCount := m.Relays[0], 0, 0
	var outputs []*nodetest.Endpoint
	for index := range peerCount {
		outputs = append(outputs, m.AddLinkWithoutLeases(0, 1+index))
	}
	names := nodetest.GenerateNames(0, 2*nameCount)
	hub.Publish(names[:nameCount]...)
	m.AdvanceTime(2 * time.Second)

	for _, output := range outputs {
		output.OnAnnounce = func(data []byte) {
			for _, message := range nodetest.DecodeAnnouncements(t, data) {
				if !message.Active {
					endCount++
				} else if endCount < peerCount*nameCount {
					earlyClaimCount++
				}
			}
		}
	}
	for _, name := range names[:nameCount] {
		hub.Session.Unpublish([]byte(name))
	}
	hub.Publish(names[nameCount:]...)
	require.Equal(t, peerCount*nameCount, endCount)
	require.Less(t, earlyClaimCount, endCount/8)
}

func TestRoutineProofCausesNoReview(t *testing.T) {
	m, _ := newPathBehindRelease(t)
	r := m.Relays[1]
	m.Relays[0].Publish("live")
	m.AdvanceTime(2 * timing.Lease)
	requireNoFalseEnds(t, m.Relays[2])

	r.GetEndpoint(m.Relays[0]).Link.GetPeer().HandleProof(control.Proof{Key: chain.EmptyKey, ProvenAt: m.Now, HeardAt: m.Now})
	require.Equal(t, m.Now, r.FindAnnounced("live").GetHeardAt())
	require.False(t, r.Table.NeedsReview())
}
