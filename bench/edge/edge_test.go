//go:build linux

package edge

import (
	"encoding/binary"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWatcherRejectsEveryWrongAnnouncement(t *testing.T) {
	room := newBroadcast("live/room", false)
	w := &watcher{scope: newScope("live", room), isShown: make([]bool, 1)}
	applyAnnouncement := func(suffix string, isActive, allowsRestarts bool) error {
		_, err := w.applyAnnouncementLocked([]byte(suffix), isActive, allowsRestarts)
		return err
	}
	require.Error(t, applyAnnouncement("room", true, true), "start without a publisher")
	require.Error(t, applyAnnouncement("room", false, true), "end without a start")
	room.isLive.Store(true)
	require.Error(t, w.checkConvergence())
	require.Error(t, applyAnnouncement("other", true, true), "unknown name")
	require.NoError(t, applyAnnouncement("room", true, false))
	require.NoError(t, w.checkConvergence())
	require.Error(t, applyAnnouncement("room", true, true), "repeated start")
	require.Error(t, applyAnnouncement("room", false, false), "false end")
	require.NoError(t, applyAnnouncement("room", false, true))
	require.Error(t, w.checkConvergence())
}

func TestViewerRejectsEveryWrongFrame(t *testing.T) {
	v := &viewer{
		source:          &mediaSource{mediaFormat: labFormat, payload: make([]byte, labFormat.frameBytes)},
		receivedByTrack: map[uint64]*big.Int{3: new(big.Int)},
	}
	encodeFrame := func(trackIndex, sequence uint32) []byte {
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 8), trackIndex), sequence)
		return append(header, v.source.payload[frameHeaderBytes:]...)
	}
	require.NoError(t, v.recordFrame(3, encodeFrame(3, 1)))
	require.NoError(t, v.recordFrame(3, encodeFrame(3, 0)))
	assert.EqualValues(t, 1, v.source.servedCount.Load())
	assert.ErrorContains(t, v.recordFrame(3, encodeFrame(3, 1)), "twice")
	assert.ErrorContains(t, v.recordFrame(3, encodeFrame(4, 2)), "unrequested")
	assert.ErrorContains(t, v.recordFrame(4, encodeFrame(4, 2)), "unrequested")
	assert.ErrorContains(t, v.recordFrame(3, encodeFrame(3, 2)[:20]), "damaged")
	assert.ErrorContains(t, v.recordFrame(3, append(encodeFrame(3, 2)[:labFormat.frameBytes-1], 1)), "damaged")
}

func TestOnlyFramesThatWereScheduledInTheWindowCountAsReceived(t *testing.T) {
	source := &mediaSource{mediaFormat: labFormat, payload: make([]byte, labFormat.frameBytes)}
	window := &frameWindow{startTime: 2, endTime: 6}
	source.window.Store(window)
	v := &viewer{source: source, receivedByTrack: map[uint64]*big.Int{0: new(big.Int)}}
	for sequence, expectedCount := range map[int]int{1: 0, 2: 1, 5: 1, 3: 1, 6: 0} { // The frame of time 4 is missing.
		frame, previousCount := make([]byte, labFormat.frameBytes), window.countSamples()
		binary.BigEndian.PutUint64(frame, uint64(sequence))
		binary.BigEndian.PutUint32(frame[12:], uint32(sequence))
		require.NoError(t, v.recordFrame(0, frame))
		assert.Equal(t, expectedCount, window.countSamples()-previousCount, "frame of time %d", sequence)
	}
	assert.Less(t, window.getP99Milliseconds(3), math.Inf(1))
	assert.Equal(t, math.Inf(1), window.getP99Milliseconds(4))
}

func TestMissingSamplesHaveInfiniteLatency(t *testing.T) {
	latencies := new(histogram)
	for range 99 {
		latencies.addSample(time.Millisecond)
	}
	assert.InDelta(t, 1.1, latencies.getP99Milliseconds(100), 1e-9)
	assert.Equal(t, math.Inf(1), latencies.getP99Milliseconds(101))
}
