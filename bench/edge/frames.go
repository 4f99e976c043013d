//go:build linux

package edge

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// A frame starts with its scheduled time (64 bits), its track's index and its sequence number (32 bits each).
	frameHeaderBytes = 16
	// deliveryTimeout is the time after a measurement at which an outstanding frame counts as missing.
	deliveryTimeout = 400 * time.Millisecond
	// groupBufferBytes holds a frame of any format.
	groupBufferBytes = 12 << 10
)

type mediaFormat struct{ frameBytes, framesPerSecond, framesPerGroup int }

var (
	smallFormat = mediaFormat{1000, 10, 10}
	videoFormat = mediaFormat{10417, 30, 60} // 2.5 Mbit/s.
	labFormat   = mediaFormat{64, 1, 10}     // The default of `relaymesh lab run`.
)

// mediaSource produces one track for each of its broadcasts. Their frames and group boundaries are staggered.
type mediaSource struct {
	mediaFormat
	*scope
	payload     []byte       // All frames are equal after their header.
	isRunning   atomic.Bool  // Otherwise a track sends only its first frame.
	servedCount atomic.Int64 // Subscriptions that have had a frame.
	window      atomic.Pointer[frameWindow]
}

// frameWindow holds the latencies of the frames that were scheduled from startTime until endTime.
type frameWindow struct {
	startTime, endTime time.Duration
	histogram
}

func newChannels(channelCount int) *scope {
	broadcasts := make([]*broadcast, channelCount)
	for index := range broadcasts {
		broadcasts[index] = newBroadcast(fmt.Sprintf("live/channel-%06d", index), true)
	}
	return newScope("live", broadcasts...)
}

// publishTracks spreads trackCount broadcasts over sessionCount sessions at origin, and waits until each of edges announces them.
func publishTracks(origin *relay, format mediaFormat, trackCount, sessionCount int, edges ...*relay) *mediaSource {
	m := &mediaSource{mediaFormat: format, scope: newChannels(trackCount), payload: make([]byte, format.frameBytes)}
	for index := range m.payload {
		m.payload[index] = byte(index % 251)
	}
	origin.trial.addClients(0, sessionCount, func(index int) error {
		broadcasts := m.broadcasts[index*trackCount/sessionCount : (index+1)*trackCount/sessionCount]
		_, err := origin.trial.dialSession(origin, sessionOptions{publisher: &publisher{broadcasts: broadcasts, source: m}})
		return err
	})
	origin.trial.waitForTable(m.scope, edges...)
	return m
}

// serveSubscription stamps each frame with its scheduled time, so a blocked write counts as latency.
func (m *mediaSource) serveSubscription(s *session, control transport.Stream, request v1.Subscribe) {
	if _, err := control.Write(v1.AppendSubscribeOK(nil, v1.Options{})); err != nil {
		return
	}
	suffix, _ := v1.CutPrefix(request.Broadcast, m.prefix)
	trackIndex, interval := m.indexBySuffix[suffix], time.Second/time.Duration(m.framesPerSecond)
	frame := v1.AppendFrame(nil, m.payload)
	header := frame[len(frame)-m.frameBytes:]
	binary.BigEndian.PutUint32(header[8:], uint32(trackIndex))
	// The golden ratio spreads the phases of consecutive tracks, which share sessions.
	_, phase := math.Modf(float64(trackIndex) * math.Phi)
	frameTime := readClock().Truncate(interval) + time.Duration(phase*float64(interval)) - interval
	var stream io.WriteCloser
	for group, sequence := uint64(0), trackIndex*7%m.framesPerGroup; s.Context().Err() == nil; frameTime += interval {
		if time.Sleep(frameTime - readClock()); stream != nil && !m.isRunning.Load() {
			continue
		}
		binary.BigEndian.PutUint64(header, uint64(frameTime))
		binary.BigEndian.PutUint32(header[12:], uint32(sequence))
		output := frame
		if stream == nil || sequence%m.framesPerGroup == 0 {
			var err error
			if stream, err = s.OpenSendStream(context.Background()); err != nil {
				return
			}
			output = append(v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID, Sequence: group}), frame...)
			group++
		}
		_, _ = stream.Write(output) // A reset group appears as missing frames.
		if sequence++; sequence%m.framesPerGroup == 0 {
			_ = stream.Close()
		}
	}
}

// viewer checks the frames of one session. The ID of a subscription is the index of its track.
type viewer struct {
	*session
	source        *mediaSource
	streamByTrack map[int]transport.Stream

	mutex           sync.Mutex          // Guards receivedByTrack.
	receivedByTrack map[uint64]*big.Int // The set of the received sequence numbers.
}

