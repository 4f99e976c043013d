package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStarvedRelayPostponesGarbageCollectionUnlessMemoryIsScarce(t *testing.T) {
	var target collectionTarget
	for index, step := range []struct {
		peakLateness               time.Duration
		isMemoryScarce, hasChanged bool
		expectedPercent            int
	}{
		{10 * time.Millisecond, false, false, garbageCollectionPercent},
		{100 * time.Millisecond, false, true, starvedCollectionPercent},
		{50 * time.Millisecond, false, false, starvedCollectionPercent},
		{50 * time.Millisecond, true, true, garbageCollectionPercent},
		{0, false, false, garbageCollectionPercent},
	} {
		percent, hasChanged := target.updatePercent(step.peakLateness, false, step.isMemoryScarce)
		require.Equal(t, step.expectedPercent, percent, "step %d", index)
		require.Equal(t, step.hasChanged, hasChanged, "step %d", index)
	}
}
