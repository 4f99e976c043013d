package memoryguard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSheddingGrowsOnlyWhileMemoryDoes(t *testing.T) {
	policy := sheddingPolicy{limit: 100}
	for index, step := range []struct{ liveBytes, expected float64 }{
		{60, 0},
		{66, 1.0 / 16},
		{66, 0}, // Shedding has freed nothing, and memory is stable.
		{69, 1.0 / 16},
		{72, 1.0 / 8},
		{77, 1.0 / 4},
		{77, 1.0 / 2},
		{40, 0},
		{66, 1.0 / 16},
	} {
		assert.Equal(t, step.expected, policy.getFraction(step.liveBytes), "step %d", index)
	}
}

func TestOnlyALastingExcessClosesSessionsThatHoldLittleOfIt(t *testing.T) {
	policy := sheddingPolicy{limit: 100}
	for second, step := range []struct{ liveBytes, expected float64 }{{70, 30}, {70, 30}, {60, 20}, {70, 30}, {70, 30}, {70, 0}} {
		assert.EqualValues(t, step.expected, policy.getRecentExcess(step.liveBytes, time.Unix(int64(second), 0)), "second %d", second)
	}
}
