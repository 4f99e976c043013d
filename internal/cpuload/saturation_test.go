package cpuload

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// meteredHost has the totals of processor 1. Processor 0 is idle, and is not allowed.
type meteredHost struct {
	SaturationMeter
	now                              time.Duration
	userTicks, idleTicks, stealTicks int
	readCount                        int
}

func (h *meteredHost) advanceTime(duration time.Duration, userTicks, idleTicks, stealTicks int) {
	h.now, h.userTicks, h.idleTicks, h.stealTicks = h.now+duration, h.userTicks+userTicks, h.idleTicks+idleTicks, h.stealTicks+stealTicks
	h.updateFrom(func() processorTimes {
		h.readCount++
		text := fmt.Appendf(nil, "cpu  1 0 0 9999 0 0 0 0 0 0\ncpu0 0 0 0 %d 0 0 0 0 0 0\ncpu1 %d 0 0 %d 0 0 0 %d %[2]d 0\nintr 1 2 3\n",
			h.userTicks+h.idleTicks+h.stealTicks, h.userTicks, h.idleTicks, h.stealTicks)
		return parseProcessorTimes(text, func(processor int) bool { return processor == 1 })
	}, h.now)
}

func TestSaturationConcernsTheAllowedProcessorsBetweenTwoReadings(t *testing.T) {
	var host meteredHost
	measureSaturation := func(duration time.Duration, userTicks, idleTicks, stealTicks int) bool {
		host.advanceTime(duration, userTicks, idleTicks, stealTicks)
		return host.IsSaturated()
	}
	require.False(t, host.IsSaturated())
	require.False(t, measureSaturation(0, 900, 100, 0), "the load before the first query")
	require.True(t, measureSaturation(readingInterval, 39, 1, 0))
	require.False(t, measureSaturation(readingInterval, 18, 12, 10), "stolen time beside idle time")
	require.True(t, measureSaturation(readingInterval, 40, 0, 0))
	require.False(t, measureSaturation(queryTimeout, 300, 0, 0), "an outdated result")
	require.False(t, measureSaturation(0, 0, 0, 0))
	require.True(t, measureSaturation(readingInterval, 40, 0, 0))
}

func TestSaturationMeterLimitsItsReadings(t *testing.T) {
	const roundInterval, queryDuration = 10 * time.Millisecond, 4 * time.Second
	var host meteredHost
	for host.now < time.Minute {
		if host.advanceTime(roundInterval, 1, 0, 0); host.now <= queryDuration {
			host.IsSaturated()
		}
	}
	require.InDelta(t, int((queryDuration+queryTimeout)/readingInterval), host.readCount, 1)
}

func TestUnknownProcessorTimesCountAsSaturation(t *testing.T) {
	var meter SaturationMeter
	meter.IsSaturated()
	for _, now := range []time.Duration{0, readingInterval} {
		meter.updateFrom(func() processorTimes { return parseProcessorTimes(nil, nil) }, now)
	}
	require.True(t, meter.IsSaturated())
}
