package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

func TestMarkOfAStandbyTravelsWithTheNextStamp(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	origin, transit, edge := m.Relays[0], m.Relays[1], m.Relays[2]
	origin.Publish("standby", "live")
	m.AdvanceTime(2*time.Second + nodetest.Step)
	standby, live := edge.FindAnnounced("standby"), edge.FindAnnounced("live")
	sentBytes := origin.GetEndpoint(transit).SentBytes
	origin.Table.Publishers.HandleRole(standby.ID, true)
	m.AdvanceTime(nodetest.Step)
	require.Equal(t, sentBytes, origin.GetEndpoint(transit).SentBytes)
	m.AdvanceTime(2 * time.Second)
	require.Equal(t, live.GetHeardAt()-timing.SlowPublisherLag, standby.GetHeardAt())
}

func TestSnapshotAfterALongCutEndsTheMembersThatHaveLeft(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 2, isV1)
		origin, edge := m.Relays[0], m.Relays[1]
		output := origin.GetEndpoint(edge)
		origin.Publish("ended", "live")
		output.IsCut, output.Remote.IsCut = true, true
		origin.Unpublish("ended")
		m.AdvanceTime(timing.Retention + 5*time.Second)

		output.IsCut, output.Remote.IsCut, output.Remote.ReadBytesPerSecond = false, false, 1 // Only the live set delivers the end.
		m.AdvanceUntil(3*time.Second, "the live name has returned", func() bool { return edge.FindAnnounced("live") != nil })
		require.True(t, edge.Table.Inspect([]byte("ended"))[0].IsEnded)
	})
}

func TestPeerWithoutTheExpediteCapabilityGetsProbes(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		m := nodetest.NewMesh(t, 2)
		standby, edge, output := m.Relays[0], m.Relays[1], m.AddLink(0, 1, true)
		output.EditFrame = func(frame *control.Frame) {
			if frame.Capabilities &^= control.CapabilityStampRequests; !isListed { // The peer runs version 0.4 or 0.3.
				frame.Capabilities &^= control.CapabilityExpedite
			}
		}
		for _, r := range m.Relays {
			r.Publish("x")
			m.AdvanceTime(5 * time.Second)
		}
		var hasProbe, hasRequest bool
		output.Remote.EditFrame = func(frame *control.Frame) {
			const requestHeader = "\x16\x10" // The type and the length.
			hasProbe, hasRequest = hasProbe || len(frame.Probes) > 0, hasRequest || bytes.HasPrefix(frame.LeaseItems, []byte(requestHeader))
		}
		edge.Unpublish("x")
		m.AdvanceTime(time.Second)
		require.Equal(t, standby.ID, edge.FindAnnounced("x").GetOriginID())
		require.Equal(t, []bool{isListed, !isListed}, []bool{hasRequest, hasProbe})
	}
}

func TestPeerWithoutLiveSetsIsRefused(t *testing.T) {
	m := nodetest.NewMesh(t, 2)
	input := m.AddLink(0, 1, true)
	input.Remote.EditFrame = func(frame *control.Frame) { frame.Capabilities = 0 }
	var closeCause error
	input.OnClose = func(cause error) { closeCause = cause }
	m.Relays[1].Publish("x")
	m.AdvanceTime(time.Second)
	require.ErrorIs(t, closeCause, link.ErrUnsupportedRelease)
	require.Zero(t, m.Relays[0].Table.GetStatistics().RecordCount)
}
