package forward

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxCoalescedBytes is the most data that is copied to share a write with the stream header. QUIC accepts that much without blocking.
	maxCoalescedBytes = 1400
	// maxWriteBytes is the most that a writer sends before it returns to the executor's queue.
	maxWriteBytes = 16 << 10
	// minBlockingDuration is the duration from which a write has probably waited for another goroutine.
	minBlockingDuration = 100 * time.Microsecond
	// minCongestedDuration is the duration from which a stream's first write has probably waited for the network.
	minCongestedDuration = 10 * time.Millisecond
)

// headerBuffer holds a stream's type, its GROUP message and the coalesced data.
type headerBuffer [32 + maxCoalescedBytes]byte

var headerBuffers = sync.Pool{New: func() any { return new(headerBuffer) }}

// groupWriter sends one group to one subscriber. It has no buffer and, between writes, no goroutine.
type groupWriter struct {
	downstream *downstream
	group      *group
	index      int // In group.writers.
	stream     transport.SendStream
	offset     int // Bytes of the group that were written.
	// pendingSince is when the writer last began to have unsent data.
	pendingSince time.Time
	// precedenceTime is when the writer last acquired the precedence, or zero.
	precedenceTime time.Time
	// cancelOpen is set while the writer waits for stream credit.
	cancelOpen context.CancelFunc
	isRunning  bool // It is queued, held back or writing.
	isHeldBack bool
	isRemoved  bool
	// isStreamCounted is set while the stream counts towards the memory limit.
	isStreamCounted bool
	// isInFirstWrite postpones the expiry. Resets precede announcements, so there must not be more of them than the link carries streams.
	isInFirstWrite bool
	resetCode      transport.ErrorCode
}

// scheduleWriteLocked makes sure that the new data or state of the group will be sent.
func (w *groupWriter) scheduleWriteLocked(now time.Time) {
	switch d := w.downstream; {
	case w.isRunning:
		d.shedIfStarvedLocked(now)
	case w.stream != nil:
		w.pendingSince = now
		w.submitLocked(now, false)
	case !d.isOpening:
		d.isOpening = true
		w.submitLocked(now, false)
	}
}

func (w *groupWriter) submitLocked(now time.Time, isContinuation bool) {
	d := w.downstream
	d.updateQueueWaitLocked(now)
	d.queuedCount++
	w.isRunning = true
	d.getForwarder().executor.submitWrite(w, d, min(max(w.group.endOffset-w.offset, 0), maxWriteBytes), isContinuation)
}

// runTask makes one write, after it has opened the stream if necessary.
func (w *groupWriter) runTask() {
	d, g := w.downstream, w.group
	b := d.track.broadcast
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	d.updateQueueWaitLocked(now)
	d.queuedCount--
	w.cancelIfExpiredLocked(now)
	needsHeader := w.stream == nil
	if needsHeader {
		// A congested link blocks the first write. Later groups then wait in the cache, without a stream or a goroutine.
		w.openStreamLocked()
		w.isInFirstWrite = true
		defer func() {
			w.isInFirstWrite, d.isCongested = false, d.isCongested || time.Since(now) >= minCongestedDuration
			d.openNextStreamLocked()
		}()
	}
	if w.isRemoved {
		return
	}
	data := g.getBytes(w.offset)
	// A relay gets the start of each group in order, so small groups do not overtake each other.
	if len(data) > 0 && (!needsHeader || !d.isRelay) && !w.acquirePrecedenceLocked(now) {
		if !needsHeader {
			w.isHeldBack = true
			d.scheduleRetryLocked()
			return
		}
		data = nil // The header tells the subscriber that the group exists.
	}
	w.recordBacklogWriteLocked(now)
	w.writeLocked(needsHeader, data)
	switch {
	case w.isRemoved:
	case w.offset < g.endOffset:
		endTime := time.Now()
		d.creditQueueWaitLocked(endTime.Sub(now))
		w.submitLocked(endTime, true)
	default:
		w.becomeIdleLocked()
	}
}

// openStreamLocked releases the mutex while it waits for stream credit.
func (w *groupWriter) openStreamLocked() {
	d := w.downstream
	if mutex := &d.track.broadcast.mutex; !w.isRemoved {
		w.reserveStreamLocked()
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		w.cancelOpen = cancel
		mutex.Unlock()
		stream, err := d.session.transport.OpenSendStream(ctx)
		if err == nil {
			stream.SetPriority(transport.PriorityMedia)
		}
		mutex.Lock()
		w.cancelOpen, w.stream = nil, stream
		switch {
		case err != nil:
			w.stream = nil
			w.cancelStreamLocked(transport.CodeCancelled)
		case w.isRemoved:
			w.resetStreamLocked()
		default:
			d.recordSentGroupLocked(w.group.sequence)
		}
	}
}

