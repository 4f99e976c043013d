package peerquic

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// startMedia offers bytesPerSecond of media in frames of 100 ms, and returns the count of bytes that were read.
func (l *simulatedLink) startMedia(t *testing.T, bytesPerSecond int) *atomic.Int64 {
	return l.startMediaWriter(t, func(media io.Writer) {
		for range time.Tick(100 * millisecond) {
			if _, err := media.Write(make([]byte, bytesPerSecond/10)); err != nil {
				return
			}
		}
	})
}

func (l *simulatedLink) startMediaWriter(t *testing.T, writeMedia func(io.Writer)) *atomic.Int64 {
	time.Sleep(time.Second)
	_, _ = l.sendBurst(t, 1) // Both of the link's own streams have been accepted.
	media, err := l.sender.OpenSendStream(t.Context())
	require.NoError(t, err)
	media.SetPriority(transport.PriorityMedia)
	go writeMedia(media)
	received, err := l.receiver.AcceptReceiveStream(t.Context())
	require.NoError(t, err)
	counter := &simulatedLink{}
	go func() { _, _ = io.Copy(counter, received) }()
	return &counter.receivedBytes
}

// A peer without CPU time reads its socket slowly, like a slow path with a long queue.
var slowPeerPath = pathProperties{roundTrip: 20 * millisecond, mbitPerSecond: 1, queueDelay: 30 * time.Second}

func TestMediaBacklogOfSlowPeerDoesNotDelayAnnouncements(t *testing.T) {
	runLink(t, 0, slowPeerPath, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
		mediaBytes := link.startMedia(t, 150_000)
		var maxDuration time.Duration
		startTime := time.Now()
		for time.Since(startTime) < time.Minute {
			duration, _ := link.sendBurst(t, 100)
			maxDuration = max(maxDuration, duration)
			time.Sleep(100 * millisecond)
		}
		t.Logf("longest delay %v, %d bytes of media per second", maxDuration, mediaBytes.Load()/60)
		require.Less(t, maxDuration, 600*millisecond)
		require.Greater(t, mediaBytes.Load()/60, int64(100_000)) // The path carries 118,000.
	})
}

func TestMediaRateRecoversWithItsPeer(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * millisecond, 400 * millisecond} {
		runLink(t, 0, slowPeerPath, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
			mediaBytes := link.startMedia(t, 150_000)
			time.Sleep(10 * time.Second)
			link.setProperties(pathProperties{roundTrip: roundTrip})
			time.Sleep(10 * time.Second)
			previousBytes := mediaBytes.Load()
			time.Sleep(10 * time.Second)
			require.InEpsilon(t, 1_500_000, mediaBytes.Load()-previousBytes, 0.02, "round trip %v", roundTrip)
		})
	}
}

func TestMediaBeyondAFallenRateDoesNotDelayAnnouncements(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 20 * millisecond}, {roundTrip: 150 * millisecond, loss: 0.01}, {roundTrip: 80 * millisecond, queueDelay: 500 * millisecond},
	} {
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			mediaBytes := link.startMedia(t, 800_000)
			time.Sleep(5 * time.Second)
			slowPath := path
			slowPath.mbitPerSecond = 1
			link.setProperties(slowPath)
			mediaBytesBefore := mediaBytes.Load()
			for startTime := time.Now(); time.Since(startTime) < 90*time.Second; time.Sleep(25 * millisecond) {
				duration, _ := link.sendBurst(t, 100)
				results.addValue("announcement ms", getMilliseconds(duration))
			}
			results.addValue("media Mbit/s", float64(mediaBytes.Load()-mediaBytesBefore)*8e-6/90)
		}, func(t *testing.T, results figures) {
			assert.Less(t, slices.Max(results["announcement ms"]), 1000.0) // A link is suspended after a longer silence.
			assert.Greater(t, results.getMedian("media Mbit/s"), 0.7)
		})
	}
}
