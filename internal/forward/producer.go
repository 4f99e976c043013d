package forward

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Producer generates one track. It is called on a new goroutine when the track
// gets its first subscriber, and ctx is cancelled soon after the last one leaves
// or the broadcast ends. Returning nil completes the track. An error resets its
// subscriptions: with its code if it is a *transport.Error, else with CodeCancelled.
type Producer func(ctx context.Context, track *TrackWriter) error

var (
	// ErrTrackNotFound is what a Producer returns for a track that it does not have.
	ErrTrackNotFound = fmt.Errorf("track not found: %w", &transport.Error{Code: transport.CodeNotFound})
	// ErrTrackClosed means that a frame was written after the track had ended or lost its subscribers.
	ErrTrackClosed = errors.New("track is closed")
)

// TrackWriter adds frames to a produced track. Its methods are safe for
// concurrent use, and only WaitForSubscribers waits for a subscriber.
type TrackWriter struct {
	track                *track
	cancel               context.CancelFunc
	group                *group // Nil between groups.
	nextSequence         uint64
	end                  productionEnd
	progress             chan struct{} // Wakes WaitForSubscribers.
	lastDownstreamNumber int64         // That of the track's latest subscription.
	unconfirmedGroup     *group
	unconfirmedCause     error
	lastSession          *Session // That of the latest subscription.
	isLastReported       bool     // That subscription has a delivery report.
	resend               resend
}

func (t *track) startProducerLocked(produce Producer) {
	ctx, cancel := context.WithCancel(context.Background())
	t.writer = &TrackWriter{track: t, cancel: cancel, progress: make(chan struct{}, 1)}
	t.production = t.broadcast.forwarder.newProduction(t)
	t.writer.nextSequence, t.writer.end.productionID = t.production.firstSequence, t.production.id
	go func() {
		err := produce(ctx, t.writer)
		t.broadcast.mutex.Lock()
		defer t.broadcast.mutex.Unlock()
		if _, hasCode := errors.AsType[*transport.Error](err); err != nil && !hasCode {
			err = errors.Join(err, &transport.Error{Code: transport.CodeCancelled})
		}
		t.handleSourceEndLocked(err)
	}()
}

// GetBroadcastName returns the name of the track's broadcast.
func (w *TrackWriter) GetBroadcastName() string { return w.track.broadcast.name }

// GetTrackName returns the name that the subscriber asked for.
func (w *TrackWriter) GetTrackName() string { return w.track.key.name }

// WriteFrame appends a copy of payload to the current group, or starts a group with it.
func (w *TrackWriter) WriteFrame(payload []byte) error {
	if len(payload) > MaxFrameBytes {
		return fmt.Errorf("frame has %d bytes, the limit is %d", len(payload), MaxFrameBytes)
	}
	g, err := w.appendFrame(v1.AppendFrame(make([]byte, 0, len(payload)+4), payload))
	if subscription := w.track.key.subscription; err == nil && subscription != nil {
		subscription.deliverProducedGroup(g)
	}
	w.track.broadcast.forwarder.enforceCacheLimit()
	return err
}

func (w *TrackWriter) appendFrame(frame []byte) (*group, error) {
	t := w.track
	t.broadcast.mutex.Lock()
	defer t.broadcast.mutex.Unlock()
	if t.isEnding {
		return nil, ErrTrackClosed
	}
	if w.group == nil {
		w.group = t.openGroupLocked(w.nextSequence)
		w.nextSequence++
		for shared := &t.broadcast.forwarder.nextSequence; shared.Load() < w.nextSequence; {
			shared.Add(1)
		}
	}
	w.end.endSequence, w.end.lastGroupBytes = w.nextSequence, uint64(w.group.endOffset+len(frame))
	return w.group, t.writeGroupLocked(w.group, w.group.endOffset, frame, true)
}

// FinishGroup completes the current group, if there is one. A new subscriber
// starts at the first frame of the newest group.
func (w *TrackWriter) FinishGroup() {
	w.track.broadcast.mutex.Lock()
	defer w.track.broadcast.mutex.Unlock()
	w.finishGroupLocked()
}

func (w *TrackWriter) finishGroupLocked() {
	if w.group != nil {
		w.group.completeGroupLocked()
		w.group = nil
	}
}

// finishProductionLocked follows the last frame.
func (w *TrackWriter) finishProductionLocked() {
	if w.finishGroupLocked(); !w.track.isComplete {
		end := w.end
		end.nextSequence = w.nextSequence
		w.track.broadcast.forwarder.productionEnds.addEnd(w.track, end)
	}
}

// WaitForSubscribers blocks until the track has a remote subscriber, and none has more than
// maxUnsentBytes waiting. It returns ErrTrackClosed if ctx, which is the Producer's, is done first.
// One call may run at a time.
func (w *TrackWriter) WaitForSubscribers(ctx context.Context, maxUnsentBytes int) error {
	t := w.track
	isBehind := func(d *downstream) bool { return d.countUnsentBytesLocked() > maxUnsentBytes }
	for {
		t.broadcast.mutex.Lock()
		isReady := len(t.downstreams) > 0 && !slices.ContainsFunc(t.downstreams, isBehind)
		t.broadcast.mutex.Unlock()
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

// notifyProgress follows each write to a subscriber, and each change of the subscribers. w may be nil.
func (w *TrackWriter) notifyProgress() {
	if w != nil {
		select {
		case w.progress <- struct{}{}:
		default:
		}
	}
}
