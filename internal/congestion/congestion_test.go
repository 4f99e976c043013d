package congestion

import (
	"testing"
	"testing/synctest"
	"time"

	quiccongestion "github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
	"github.com/stretchr/testify/require"
)

// The controller is tested on whole connections, in internal/transport/peerquic.

func TestPacerSendsAtItsRateInLargeQuanta(t *testing.T) {
	var subject pacer
	startTime := monotime.Time(time.Hour)
	now, wakeCount := startTime, 0
	for range tableBytes / packetBytes {
		if !subject.hasTokens(now) {
			now = subject.resumeTime
			wakeCount++
		}
		subject.consumeTokens(now, packetBytes, optimisticBandwidth)
	}
	require.InDelta(t, 75, now.Sub(startTime).Milliseconds(), 3) // All but the first 250 KB, at 50 MB/s.
	require.LessOrEqual(t, wakeCount, 32)
}

const tableBytes = 4_000_000

func TestSamplerTellsBottleneckFromPause(t *testing.T) {
	// Sample i is sent at i ms, and acknowledged at the listed millisecond.
	measureBottleneck := func(acknowledgementTimes ...int) (float64, bool) {
		var subject sampler
		for index, milliseconds := range acknowledgementTimes {
			require.True(t, subject.addCheckpoint(checkpoint{
				time:              monotime.Time(time.Duration(milliseconds) * time.Millisecond),
				roundTrip:         time.Duration(milliseconds-index) * time.Millisecond,
				acknowledgedBytes: float64(index * sampleBytes),
			}))
		}
		return subject.getBottleneckRate()
	}
	rate, isLimited := measureBottleneck(100, 110, 120, 130)
	require.True(t, isLimited)
	require.InEpsilon(t, sampleBytes/0.01, rate, 1e-9)
	_, isLimited = measureBottleneck(100, 101, 600, 600)
	require.False(t, isLimited)
}

func TestRedundancyRepeatsWholePacketsWithinItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		subject := newRedundancy()
		subject.RequestDuplication(100)
		require.Zero(t, subject.TakeCredit(14_000, 1400), "the path does not qualify")

		subject.maxCreditBytes.Store(duplicateBudgetBytes)
		subject.RequestDuplication(2000)
		require.Equal(t, 2800, subject.TakeCredit(14_000, 1400))
		require.Zero(t, subject.TakeCredit(14_000, 1400))
		subject.RequestDuplication(tableBytes)
		require.Zero(t, subject.TakeCredit(14_000, 1400), "the request exceeds the budget")

		for range 10_000 {
			subject.RequestDuplication(100)
			subject.TakeCredit(14_000, 1400)
			time.Sleep(time.Millisecond)
		}
		require.InEpsilon(t, duplicateBudgetBytes+10*duplicateBytesPerSecond, subject.GetDuplicatedBytes(), 0.01)
	})
}

// scriptedRoundTrips is a path of 150 ms whose smoothed round trip has not yet followed its samples.
type scriptedRoundTrips struct {
	quiccongestion.RTTStatsProvider
	latest time.Duration
}

func (*scriptedRoundTrips) MinRTT() time.Duration      { return 150 * time.Millisecond }
func (*scriptedRoundTrips) SmoothedRTT() time.Duration { return 200 * time.Millisecond }
func (s *scriptedRoundTrips) LatestRTT() time.Duration { return s.latest }

func TestPeakDelayTellsBusyPeerFromBottleneck(t *testing.T) {
	for peakRoundTrip, expectedMemory := range map[time.Duration]time.Duration{
		250 * time.Millisecond: minBottleneckMemory, 550 * time.Millisecond: busyPeerMemory,
	} {
		now := monotime.Now()
		subject, roundTrips := NewController(), &scriptedRoundTrips{}
		subject.SetRTTStatsProvider(roundTrips)
		for _, roundTrips.latest = range []time.Duration{peakRoundTrip, 200 * time.Millisecond} {
			subject.OnCongestionEventEx(0, now, []quiccongestion.AckedPacketInfo{{}}, nil)
		}
		subject.confirmBottleneck(now)
		require.Equal(t, expectedMemory, subject.bottleneckMemory, "peak round trip %v", peakRoundTrip)
	}
}
