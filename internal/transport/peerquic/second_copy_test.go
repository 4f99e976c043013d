package peerquic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// sendSpreadStorm writes 50 KB/s in writeCount parts. It returns the share of the
// writes that were read more than 20 ms after the path's delay, and the bytes on the wire per byte of payload.
func (l *simulatedLink) sendSpreadStorm(t *testing.T, writeCount int) (lateShare, overhead float64) {
	const byteCount, interval = 500, 10 * millisecond
	expectedBytes, sentBytesBefore := l.receivedBytes.Load(), l.getForwardBytes()
	isLate := make(chan bool, writeCount)
	for range writeCount {
		_, err := l.stream.Write(make([]byte, byteCount))
		require.NoError(t, err)
		expectedBytes += byteCount
		endOffset := expectedBytes
		time.AfterFunc(l.properties.roundTrip/2+20*millisecond, func() { isLate <- l.receivedBytes.Load() < endOffset })
		time.Sleep(interval)
	}
	for range writeCount {
		if <-isLate {
			lateShare += 1 / float64(writeCount)
		}
	}
	return lateShare, float64(l.getForwardBytes()-sentBytesBefore) / float64(writeCount*byteCount)
}

func runSpreadStorms(t *testing.T, path pathProperties, check func(*testing.T, figures)) {
	runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
		link.sendSpreadStorm(t, 500)
		lateShare, overhead := link.sendSpreadStorm(t, 2000)
		results.addValue("late share", lateShare)
		results.addValue("overhead", overhead)
	}, check)
}

func TestSecondCopyIsSentOnlyOnAVeryLossyPath(t *testing.T) {
	for loss, expectedOverhead := range map[float64]float64{0: 2.3, 0.01: 2.3, 0.05: 3.4} {
		runSpreadStorms(t, pathProperties{roundTrip: 200 * millisecond, loss: loss}, func(t *testing.T, results figures) {
			assert.InDelta(t, expectedOverhead, results.getMedian("overhead"), 0.4)
			assert.Less(t, results.getMedian("late share"), 0.05)
		})
	}
}

func TestSecondCopyDoesNotKeepAQueue(t *testing.T) {
	path := pathProperties{roundTrip: 200 * millisecond, loss: 0.05, mbitPerSecond: 1.1} // It carries 2.75 times the payload.
	runSpreadStorms(t, path, func(t *testing.T, results figures) {
		assert.Less(t, results.getMedian("overhead"), 2.6)
		assert.Less(t, results.getMedian("late share"), 0.25)
	})
}

func TestLargeFlightHasNoSecondCopy(t *testing.T) {
	runLink(t, 0, pathProperties{roundTrip: 200 * millisecond, loss: 0.05}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
		link.sendSpreadStorm(t, 1000)
		_, overhead := link.sendBurst(t, 100_000)
		assert.Less(t, overhead, 2.6)
	})
}
