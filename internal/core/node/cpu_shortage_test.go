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

// newMeshWithLateRelay returns relayCount relays. The ticks of the first fall between two steps, and run lateness late.
func newMeshWithLateRelay(t *testing.T, relayCount int, lateness time.Duration) *nodetest.Mesh {
	m := nodetest.NewMesh(t, 0)
	m.Now = timing.Tick - lateness
	m.AddRelay(node.Config{})
	for m.Now = timing.Tick; len(m.Relays) < relayCount; {
		m.AddRelay(node.Config{})
	}
	m.Relays[0].Advance(m.Now)
	return m
}

const tickLateness = 20 * time.Millisecond

func TestRelayThatIsShortOfCPUKeepsARouteWhoseProofsAreOnlyLate(t *testing.T) {
	for _, lateness := range []time.Duration{0, tickLateness} {
		m := newMeshWithLateRelay(t, 3, lateness)
		r, input := m.Relays[0], m.AddLinkWithoutLeases(0, 1)
		m.AddLinkWithoutLeases(1, 2)
		backup := m.AddLinkWithoutLeases(0, 2)
		backup.Link.SetPolicy(0, true)
		m.AdvanceTime(2 * time.Second)
		m.Relays[1].Publish("live")
		m.AdvanceTime(2 * time.Second)

		rerouteCount := r.Table.GetStatistics().RerouteCount
		for input.Remote.Delay < timing.FreshAge {
			input.Remote.Delay += 100 * time.Millisecond
			m.AdvanceTime(timing.Tick)
		}
		m.AdvanceTime(5 * time.Second)
		requireNoFalseEnds(t, r)
		require.Equal(t, lateness == 0, r.Table.GetStatistics().RerouteCount > rerouteCount, "lateness=%v", lateness)

		input.IsCut, input.Remote.IsCut = true, true
		m.AdvanceUntil(3*time.Second, "the route has left the failed link", func() bool {
			return r.FindAnnounced("live") != nil && r.FindAnnounced("live").GetOwner() == backup
		})
	}
}

func TestRelayThatIsShortOfCPUForwardsOneProbePerInterval(t *testing.T) {
	const duration = 2 * time.Second
	m := newMeshWithLateRelay(t, 3, tickLateness)
	r, origin := m.Relays[0], m.Relays[1]
	m.AddLinkWithoutLeases(0, 1).SetDelay(100 * time.Millisecond)
	output := m.AddLinkWithoutLeases(0, 2)
	origin.Publish("live")
	m.AdvanceTime(3 * time.Second)

	probeCount := r.Table.GetStatistics().ProbeCount
	for range duration / nodetest.Step {
		output.Link.GetPeer().HandleProbe(control.Probe{Key: chain.Chain{origin.ID}.ComputeKey(), RequiredAt: m.Now})
		m.AdvanceTime(nodetest.Step)
	}
	require.EqualValues(t, duration/timing.ProbeInterval, r.Table.GetStatistics().ProbeCount-probeCount)
}

func TestRelayThatIsShortOfCPURequestsNoShortestRoutesForADetour(t *testing.T) {
	for _, lateness := range []time.Duration{0, tickLateness} {
		m := newMeshWithLateRelay(t, 2, lateness)
		r, input := m.Relays[0], m.AddLinkWithoutLeases(0, 1)
		m.AdvanceTime(2 * time.Second)

		detour := make(chain.Chain, chain.MaxHops)
		for index := range detour {
			detour[index] = 1<<41 + uint64(index)
		}
		detour[chain.MaxHops-1] = m.Relays[1].ID
		input.Link.GetPeer().HandleDistance(control.Distance{OriginID: detour[0], Cost: 50, Depth: 5})
		input.Link.GetPeer().HandleClaim(detour, 1<<52, []byte("live"))
		m.AdvanceTime(time.Second)
		require.Equal(t, lateness == 0, r.Table.Inspect([]byte("live"))[0].NeedsShortest, "lateness=%v", lateness)
	}
}
