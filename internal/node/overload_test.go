package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/link"
	"github.com/relaymesh/relaymesh/internal/routing"
)

// advanceLate moves now to the next tick. Every second one is late by lateness.
func advanceLate(now *time.Duration, lateness time.Duration) {
	tickCount := *now/routing.TickInterval + 1
	*now = tickCount*routing.TickInterval + tickCount%2*lateness
}

func TestLinkTimeoutDoublesWhileTicksAreLate(t *testing.T) {
	measureTimeout := func(lateness time.Duration) time.Duration {
		m := newMesh(t, 1)
		silent := m.nodes[0].AddLink(link.Config{
			PeerID: getRelayID(1), Wake: func() {},
			GetLastAcknowledgement: func() time.Duration { return 0 }, GetMinRoundTrip: func() time.Duration { return 0 },
		})
		for !silent.IsSuspended() {
			advanceLate(&m.now, lateness)
			m.nodes[0].Advance(m.now)
		}
		return m.now
	}
	require.Equal(t, 1250*time.Millisecond, measureTimeout(0))
	require.Equal(t, 2500*time.Millisecond, measureTimeout(50*time.Millisecond))
}

func TestRelayWithLateTicksForwardsOneProbeOfSeveral(t *testing.T) {
	countForwardedProbes := func(lateness time.Duration) uint64 {
		m := newMesh(t, 2)
		m.addLink(0, 1, false)
		m.publish(0, "live")
		for m.now < 4*time.Second {
			advanceLate(&m.now, lateness)
			m.publishers[0].HandleHeard(m.now)
			m.nodes[0].Advance(m.now)
			m.nodes[1].Advance(m.now)
			m.deliverOutput()
		}
		table := m.nodes[1].GetTable()
		downstream := table.AddPeer(routing.PeerConfig{ID: getRelayID(2), Wake: func() {}})
		key := table.RefreshRouteProof(table.FindShown([]byte("live")), time.Hour).Key
		initialCount := table.GetStatistics().ProbeCount
		for range 5 {
			m.now += time.Millisecond
			m.nodes[1].Advance(m.now)
			downstream.HandleProbe(routing.Probe{Key: key, RequiredAt: m.now})
			m.deliverOutput()
		}
		return table.GetStatistics().ProbeCount - initialCount
	}
	require.EqualValues(t, 5, countForwardedProbes(0))
	require.EqualValues(t, 1, countForwardedProbes(50*time.Millisecond))
}
