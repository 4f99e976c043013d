package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The samples are those of a player whose downlink falls to 1.2 Mbit/s, and which then selects a lower rendition.
func TestRateEstimateRisesSlowlyOnlyAfterAQueue(t *testing.T) {
	var estimate rateEstimate
	require.EqualValues(t, 500_000, estimate.addSample(500_000, 25*time.Millisecond))
	require.EqualValues(t, 20_000_000, estimate.addSample(20_000_000, 25*time.Millisecond))
	require.EqualValues(t, 1_200_000, estimate.addSample(1_200_000, 200*time.Millisecond))
	require.Less(t, estimate.addSample(5_000_000, 55*time.Millisecond), uint64(1_300_000), "the queue is draining")
	var elapsed time.Duration
	for estimate.addSample(9_000_000, 25*time.Millisecond) < 3_300_000 {
		elapsed += rateSampleInterval
	}
	require.InDelta(t, 20, elapsed.Seconds(), 2)
}