// openNextStreamLocked lets a writer without a stream open one: the oldest, or the newest for a congested client that prefers it.
func (d *downstream) openNextStreamLocked() {
	d.isOpening = false
	isNewestFirst := d.isCongested && !d.isRelay && !d.options.Ordered && d.options.EndGroup == 0
	for index := range d.writers {
		if isNewestFirst {
			index = len(d.writers) - 1 - index
		}
		if next := d.writers[index]; next.stream == nil {
			next.scheduleWriteLocked(time.Now())
			return
		}
	}
	d.isCongested = false
}

// writeLocked sends the start of data, after the stream's header if needsHeader. It releases the mutex meanwhile.
func (w *groupWriter) writeLocked(needsHeader bool, data []byte) {
	d := w.downstream
	output := data[:min(len(data), maxWriteBytes)]
	byteCount := len(output)
	if needsHeader {
		buffer := headerBuffers.Get().(*headerBuffer)
		defer headerBuffers.Put(buffer)
		byteCount = min(byteCount, maxCoalescedBytes)
		output = v1.AppendGroup(append(buffer[:0], v1.StreamGroup), v1.Group{SubscribeID: d.id, Sequence: w.group.sequence})
		output = append(output, data[:byteCount]...)
	}
	isLast := w.group.state == groupComplete && w.offset+byteCount >= w.group.endOffset
	var err error
	needsSlot, releaseSlot := !needsHeader && byteCount > 0 && d.needsBacklogSlotLocked(), func() {}
	d.usesBacklogSlot = d.usesBacklogSlot || needsSlot
	d.track.broadcast.mutex.Unlock()
	if needsSlot {
		releaseSlot = d.session.acquireBacklogSlot()
	}
	startTime := time.Now()
	if len(output) > 0 {
		_, err = w.stream.Write(output)
	}
	if isLast && err == nil {
		err = w.stream.Close() // At once, so that FIN shares the last packet.
	}
	endTime := time.Now()
	releaseSlot()
	hasBlocked := endTime.Sub(startTime) >= minBlockingDuration
	d.track.broadcast.mutex.Lock()
	w.offset, d.hasBlocked = w.offset+byteCount, hasBlocked
	if d.usesBacklogSlot = d.usesBacklogSlot && !needsSlot; endTime.Sub(startTime) >= minCongestedDuration {
		d.congestionTime = endTime
	}
	if !d.isRelay {
		d.getForwarder().clientBytes.Add(uint64(byteCount))
	}
	if err != nil {
		w.cancelStreamLocked(transport.CodeCancelled)
	}
	if w.isRemoved {
		return
	}
	if d.recordWriteLocked(w.group, isLast, endTime); isLast {
		d.queueWait = d.getRemainingQueueWaitLocked(w)
		d.removeWriterLocked(w)
	}
}

// becomeIdleLocked follows a write that has reached the end of the group's data.
func (w *groupWriter) becomeIdleLocked() {
	if w.group.state == groupComplete { // It was completed during the write.
		w.submitLocked(time.Now(), true)
		return
	}
	w.isRunning = false
	w.releasePrecedenceLocked()
	w.downstream.queueWait = w.downstream.getRemainingQueueWaitLocked(w)
}

// cancelIfExpiredLocked resets a client's superseded group that is later than the subscription's maximum latency.
// The time counts from when the data was there to be sent, so the groups that a reroute has delayed still arrive.
func (w *groupWriter) cancelIfExpiredLocked(now time.Time) {
	d := w.downstream
	if d.isRelay || w.isInFirstWrite || !w.isRunning && w.stream != nil || w.isInFirstFrameLocked() && now.Sub(w.precedenceTime) < maxClientLag {
		return
	}
	if d.delivery.isReported && !d.track.isLiveLocked() { // The subscriber waits for the last groups, and there are no newer ones to reach.
		return
	}
	const maxLagMilliseconds = uint64(maxClientLag / time.Millisecond)
	// A maximum latency of 0 is the default of most clients, which expect every frame.
	maxLatency := time.Duration(min(cmp.Or(d.options.MaxLatencyMilliseconds, maxLagMilliseconds), maxLagMilliseconds)) * time.Millisecond
	if w.group.isLaterThan(maxLatency, w.pendingSince, now) {
		w.cancelStreamLocked(transport.CodeGroupTooOld)
	}
}

// cancelStreamLocked resets the stream, which also interrupts a blocked write.
func (w *groupWriter) cancelStreamLocked(code transport.ErrorCode) {
	if w.isRemoved {
		return
	}
	w.resetCode = w.downstream.session.encodeCode(code)
	w.downstream.removeWriterLocked(w)
	if w.stream != nil {
		w.resetStreamLocked()
	} else if w.cancelOpen != nil {
		w.cancelOpen()
	}
}

func (w *groupWriter) resetStreamLocked() {
	w.downstream.getForwarder().executor.submitTask(func() { w.stream.CancelWrite(w.resetCode) })
}
