package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A publisher that stays needs this lease for the drain, the restart and its reconnection.
func TestLeaseRunsFromTheEndOfTheRenewalsAtAnyRoundTripOfThePublisher(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 300 * time.Millisecond, 450 * time.Millisecond} {
		for phase := time.Duration(0); phase < timing.Tick; phase += timing.Tick / 5 {
			m := nodetest.NewPath(t, 2, false)
			origin, edge := m.Relays[0], m.Relays[1]
			publisher := origin.AddPublisher()
			publisher.RoundTrip = roundTrip
			publisher.Publish("live")
			m.AdvanceTime(5*time.Second + phase)
			stopTime := m.Now
			origin.Table.StopLocalRenewals()
			origin.Table.LeaveTrees()
			m.AdvanceUntil(2*timing.Lease, "the end of the name", func() bool { return edge.FindAnnounced("live") == nil })
			require.InDelta(t, timing.Lease.Seconds(), (m.Now - stopTime).Seconds(), timing.Resolution.Seconds(), "round trip %v, phase %v", roundTrip, phase)
		}
	}
}
