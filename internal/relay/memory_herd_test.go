package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsReleasedOnceAfterAHerdAndNotDuringSlowGrowth(t *testing.T) {
	for growth, expectedEndCount := range map[int]int{100: 1, 10: 0} {
		var detector herdDetector
		endCount := 0
		for tick := range 200 {
			if _, hasEnded := detector.handleTick(time.Duration(tick)*250*time.Millisecond, min(tick, 100)*growth, 0); hasEnded {
				require.Greater(t, tick, 100)
				endCount++
			}
		}
		require.Equal(t, expectedEndCount, endCount)
	}
}

func TestStarvedRelayReleasesMemoryOnlyAfterItsRecovery(t *testing.T) {
	var detector herdDetector
	detector.handleTick(0, largeTrackCount, starvedLateness)
	_, hasEnded := detector.handleTick(2*releaseDelay, largeTrackCount, starvedLateness)
	require.False(t, hasEnded)
	_, hasEnded = detector.handleTick(3*releaseDelay, largeTrackCount, 0)
	require.True(t, hasEnded)
}
