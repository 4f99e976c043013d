package cpuload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorTimesCanBeReadRepeatedly(t *testing.T) {
	first, second := readProcessorTimes(), readProcessorTimes()
	require.Positive(t, first.totalTicks)
	require.InEpsilon(t, first.totalTicks, second.totalTicks, 0.5)
}
