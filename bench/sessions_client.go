//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	trackName = "frames"
	// frameHeaderBytes holds a frame's send time and sequence number.
	frameHeaderBytes = 16
)

var clockOrigin = time.Now()

func getTime() time.Duration { return time.Since(clockOrigin) }

// newFrameProducer returns a producer of frameRate frames a second, in groups of one second.
// It sends offset after each multiple of its interval.
func newFrameProducer(frameRate, frameBytes int, offset float64) moqclient.Producer {
	interval := time.Second / time.Duration(frameRate)
	return func(ctx context.Context, track *moqclient.TrackWriter) error {
		frame := make([]byte, frameBytes)
		for sequence := 1; ; sequence++ {
			if err := sleepUnlessCancelled(ctx, interval-(getTime()+time.Duration((1-offset)*float64(interval)))%interval); err != nil {
				return err
			}
			binary.BigEndian.PutUint64(frame, uint64(getTime()))
			binary.BigEndian.PutUint64(frame[8:], uint64(sequence))
			if err := track.WriteFrame(frame); err != nil {
				return err
			}
			if sequence%frameRate == 0 {
				track.FinishGroup()
			}
		}
	}
}

type frameArrival struct {
	sendTime, latency time.Duration
	sequence          uint64
}

// sessionRecorder records what one session receives: the announcements under prefix and, for a viewer, frames.
type sessionRecorder struct {
	prefix string

	mutex      sync.Mutex // Guards the fields below.
	shownCount int
	// endTimes is indexed like the names that the benchmark ends. It is 0 before the end.
	endTimes []time.Duration
	frames   []frameArrival
}

// recordAnnouncements returns when the stream fails, or at an end or a start that contradicts the publishers.
func (recorder *sessionRecorder) recordAnnouncements(ctx context.Context, session *moqclient.Session, endIndexBySuffix map[string]int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hasSeenEnd := false
	return session.Watch(ctx, recorder.prefix, func(batch []v1.Announce) {
		now := getTime()
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		for index := range batch {
			message := &batch[index]
			if message.Active && !hasSeenEnd {
				recorder.shownCount++
				continue
			}
			endIndex, isExpected := endIndexBySuffix[string(message.Suffix)]
			if hasSeenEnd = true; message.Active || !isExpected || recorder.endTimes[endIndex] != 0 {
				cancel(fmt.Errorf("unexpected announcement under prefix %q: suffix %q, active %t", recorder.prefix, message.Suffix, message.Active))
				return
			}
			recorder.endTimes[endIndex] = now
			recorder.shownCount--
		}
	})
}

func (recorder *sessionRecorder) recordFrame(frame moqclient.Frame) {
	sendTime := time.Duration(binary.BigEndian.Uint64(frame.Payload))
	arrival := frameArrival{sendTime, getTime() - sendTime, binary.BigEndian.Uint64(frame.Payload[8:])}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.frames = append(recorder.frames, arrival)
}

// waitForRecorders returns once isReady has been true of every recorder. It runs with the recorder's mutex held.
func waitForRecorders(ctx context.Context, description string, recorders []*sessionRecorder, isReady func(*sessionRecorder) bool) error {
	return waitUntil(ctx, description, func() bool {
		for ; len(recorders) > 0; recorders = recorders[1:] {
			recorders[0].mutex.Lock()
			isFirstReady := isReady(recorders[0])
			recorders[0].mutex.Unlock()
			if !isFirstReady {
				return false
			}
		}
		return true
	})
}

// collectLatencies concatenates the results of list, which runs with the recorder's mutex held.
func collectLatencies(recorders []*sessionRecorder, list func(*sessionRecorder) []time.Duration) []time.Duration {
	var latencies []time.Duration
	for _, source := range recorders {
		source.mutex.Lock()
		latencies = append(latencies, list(source)...)
		source.mutex.Unlock()
	}
	return latencies
}

// listFrameLatencies returns the latencies of the frames sent in [from, to). A frame
// that is missing between two of them has the latency notConverged.
func (recorder *sessionRecorder) listFrameLatencies(from, to time.Duration) []time.Duration {
	var latencies []time.Duration
	first, last := ^uint64(0), uint64(0)
	for _, arrival := range recorder.frames {
		if arrival.sendTime >= from && arrival.sendTime < to {
			latencies, first, last = append(latencies, arrival.latency), min(first, arrival.sequence), max(last, arrival.sequence)
		}
	}
	for len(latencies) == 0 || uint64(len(latencies)) <= last-first && first <= last {
		latencies = append(latencies, notConverged)
	}
	return latencies
}
