package memoryguard

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSheddingGrowsOnlyWhileMemoryDoes(t *testing.T) {
	policy := sheddingPolicy{limit: 100}
	for index, step := range []struct{ usedBytes, liveBytes, expected float64 }{
		{70, 60, 0},
		{70, 66, 1.0 / 16},
		{70, 66, 0}, // Shedding has freed nothing, and memory is stable.
		{72, 69, 1.0 / 16},
		{80, 69, 1.0 / 8},
		{85, 69, 1.0 / 4},
		{50, 40, 0},
		{80, 40, 1.0 / 16},
	} {
		assert.Equal(t, step.expected, policy.getFraction(usage{usedBytes: step.usedBytes, liveBytes: step.liveBytes}), "step %d", index)
	}
}
