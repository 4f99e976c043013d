package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

// runProbeTicks probes publisherCount publishers at probeCost each.
func runProbeTicks(p *probePeriod, now *timing.Time, tickCount, publisherCount int, probeCost time.Duration) {
	for range tickCount {
		probeCount := min(publisherCount/(p.skippedTickCount+1), int(timing.Tick/probeCost))
		p.recordProbes(probeCount, time.Duration(probeCount)*probeCost)
		*now += timing.Tick
		p.adjustPeriod(*now, publisherCount)
	}
}

func TestRelayAdmitsOnlyThePublishersThatItCanProbeAtEachTick(t *testing.T) {
	for probeCost, expectedCount := range map[time.Duration]int{10 * time.Microsecond: 8400, 40 * time.Microsecond: 2100, 400 * time.Microsecond: 300} {
		var p probePeriod
		var now timing.Time
		publisherCount := 0
		for !p.isFull {
			publisherCount += 100
			runProbeTicks(&p, &now, 1, publisherCount, probeCost)
		}
		require.Equal(t, expectedCount, publisherCount)
		require.Zero(t, p.skippedTickCount)
		runProbeTicks(&p, &now, 1, publisherCount/2, probeCost)
		require.False(t, p.isFull)
	}
}

func TestProbesAreSpreadOnlyWhileCPUTimeIsShort(t *testing.T) {
	const publisherCount, probeCost = 1000, 40 * time.Microsecond
	var p probePeriod
	var now timing.Time
	for range 20 {
		runProbeTicks(&p, &now, 4, publisherCount, probeCost)
		require.Zero(t, p.skippedTickCount, "occasional pauses are no shortage")
		p.recordProbes(maxRunnablePerCore, 2400*time.Millisecond)
	}
	runProbeTicks(&p, &now, 8, publisherCount, 20*probeCost)
	require.GreaterOrEqual(t, p.skippedTickCount, 3)
	require.True(t, p.isFull)
	runProbeTicks(&p, &now, 48, publisherCount, probeCost)
	require.Zero(t, p.skippedTickCount)
	require.False(t, p.isFull)
}

func TestPublishersThatNoLongerAnswerDoNotKeepTheRelayFull(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newPingFixture(t)
		f.setClientCount(2 * minAdmittedPublishers)
		for _, f.isAnswering = range []bool{true, false} {
			for range timing.Lease/timing.Tick + 2 {
				f.pings.recentDuration = time.Second
				f.runTicks(1)
			}
			require.Equal(t, f.isAnswering, f.pings.isFull)
		}
	})
}
