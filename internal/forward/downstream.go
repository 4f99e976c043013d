package forward

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// downstream is one subscription that the remote side of a session holds. Its
// only long-lived goroutine is readUpdates; writes run on the executor.
type downstream struct {
	track   *track
	session *Session
	stream  transport.Stream
	id      uint64
	number  int64 // Ascending with the time of the request.
	isRelay bool  // That of the session.
	// isCounted is set while it is part of Forwarder.CountPeerSubscriptions.
	isCounted bool

	isOpening   bool // A writer waits for its stream or for its first write. One does at a time.
	isCongested bool // The writers without a stream have waited behind one that took minCongestedDuration.
	hasBlocked  bool // The last write took minBlockingDuration.
	isRetryDue  bool // A timer will resume a writer that is held back.
	isAccepted  bool
	isRemoved   bool
	options     v1.Options
	index       int // In track.downstreams.
	minSequence uint64
	// offeredBelow is above the sequence of every group that has had a writer.
	offeredBelow    uint64
	writers         []*groupWriter // The groups that are not fully sent, in order of arrival.
	streamCount     int            // Of the writers with isStreamCounted.
	precedence      precedence
	usesBacklogSlot bool      // A writer waits for the session's backlogSlot, or holds it.
	congestionTime  time.Time // When a write that took minCongestedDuration last returned.
	catchUpTime     time.Time // See recordBacklogWriteLocked.
	responses       responseQueue
	sentGroups      sentGroups
	delivery        delivery
	queueState
}

func (d *downstream) getForwarder() *Forwarder { return d.track.broadcast.forwarder }

// isBoundToPublicationLocked reports whether the subscriber is a peer that has named the track's publication
// or has been told it, and so may still show it. Any other subscriber expects the shown publication.
func (d *downstream) isBoundToPublicationLocked() bool {
	return d.session.config.IsPeer && (d.isAccepted || d.options.MaxLatencyMilliseconds == d.track.key.publicationID)
}

// readUpdates runs until either side ends the subscription.
func (d *downstream) readUpdates(b *broadcast) {
	for {
		options, err := v1.ReadMessage(d.stream, v1.ParseSubscribeUpdate)
		if err != nil {
			d.handleReadError(b, err)
			return
		}
		b.mutex.Lock()
		if !d.applyTakeoverNoticeLocked(options) {
			d.updateOptionsLocked(options)
		}
		b.mutex.Unlock()
	}
}

func (d *downstream) updateOptionsLocked(options v1.Options) {
	previousEnd := d.options.EndGroup
	if d.options = options; options.EndGroup == previousEnd || d.isRemoved {
		return
	}
	if previousEnd > 0 {
		d.offerCachedGroupsLocked(max(previousEnd, d.offeredBelow))
	}
	d.scheduleFINLocked()
}

func (d *downstream) handleReadError(b *broadcast, err error) {
	code := transport.CodeCancelled
	if errors.Is(err, v1.ErrMalformed) || errors.Is(err, io.ErrUnexpectedEOF) {
		code = transport.CodeDecodingFailed
	}
	b.mutex.Lock()
	if d.responses.resetTimer != nil {
		d.responses.resetTimer.Stop()
	}
	d.checkAcknowledgementLocked(err)
	d.recordInterruptionLocked(err)
	d.resetSubscriptionLocked(code)
	d.stopCountingLocked()
	if d.delivery.isReported {
		d.track.lastFrames.unacknowledgedCount--
	}
	b.mutex.Unlock()
	d.session.removeSubscription(d.track)
	d.session.config.OnSubscriptionEnd()
	b.forwarder.overheadBytes.Add(-subscriptionOverheadBytes)
}

func (d *downstream) stopCountingLocked() {
	if d.isCounted {
		d.isCounted = false
		d.track.broadcast.forwarder.peerSubscriptionCount.Add(-1)
	}
}

