package moqclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// MaxFrameBytes is the largest frame payload.
	MaxFrameBytes = media.MaxObjectBytes
	// failureDelay is how long the end of a broadcast supersedes the error of a Producer. That
	// often fails because its application stops, and the subscribers should then await a restart.
	failureDelay = 500 * time.Millisecond
	// A Producer waits for the loop once it is this far ahead of it.
	maxQueuedFrames = 4096
	maxQueuedBytes  = 1 << 20
)

var (
	// ErrTrackNotFound is what a Producer returns for a track that it does not have.
	ErrTrackNotFound error = &CodedError{transport.CodeNotFound, "track not found"}
	// ErrTrackClosed means that a frame was written after the track had ended or lost its subscribers.
	ErrTrackClosed = errors.New("track is closed")
)

// Producer generates one track. It is called on a new goroutine when the track
// gets its first subscriber, and ctx is cancelled soon after the last one leaves
// or the broadcast ends. Returning nil completes the track. An error fails it:
// with its code if it is a *transport.Error, else with CodeCancelled.
type Producer func(ctx context.Context, track *TrackWriter) error

// TrackWriter writes the log of one call of a Producer. Its methods are safe for
// concurrent use, and only WaitForSubscribers waits for a subscriber.
type TrackWriter struct {
	source    *source
	trackName string
	cancel    context.CancelFunc
	progress  chan struct{} // Wakes WaitForSubscribers.

	mutex sync.Mutex // Guards the fields of this paragraph.
	// queue holds the frames that the loop has not taken. Nil is the end of a group.
	queue                    []*media.Object
	queuedBytes, unsentBytes int
	isClosed                 bool

	// The fields below belong to the loop.
	writer                 *media.Writer
	spareQueue             []*media.Object
	nextGroup              uint64
	isGroupOpen, hasFrames bool
	isSettled              bool // Its final result has been counted.
}

// startProducer answers a demand for trackName.
func (s *source) startProducer(trackName string) {
	e := s.publisher.endpoint
	ctx, cancel := context.WithCancel(context.Background())
	w := &TrackWriter{source: s, trackName: trackName, cancel: cancel, progress: make(chan struct{}, 1), nextGroup: e.nextGroup}
	header := media.LogHeader{FirstGroup: e.nextGroup, HasConsecutiveGroups: true, Properties: s.properties}
	header.ID = s.inner.ChooseLogID(trackName, header, rand.Uint64())
	w.writer = s.inner.StartLog(trackName, media.WriterConfig{Header: header, OnChange: e.loop.NewTask(w.reviewWriter).Schedule})
	s.writers[w], e.writers[w] = struct{}{}, struct{}{}
	s.pendingLogCount++
	go func() {
		err := s.produce(ctx, w)
		reason, code := media.EndCompleted, transport.CodeCancelled
		if failure, hasCode := errors.AsType[*transport.Error](err); hasCode {
			reason, code = media.EndFailed, failure.Code
		} else if err != nil {
			reason = media.EndFailed
			wait.Sleep(ctx, failureDelay)
		}
		e.loop.Post(func() { w.endLog(reason, code) })
	}()
}

// GetBroadcastName returns the name of the track's broadcast.
func (w *TrackWriter) GetBroadcastName() string { return w.source.name }

// GetTrackName returns the name that the subscriber asked for.
func (w *TrackWriter) GetTrackName() string { return w.trackName }

// WriteFrame appends a copy of payload to the current group, or starts a group with it.
func (w *TrackWriter) WriteFrame(payload []byte) error {
	if len(payload) > MaxFrameBytes {
		return &CodedError{transport.CodeFrameTooLarge, fmt.Sprintf("frame has %d bytes, the limit is %d", len(payload), MaxFrameBytes)}
	}
	return w.queueObject(&media.Object{Payload: bytes.Clone(payload)})
}

// FinishGroup completes the current group, if there is one. A new subscriber
// starts at the first frame of the newest group.
func (w *TrackWriter) FinishGroup() {
	_ = w.queueObject(nil) // A closed track has no current group.
}

