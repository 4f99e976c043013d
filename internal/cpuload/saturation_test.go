package cpuload

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaturationConcernsTheAllowedProcessorsSinceTheLastCall(t *testing.T) {
	var meter SaturationMeter
	// measureSaturation takes the totals of processor 1. Processor 0 is idle, and is not allowed.
	measureSaturation := func(userTicks, idleTicks, stealTicks int) bool {
		text := fmt.Sprintf("cpu  1 0 0 9999 0 0 0 0 0 0\ncpu0 0 0 0 %d 0 0 0 0 0 0\ncpu1 %d 0 0 %d 0 0 0 %d 0 0\nintr 1 2 3\n",
			userTicks+idleTicks+stealTicks, userTicks, idleTicks, stealTicks)
		return meter.recordTimes(parseProcessorTimes(text, func(processor int) bool { return processor == 1 }))
	}
	require.False(t, measureSaturation(100, 900, 0))
	require.True(t, measureSaturation(124, 901, 0))
	require.False(t, measureSaturation(129, 912, 9), "stolen time beside idle time")
}

func TestUnknownProcessorTimesCountAsSaturation(t *testing.T) {
	var meter SaturationMeter
	require.True(t, meter.recordTimes(parseProcessorTimes("", nil)))
}
