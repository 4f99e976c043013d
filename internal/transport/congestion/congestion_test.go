package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The controller is tested on whole connections, in internal/transport/peerquic.

func TestPacerSendsAtItsRateInLargeQuanta(t *testing.T) {
	var subject pacer
	startTime := time.Hour
	now, wakeCount := startTime, 0
	for range tableBytes / packetBytes {
		if !subject.hasTokens(now) {
			now = subject.resumeTime
			wakeCount++
		}
		subject.consumeTokens(now, packetBytes, optimisticBandwidth)
	}
	require.InDelta(t, 75, (now - startTime).Milliseconds(), 3) // All but the first 250 KB, at 50 MB/s.
	require.LessOrEqual(t, wakeCount, 32)
}

const tableBytes = 4_000_000

func TestSamplerTellsBottleneckFromPause(t *testing.T) {
	// Sample i is sent at i ms, and acknowledged at the listed millisecond.
	measureBottleneck := func(acknowledgementTimes ...int) (float64, bool) {
		var subject sampler
		for index, milliseconds := range acknowledgementTimes {
			require.True(t, subject.addCheckpoint(checkpoint{
				time:              time.Duration(milliseconds) * time.Millisecond,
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

func TestDuplicationStaysWithinItsBudget(t *testing.T) {
	roundTrips := NewRoundTrips()
	subject, duplicatedBytes := NewController(0, &roundTrips), 0
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if subject.DecideCopyCount(now, UrgentPacket{Size: packetBytes, BacklogBytes: 1}) > 0 {
			duplicatedBytes += packetBytes
		}
	}
	require.InEpsilon(t, duplicateBudgetBytes, duplicatedBytes, 0.15, "a sustained transfer is not duplicated")
	require.Equal(t, 1, subject.DecideCopyCount(time.Minute+20*time.Millisecond, UrgentPacket{Size: packetBytes, BacklogBytes: 1}))
}

func TestPeakDelayTellsBusyPeerFromBottleneck(t *testing.T) {
	for peakRoundTrip, expectedMemory := range map[time.Duration]time.Duration{
		250 * time.Millisecond: minBottleneckMemory, 550 * time.Millisecond: busyPeerMemory,
	} {
		roundTrips := &RoundTrips{Min: 150 * time.Millisecond, Smoothed: 200 * time.Millisecond}
		subject := NewController(0, roundTrips)
		for _, roundTrips.Latest = range []time.Duration{peakRoundTrip, 200 * time.Millisecond} {
			subject.FinishAcknowledgement(0, 0)
		}
		subject.confirmBottleneck(0)
		require.Equal(t, expectedMemory, subject.bottleneckMemory, "peak round trip %v", peakRoundTrip)
	}
}
