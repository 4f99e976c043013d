package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStarvedRelayPostponesGarbageCollectionUnlessMemoryIsScarce(t *testing.T) {
	var target collectionTarget
	for index, step := range []struct {
		now, schedulingDelay       time.Duration
		isMemoryScarce, hasChanged bool
		expectedPercent            int
	}{
		{0, 10 * time.Millisecond, false, false, garbageCollectionPercent},
		{time.Second, 100 * time.Millisecond, false, true, starvedCollectionPercent},
		{2 * time.Second, 0, false, false, starvedCollectionPercent},
		{3 * time.Second, 0, true, true, garbageCollectionPercent},
		{6 * time.Second, 0, false, false, garbageCollectionPercent},
	} {
		percent, hasChanged := target.updatePercent(step.now, step.schedulingDelay, false, func() bool { return step.isMemoryScarce })
		require.Equal(t, step.expectedPercent, percent, "step %d", index)
		require.Equal(t, step.hasChanged, hasChanged, "step %d", index)
	}
}