func (m *mediaSource) dialViewer(r *relay, options sessionOptions) (*viewer, error) {
	s, err := r.trial.dialSession(r, options)
	if err != nil {
		return nil, err
	}
	v := &viewer{session: s, source: m, streamByTrack: map[int]transport.Stream{}, receivedByTrack: map[uint64]*big.Int{}}
	go func() {
		for {
			stream, err := s.AcceptReceiveStream(context.Background())
			if err != nil {
				return
			}
			go v.readGroup(stream)
		}
	}()
	return v, nil
}

// subscribeToTrack does not wait for the answer: a refusal appears as missing frames.
func (v *viewer) subscribeToTrack(trackIndex int) error {
	v.mutex.Lock()
	v.receivedByTrack[uint64(trackIndex)] = new(big.Int)
	v.mutex.Unlock()
	stream, err := v.sendRequest(v1.StreamSubscribe, v.version.AppendSubscribe(nil, v1.Subscribe{
		ID: uint64(trackIndex), Broadcast: v.source.broadcasts[trackIndex].name, Track: "data", Options: v1.Options{MaxLatencyMilliseconds: 5000},
	}))
	v.streamByTrack[trackIndex] = stream
	return err
}

var groupReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, groupBufferBytes) }}

// readGroup stops at a read error, which appears as missing frames.
func (v *viewer) readGroup(stream io.Reader) {
	reader := groupReaders.Get().(*bufio.Reader)
	defer groupReaders.Put(reader)
	reader.Reset(stream)
	if streamType, err := quicvarint.Read(reader); err != nil || streamType != v1.StreamGroup {
		return
	}
	group, err := v1.ReadMessage(reader, v.version.ParseGroup)
	for err == nil {
		if v.version > v1.Lite04 {
			_, _ = quicvarint.Read(reader) // The timestamp. After an error the next read fails too.
		}
		var length uint64
		if length, err = quicvarint.Read(reader); err != nil {
			return
		}
		var frame []byte
		if frame, err = reader.Peek(int(min(length, groupBufferBytes))); err != nil || !v.trial.checkError(v.recordFrame(group.SubscribeID, frame)) {
			return
		}
		_, err = reader.Discard(len(frame))
	}
}

// recordFrame returns an error for a frame that is damaged, repeated or of another track.
func (v *viewer) recordFrame(subscribeID uint64, frame []byte) error {
	m := v.source
	if len(frame) != m.frameBytes || !bytes.Equal(frame[frameHeaderBytes:], m.payload[frameHeaderBytes:]) {
		return fmt.Errorf("wrong answer: subscription %d has a damaged frame of %d bytes", subscribeID, len(frame))
	}
	frameTime := time.Duration(binary.BigEndian.Uint64(frame))
	trackIndex, sequence := uint64(binary.BigEndian.Uint32(frame[8:])), int(binary.BigEndian.Uint32(frame[12:]))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	received := v.receivedByTrack[subscribeID]
	switch {
	case received == nil || trackIndex != subscribeID:
		return fmt.Errorf("wrong answer: subscription %d has an unrequested frame of track %d", subscribeID, trackIndex)
	case received.Bit(sequence) == 1:
		return fmt.Errorf("wrong answer: subscription %d has frame %d twice", subscribeID, sequence)
	case received.Sign() == 0:
		m.servedCount.Add(1)
	}
	received.SetBit(received, sequence, 1)
	if window := m.window.Load(); window != nil && frameTime >= window.startTime && frameTime < window.endTime {
		window.addSample(readClock() - frameTime)
	}
	return nil
}

type deliveryResult struct {
	phaseUsage
	expectedCount, receivedCount int
	p99Milliseconds              float64
}

// measureDelivery runs the tracks for a warm-up of 1 s and one Window.
func (m *mediaSource) measureDelivery(r *relay, subscriptionCount int) deliveryResult {
	t, window := r.trial, new(frameWindow)
	m.isRunning.Store(true)
	defer m.isRunning.Store(false)
	t.sleepFor(time.Second)
	usage := r.measurePhase("frames", func() {
		window.startTime = readClock()
		window.endTime = window.startTime + t.Window
		m.window.Store(window)
		t.sleepFor(t.Window)
	})
	t.sleepFor(deliveryTimeout)
	expectedCount := subscriptionCount * m.framesPerSecond * int(t.Window/time.Second)
	return deliveryResult{usage, expectedCount, window.countSamples(), window.getP99Milliseconds(expectedCount)}
}

func (d deliveryResult) listMetrics(t *trial) []Metric {
	return []Metric{
		{"CPU per delivered frame, µs", 1e6 * d.relay / float64(d.receivedCount)},
		{"frame p99, ms", d.p99Milliseconds},
		{"missing frames", float64(d.expectedCount - d.receivedCount)},
		{"relay cores", d.relay / d.elapsed},
		{"load of the generator's cores, %", 100 * (d.generator + d.otherRelays) / d.elapsed / float64(len(t.GeneratorCores))},
	}
}