func (w *TrackWriter) queueObject(object *media.Object) error {
	w.mutex.Lock()
	if w.isClosed {
		w.mutex.Unlock()
		return ErrTrackClosed
	}
	w.queue, w.queuedBytes = append(w.queue, object), w.queuedBytes+object.GetBacklogBytes()
	isFirst, isFull := len(w.queue) == 1, len(w.queue) >= maxQueuedFrames || w.queuedBytes >= maxQueuedBytes
	w.mutex.Unlock()
	if loop := w.source.publisher.endpoint.loop; isFull {
		loop.Call(w.flushQueue)
	} else if isFirst {
		loop.Post(w.flushQueue)
	}
	return nil
}

func (w *TrackWriter) flushQueue() {
	w.mutex.Lock()
	objects := w.queue
	w.queue, w.queuedBytes, w.unsentBytes = w.spareQueue, 0, w.unsentBytes+w.queuedBytes
	w.mutex.Unlock()
	for _, object := range objects {
		if object == nil {
			w.writer.FinishGroup()
			w.isGroupOpen = false
			continue
		}
		if !w.isGroupOpen {
			w.nextGroup++
			w.isGroupOpen, w.hasFrames = true, true
		}
		_ = w.writer.AppendObject(object) // WriteFrame has checked the size, and endLog empties the queue first.
	}
	clear(objects)
	w.mutex.Lock()
	w.spareQueue, w.unsentBytes = objects[:0], w.writer.GetUnsentBytes()
	w.mutex.Unlock()
	e := w.source.publisher.endpoint
	e.nextGroup = max(e.nextGroup, w.nextGroup)
	select {
	case w.progress <- struct{}{}:
	default:
	}
}

// endLog has no effect on a log that has ended.
func (w *TrackWriter) endLog(reason media.EndReason, code transport.ErrorCode) {
	w.mutex.Lock()
	wasClosed := w.isClosed
	w.isClosed = true
	w.mutex.Unlock()
	if !wasClosed {
		w.flushQueue()
		w.writer.End(reason, uint64(code))
		w.cancel()
		delete(w.source.writers, w)
		w.reviewWriter()
	}
}

func (w *TrackWriter) reviewWriter() {
	w.flushQueue()
	if !w.writer.HasDemand() {
		w.endLog(media.EndStopped, 0)
	}
	p := w.source.publisher
	if w.isSettled || w.writer.GetResult() == media.ResultPending {
		return
	}
	if _, isPending := p.endpoint.writers[w]; isPending {
		delete(p.endpoint.writers, w)
		w.source.pendingLogCount--
		w.source.reviewOrigin()
	}
	if w.isSettled = w.writer.IsResultFinal(); w.isSettled {
		delete(p.endpoint.failedWriters, w)
		p.delivery.firstError = cmp.Or(p.delivery.firstError, w.getDeliveryError())
	} else {
		p.endpoint.failedWriters[w] = struct{}{}
	}
}

func (w *TrackWriter) getDeliveryError() error {
	err := ConvertResult(w.writer.GetResult())
	switch {
	case err == nil || !w.hasFrames:
		return nil
	case errors.Is(err, ErrDeliveryUnknown):
		return fmt.Errorf("%w: no relay has acknowledged the last frames of track %q of %q", err, w.trackName, w.source.name)
	}
	return fmt.Errorf("%w: frames of track %q of %q exceeded the limits of a cache, or followed a takeover of the name", err, w.trackName, w.source.name)
}

// WaitForSubscribers blocks until at most maxUnsentBytes wait for a subscriber. It returns
// ErrTrackClosed if ctx, which is the Producer's, is done first. One call may run at a time.
func (w *TrackWriter) WaitForSubscribers(ctx context.Context, maxUnsentBytes int) error {
	for {
		w.mutex.Lock()
		isReady := w.queuedBytes+w.unsentBytes <= maxUnsentBytes
		w.mutex.Unlock()
		if isReady {
			return nil
		}
		select {
		case <-w.progress:
		case <-ctx.Done():
			return ErrTrackClosed
		}
	}
}