// recordInterruptionLocked retains the track unless err is the subscriber's departure:
// FIN, a client's reset, or a client's close of its session without an error.
func (d *downstream) recordInterruptionLocked(err error) {
	cause, hasCode := errors.AsType[*transport.Error](err)
	isClientCancellation := hasCode && !d.isRelay && (!cause.IsSession || cause.Code == transport.CodeCancelled)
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
	d.startAtResentGroupsLocked()
	newestGroup := d.track.cache.getNewestOption()
	d.minSequence = max(min(newestGroup, cmp.Or(d.options.StartGroup, newestGroup)), startAtOldestGroup) - 1
	d.answerRequestLocked()
	d.recordLossLocked(d.track.lostGroups)
	d.recordLossLocked(groupRange{d.track.production.unusedBelow, d.track.production.requestedSequence})
	if last := &d.track.lastFrames; last.hasNotice {
		d.queueEndNoticeLocked(last.endSequence)
	}
	if d.options.StartGroup > 0 {
		d.recordLossLocked(groupRange{d.options.StartGroup - 1, d.track.cache.getFirstAvailableOption() - 1})
	}
	d.offerCachedGroupsLocked(d.minSequence)
	if !d.track.isFinished {
		d.scheduleFINLocked()
	}
}

func (d *downstream) offerCachedGroupsLocked(minSequence uint64) {
	now := time.Now()
	for _, g := range d.track.cache.groups {
		if g.sequence >= minSequence {
			d.offerGroupLocked(g, now)
		}
	}
}

func (d *downstream) offerGroupLocked(g *group, now time.Time) {
	// A relay shares its subscription, so it gets the newest group even if one of
	// its subscribers asked for a later start.
	isBeforeStart := g.sequence < d.minSequence || !d.isRelay && g.sequence+1 < d.options.StartGroup
	isAfterEnd := d.options.EndGroup > 0 && g.sequence >= d.options.EndGroup
	if !d.isAccepted || isBeforeStart || isAfterEnd || g.state == groupAbandoned {
		if isAfterEnd && d.sentGroups.timer == nil {
			d.scheduleFINLocked()
		}
		return
	}
	if g.startOffset > 0 {
		if d.delivery.isReported { // The SUBSCRIBE_OK of any other client has stated a later start.
			d.recordLossLocked(g.getRange())
		}
		return
	}
	if d.reviewWritersLocked(now); d.isRemoved {
		return
	}
	d.resolveStartLocked(g.sequence)
	d.offeredBelow = max(d.offeredBelow, g.sequence+1)
	w := &groupWriter{downstream: d, group: g, index: len(g.writers), pendingSince: now, offset: d.getStartOffsetLocked(g)}
	g.writers, d.writers = append(g.writers, w), append(d.writers, w)
	d.countWriters(len(d.writers)-1, len(d.writers))
	w.scheduleWriteLocked(now)
}

// reviewWritersLocked applies the limits on time and memory to the unsent groups, before another is added to them.
func (d *downstream) reviewWritersLocked(now time.Time) {
	d.shedIfStarvedLocked(now)
	for index := len(d.writers) - 1; index >= 0 && !d.isRemoved; index-- {
		d.writers[index].cancelIfExpiredLocked(now)
	}
	if !d.mayExtendBacklogLocked(len(d.writers)) {
		d.writers[0].dropGroupLocked()
	}
}

func (d *downstream) removeWriterLocked(w *groupWriter) {
	w.isRemoved = true
	w.releasePrecedenceLocked()
	w.group.writers[len(w.group.writers)-1].index = w.index
	w.group.writers = deleteUnordered(w.group.writers, w.index)
	index := slices.Index(d.writers, w)
	d.writers = slices.Delete(d.writers, index, index+1)
	w.setStreamCountedLocked(false)
	d.countWriters(len(d.writers)+1, len(d.writers))
	d.scheduleFINLocked()
}

// deleteUnordered replaces the element at index by the last one.
func deleteUnordered[Element any](elements []Element, index int) []Element {
	lastIndex := len(elements) - 1
	if lastIndex == 0 {
		return nil
	}
	elements[index] = elements[lastIndex]
	return slices.Delete(elements, lastIndex, lastIndex+1)
}

func (d *downstream) resetSubscriptionLocked(code transport.ErrorCode) {
	if d.removeSubscriptionLocked() {
		d.resetStreamLocked(code)
	}
	for _, w := range slices.Backward(d.writers) {
		w.cancelStreamLocked(code)
	}
}

func (d *downstream) resetStreamLocked(code transport.ErrorCode) {
	if code == transport.CodeNotFound && d.mayBeExternalRelay() {
		code = transport.CodeExternalNotFound
	}
	d.getForwarder().executor.submitTask(func() { transport.ResetStream(d.stream, d.session.encodeCode(code)) })
}

// removeSubscriptionLocked removes d from its track, and reports false if it was removed before.
func (d *downstream) removeSubscriptionLocked() bool {
	if d.isRemoved {
		return false
	}
	d.isRemoved = true
	d.track.removeDownstreamLocked(d)
	return true
}
