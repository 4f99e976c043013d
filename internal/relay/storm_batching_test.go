package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestOnlyAStormAllowsBatching(t *testing.T) {
	var detector stormDetector
	var now timing.Time
	var workCount uint64
	// measureSecond returns for how long batching is allowed at the end of a second of 10 bursts.
	measureSecond := func(burstCount uint64) (duration time.Duration) {
		for range 10 {
			now, workCount = now+100*time.Millisecond, workCount+burstCount
			duration = detector.recordWork(now, workCount)
		}
		return duration
	}
	require.Zero(t, measureSecond(0), "heartbeats and media")
	require.Zero(t, measureSecond(16), "four times the churn of production")
	require.Positive(t, measureSecond(500))
	require.Less(t, measureSecond(40_000), timing.Tick, "a table leaves no long permission")
	require.Zero(t, measureSecond(4))
}
