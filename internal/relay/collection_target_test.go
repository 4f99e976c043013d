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
		{2 * starvedLateness, false, true, starvedCollectionPercent},
		{starvedLateness, false, false, starvedCollectionPercent},
		{starvedLateness, true, true, garbageCollectionPercent},
		{0, false, false, garbageCollectionPercent},
	} {
		percent, hasChanged := target.updatePercent(step.peakLateness, false, step.isMemoryScarce)
		require.Equal(t, step.expectedPercent, percent, "step %d", index)
		require.Equal(t, step.hasChanged, hasChanged, "step %d", index)
	}
}
