package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A publisher that stays needs this lease for the restart and its reconnection. Its last evidence
// is a round trip and up to two ticks old: one until the next ping, and one until the next stamp.
func TestLeaseRunsFromTheExitOfADrainingRelayAtAnyRoundTripOfThePublisher(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 300 * time.Millisecond, 450 * time.Millisecond} {
		for phase := time.Duration(0); phase < timing.Tick; phase += timing.Tick / 5 {
			m := nodetest.NewPath(t, 2, false)
			origin, edge := m.Relays[0], m.Relays[1]
			publisher := origin.AddPublisher()
			publisher.RoundTrip = roundTrip
			publisher.Publish("live")
			m.AdvanceTime(5*time.Second + phase)
			origin.Table.HandOverRoutes()
			for range 2 * timing.Lease / nodetest.Step {
				m.AdvanceTime(nodetest.Step)
				require.NotNil(t, edge.FindAnnounced("live"))
			}
			exitTime := m.Now
			origin.GetEndpoint(edge).Disconnect()
			m.AdvanceUntil(2*timing.Lease, "the end of the name", func() bool { return edge.FindAnnounced("live") == nil })
			require.LessOrEqual(t, m.Now-exitTime, timing.Lease+timing.Resolution, "round trip %v, phase %v", roundTrip, phase)
			require.GreaterOrEqual(t, m.Now-exitTime, timing.Lease-roundTrip-2*timing.Tick, "round trip %v, phase %v", roundTrip, phase)
		}
	}
}
