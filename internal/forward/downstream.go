package forward

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// downstream is one subscription that the remote side of a session holds. Its
// only long-lived goroutine is readUpdates; writes run on the executor.
type downstream struct {
	track    *track
	session  *Session
	stream   transport.Stream
	id       uint64
	sendOnce sync.Once // Of SUBSCRIBE_OK.

	options     v1.Options
	index       int // In track.downstreams.
	minSequence uint64
	// newestGroup is the start group option of SUBSCRIBE_OK. A relay starts its new
	// subscribers there, and resumes from it if it gets no group.
	newestGroup uint64
	writers     []*groupWriter // The groups that are not fully sent, in order of arrival.
	// cancelOpen is set while a writer waits for stream credit. One does at a time.
	cancelOpen context.CancelFunc
	isAccepted bool
	isRemoved  bool
}

// isBoundToPublicationLocked reports whether the subscriber is a peer that has named the track's publication
// or has been told it, and so may still show it. Any other subscriber expects the shown publication.
func (d *downstream) isBoundToPublicationLocked() bool {
	return d.session.config.IsPeer && (d.isAccepted || d.options.MaxLatencyMilliseconds == d.track.key.publicationID)
}

// readUpdates runs until either side ends the subscription.
func (d *downstream) readUpdates() {
	for {
		options, err := v1.ReadMessage(d.stream, v1.ParseSubscribeUpdate)
		if err != nil {
			d.handleReadError(err)
			return
		}
		d.track.broadcast.mutex.Lock()
		d.options = options
		d.track.broadcast.mutex.Unlock()
	}
}

func (d *downstream) handleReadError(err error) {
	code := transport.CodeCancelled
	if errors.Is(err, v1.ErrMalformed) || errors.Is(err, io.ErrUnexpectedEOF) {
		code = transport.CodeDecodingFailed
	}
	b := d.track.broadcast
	b.mutex.Lock()
	d.recordInterruptionLocked(err)
	d.resetSubscriptionLocked(code)
	b.mutex.Unlock()
	d.session.subscriptionCount.Add(-1)
	if d.session.config.IsRelay {
		b.forwarder.peerSubscriptionCount.Add(-1)
	}
}

// recordInterruptionLocked retains the track unless err is the subscriber's departure:
// FIN, a client's reset, or a client's close of its session without an error.
func (d *downstream) recordInterruptionLocked(err error) {
	cause, hasCode := errors.AsType[*transport.Error](err)
	isClientCancellation := hasCode && !d.session.config.IsRelay && (!cause.IsSession || cause.Code == transport.CodeCancelled)
	if errors.Is(err, io.EOF) || isClientCancellation {
		return
	}
	now := time.Now()
	d.track.interruptionTime = now
	if !hasCode || cause.IsSession {
		d.track.reconnectDeadline = now.Add(reconnectTimeout)
	}
}

// acceptSubscriptionLocked sends SUBSCRIBE_OK and the cached groups that the subscriber asked for.
func (d *downstream) acceptSubscriptionLocked() {
	if d.isAccepted {
		return
	}
	d.isAccepted = true
	d.newestGroup = d.track.cache.getNewestOption()
	d.minSequence = max(min(d.newestGroup, cmp.Or(d.options.StartGroup, d.newestGroup)), startAtOldestGroup) - 1
	d.track.broadcast.forwarder.executor.submitTask(d.sendOK)
	for _, g := range d.track.cache.groups {
		d.offerGroupLocked(g)
	}
}

func (d *downstream) sendOK() {
	d.sendOnce.Do(func() {
		options := v1.Options{Priority: d.track.priority, StartGroup: min(d.newestGroup, v1.MaxPortableID), EndGroup: getPublicationTag(d.track.key.publicationID)}
		// A subscriber that has left is noticed by readUpdates.
		_, _ = d.stream.Write(v1.AppendSubscribeOK(nil, options))
	})
}

func (d *downstream) offerGroupLocked(g *group) {
	// A relay shares its subscription, so it gets the newest group even if one of
	// its subscribers asked for a later start.
	isBeforeStart := g.sequence < d.minSequence || !d.session.config.IsRelay && g.sequence+1 < d.options.StartGroup
	isAfterEnd := d.options.EndGroup > 0 && g.sequence >= d.options.EndGroup
	if !d.isAccepted || isBeforeStart || isAfterEnd || g.state == groupAbandoned || g.trimmedBytes > 0 {
		return
	}
	if count := len(d.writers); count > 0 && !d.options.Ordered && d.writers[count-1].group.sequence < g.sequence {
		d.writers[count-1].lowerPriorityLocked()
	}
	if !d.session.config.IsRelay {
		d.cancelLaggingWritersLocked()
	}
	w := &groupWriter{downstream: d, group: g, pendingSince: time.Now()}
	d.writers = append(d.writers, w)
	w.scheduleWriteLocked()
}

// cancelLaggingWritersLocked keeps a slow client within maxClientLag of the newest group, although the cache is longer.
func (d *downstream) cancelLaggingWritersLocked() {
	limit := time.Now().Add(-maxClientLag)
	for _, w := range slices.Backward(d.writers) {
		if (w.isRunning || w.stream == nil) && w.pendingSince.Before(limit) && w.group.activityTime.Before(limit) {
			w.cancelStreamLocked(transport.CodeGroupTooOld)
		}
	}
}

func (d *downstream) findWriterLocked(g *group) *groupWriter {
	for _, w := range slices.Backward(d.writers) {
		if w.group == g {
			return w
		}
	}
	return nil
}

func (d *downstream) removeWriterLocked(w *groupWriter) {
	w.isRemoved = true
	index := slices.Index(d.writers, w)
	d.writers = slices.Delete(d.writers, index, index+1)
	if len(d.writers) == 0 && d.track.isFinished && !d.isRemoved {
		// Subscribers discard groups that arrive after the FIN.
		d.track.broadcast.runAfter(teardownDelay, d.finishSubscriptionLocked)
	}
}

// finishSubscriptionLocked sends FIN, after the complete groups if the subscriber reads them within maxClientLag.
func (d *downstream) finishSubscriptionLocked() {
	if len(d.writers) == 0 {
		d.removeSubscriptionLocked(func() {
			d.sendOK()
			_ = d.stream.Close()
			d.stream.CancelRead(transport.CodeCancelled)
		})
		return
	}
	for _, w := range slices.Backward(d.writers) {
		if w.group.state == groupOpen {
			w.cancelStreamLocked(transport.CodeCancelled)
		}
	}
	d.track.broadcast.runAfter(maxClientLag, func() { d.resetSubscriptionLocked(transport.CodeReaderTooSlow) })
}

func (d *downstream) resetSubscriptionLocked(code transport.ErrorCode) {
	d.removeSubscriptionLocked(func() { transport.ResetStream(d.stream, code) })
	for _, w := range slices.Backward(d.writers) {
		w.cancelStreamLocked(code)
	}
}

// removeSubscriptionLocked removes d from its track and submits closeStream, unless d was removed before.
func (d *downstream) removeSubscriptionLocked(closeStream func()) {
	if !d.isRemoved {
		d.isRemoved = true
		d.track.removeDownstreamLocked(d)
		d.track.broadcast.forwarder.executor.submitTask(closeStream)
	}
}
