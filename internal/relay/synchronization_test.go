package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/timing"
)

func TestTableThatTakesOverTenSecondsIsNotCompleteEarly(t *testing.T) {
	var s synchronization
	for range 15 * time.Second / timing.Tick {
		s.hasTickHeartbeat, s.tickBytes = true, 2*quietTickBytes
		s.handleTick(100*time.Millisecond, false)
		require.False(t, s.isComplete(), "the table counts as complete while its transfer continues")
	}
}

func TestOnlyATransferCountsAsTableGrowth(t *testing.T) {
	for name, testCase := range map[string]struct {
		getNameCount func(tickIndex int) int
		isGrowing    bool
	}{
		"transfer of 20 names a second": {func(tickIndex int) int { return 5 * tickIndex }, true},
		"stalled transfer":              {func(tickIndex int) int { return min(100*tickIndex, 3000) }, false},
		"churn or reconnections":        {func(tickIndex int) int { return 1000 * (tickIndex % 12) }, false},
		"single starts, small table":    {func(tickIndex int) int { return tickIndex }, false},
		"steady starts, large table":    {func(tickIndex int) int { return 40_000 + 5*tickIndex }, false},
	} {
		var growth tableGrowth
		isGrowing := true
		for now := timing.Lease; now < 2*synchronizationTimeout; now += timing.Tick {
			growth.recordNameCount(now, testCase.getNameCount(int(now/timing.Tick)))
			isGrowing = isGrowing && (now < synchronizationTimeout || now < growth.deadline)
		}
		assert.Equal(t, testCase.isGrowing, isGrowing, name)
	}
}
