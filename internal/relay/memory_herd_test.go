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
			if _, hasEnded := detector.handleTick(time.Duration(tick)*250*time.Millisecond, min(tick, 100)*growth); hasEnded {
				require.Greater(t, tick, 100)
				endCount++
			}
		}
		require.Equal(t, expectedEndCount, endCount)
	}
}
