package driver

import (
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// WriteObserver learns the result of a stream's output.
type WriteObserver interface {
	// HandleWriteEnd is called once, unless the owner cancels the output. err is nil when the transport has taken all bytes
	// and FIN. Otherwise it is ErrExpired, or a *transport.Error if the remote side has stopped the stream.
	HandleWriteEnd(stream *Stream, err error)
}

// WriteObserverFunc implements WriteObserver.
type WriteObserverFunc func(stream *Stream, err error)

// HandleWriteEnd calls handle.
func (handle WriteObserverFunc) HandleWriteEnd(stream *Stream, err error) { handle(stream, err) }

// chunk is copiedBytes of streamOutput.copied, followed by shared.
type chunk struct {
	copiedBytes int
	shared      []byte
	queued      *queuedPayload // That of shared, or nil.
}

type streamOutput struct {
	observer WriteObserver
	copied   queue[byte]
	chunks   queue[chunk]
	// The queues of a group stream start in these arrays, so a frame costs no further cache miss.
	initialCopied [24]byte
	initialChunks [1]chunk
	unsentBytes   int
	// pinnedBytes is the part of unsentBytes that was queued behind maxSharedBacklogBytes.
	pinnedBytes int
	priority    transport.Priority
	// isBusy is set from a write until the transport has sent most of it.
	isBusy, isFinished, isFinSent, isClosed bool
	isQueued                                bool // In scheduler.controlStreams.

	// The fields below are those of a group stream.
	flow     *Flow
	sequence uint64
	// sentBytes is what the transport has taken, and firstFrameEnd the offset after the first shared chunk, or 0.
	sentBytes, firstFrameEnd int64
	// The last write began at writeOffset and writeTime.
	writeOffset int64
	writeTime   time.Duration
	// pendingSince is when the stream last began to have unsent data.
	pendingSince time.Duration
	// successorTime is when a later group was added to the flow, or Never.
	successorTime time.Duration
	turnNumber    uint64 // That of the flow's turn in which the stream became busy.
}

// SetWriteObserver replaces the observer, which may be nil.
func (s *Stream) SetWriteObserver(observer WriteObserver) { s.output.observer = observer }

// Write queues a copy of data. It has no limit: the caller applies one with GetUnsentBytes.
func (s *Stream) Write(data []byte) { s.WriteFrame(data, nil) }

// WriteFrame queues a copy of prefix, and then payload itself, which must never change.
// Like Write and Finish, it does nothing once the output has ended.
func (s *Stream) WriteFrame(prefix, payload []byte) {
	out := &s.output
	if out.isClosed || out.isFinished {
		return
	}
	var queued *queuedPayload
	if s.markPending(); out.unsentBytes > maxSharedBacklogBytes {
		out.pinnedBytes += len(payload)
	} else if out.flow != nil {
		queued, out.flow.largestPayloadBytes = s.session.acquirePayload(payload), max(out.flow.largestPayloadBytes, len(payload))
	}
	out.copied.pushItems(prefix...)
	if chunks := out.chunks.getItems(); len(chunks) > 0 && len(chunks[len(chunks)-1].shared) == 0 {
		last := &chunks[len(chunks)-1]
		*last = chunk{last.copiedBytes + len(prefix), payload, queued}
	} else {
		out.chunks.pushItems(chunk{len(prefix), payload, queued})
	}
	if out.unsentBytes += len(prefix) + len(payload); out.firstFrameEnd == 0 && len(payload) > 0 {
		out.firstFrameEnd = out.sentBytes + int64(out.unsentBytes)
	}
	s.updateHeldBytes()
	s.scheduleOutput()
}

// Finish sends FIN after the queued bytes.
func (s *Stream) Finish() {
	if out := &s.output; !out.isClosed && !out.isFinished {
		s.markPending()
		out.isFinished = true
		s.scheduleOutput()
	}
}

// GetUnsentBytes returns the queued bytes that the transport has not taken.
func (s *Stream) GetUnsentBytes() int { return s.output.unsentBytes }

// CancelWrite discards the queued bytes and resets the output, unless that has ended. The observer is not called.
func (s *Stream) CancelWrite(code transport.ErrorCode) {
	if s.output.isClosed {
		return
	}
	s.closeOutput()
	if s.events != nil {
		s.events.CancelWrite(code)
	} else if s.blocking != nil {
		s.blocking.cancelWrite(code)
	}
}

func (s *Stream) closeOutput() {
	s.setBusy(false)
	out := &s.output
	for _, c := range out.chunks.getItems() {
		s.session.releasePayload(c.queued)
	}
	out.isClosed, out.unsentBytes, out.copied, out.chunks = true, 0, queue[byte]{}, queue[chunk]{}
	if s.updateHeldBytes(); out.flow != nil {
		out.flow.removeStream(s)
	}
}

func (s *Stream) reportWriteEnd(err error) {
	if s.output.observer != nil {
		s.output.observer.HandleWriteEnd(s, err)
	}
}

func (out *streamOutput) hasData() bool {
	return out.unsentBytes > 0 || out.isFinished && !out.isFinSent
}
func (out *streamOutput) isPending() bool { return out.isBusy || out.hasData() }
func (out *streamOutput) canSend() bool   { return !out.isBusy && !out.isClosed && out.hasData() }

func (s *Stream) markPending() {
	if !s.output.isPending() {
		s.output.pendingSince = s.session.loop.now
	}
}

func (s *Stream) setBusy(isBusy bool) {
	if out := &s.output; out.isBusy != isBusy {
		if out.isBusy = isBusy; out.flow != nil {
			out.flow.countBusyStream(s, isBusy)
		}
	}
}

func (s *Stream) scheduleOutput() {
	if out := &s.output; out.flow != nil {
		out.flow.updateSchedule()
	} else if out.canSend() && !out.isQueued {
		out.isQueued = true
		s.session.loop.scheduler.controlStreams.pushItems(s)
	}
}

// minSharedBytes is the payload from which a reference costs less than two copies.
const minSharedBytes = 256

// takeData moves at most maxBytes to buffer, which is empty. isLast says that FIN follows them. A
// transport.EventStream gets large payloads by reference at once, so data is only what follows the last of those.
func (s *Stream) takeData(buffer []byte, maxBytes int) (data []byte, isLast bool) {
	out := &s.output
	out.writeOffset, out.writeTime = out.sentBytes, s.session.loop.now
	byteCount := min(maxBytes, out.unsentBytes)
	for out.chunks.getLength() > 0 && maxBytes > 0 {
		first := &out.chunks.getItems()[0]
		copiedBytes := min(first.copiedBytes, maxBytes)
		buffer = append(buffer, out.copied.getItems()[:copiedBytes]...)
		out.copied.firstIndex += copiedBytes
		sharedBytes := min(len(first.shared), maxBytes-copiedBytes)
		out.flow.countPayload(sharedBytes)
		if maxBytes -= copiedBytes + sharedBytes; s.events != nil && sharedBytes >= minSharedBytes {
			s.events.QueueFrame(buffer, first.shared[:sharedBytes])
			buffer = buffer[:0]
		} else {
			buffer = append(buffer, first.shared[:sharedBytes]...)
		}
		if *first = (chunk{first.copiedBytes - copiedBytes, first.shared[sharedBytes:], first.queued}); first.copiedBytes+len(first.shared) == 0 {
			s.session.releasePayload(out.chunks.popItem().queued)
		}
	}
	out.unsentBytes -= byteCount
	out.sentBytes += int64(byteCount)
	out.isFinSent = out.isFinished && out.unsentBytes == 0
	if out.unsentBytes == 0 && cap(out.copied.items)+cap(out.chunks.items)*chunkBytes > turnBytes {
		out.copied, out.chunks = queue[byte]{}, queue[chunk]{}
	}
	s.updateHeldBytes()
	return buffer, out.isFinSent
}

// sendData passes at most maxBytes to the transport. If that needs a blocking call, it returns the call for the caller to start.
func (s *Stream) sendData(maxBytes int, needsNotification bool) *blockingStream {
	out, l := &s.output, s.session.loop
	if !s.isOpened && s.session.events != nil {
		var err error
		s.events, err = s.session.events.OpenEventStream(!s.input.isClosed, out.priority, (*streamObserver)(s))
		if err != nil && !errors.Is(err, transport.ErrNoStreamCredit) {
			s.finishWrite(err)
			return nil
		}
	}
	if s.isOpened = true; s.events == nil {
		return s.prepareBlockingWrite(maxBytes)
	}
	var isLast bool
	l.outputBuffer, isLast = s.takeData(l.outputBuffer[:0], maxBytes)
	if isPending, err := s.events.Send(l.outputBuffer, isLast, needsNotification); isPending {
		s.setBusy(true)
	} else {
		s.finishWrite(err)
	}
	return nil
}

// handleWritable follows a notification of a transport.EventStream.
func (s *Stream) handleWritable() {
	var err error
	if !s.output.isClosed && !s.output.isFinSent {
		_, err = s.events.Send(nil, false, false)
	}
	s.finishWrite(err)
}

// finishWrite is called when the transport is ready for the stream's next bytes.
func (s *Stream) finishWrite(err error) {
	switch out := &s.output; {
	case out.isClosed:
	case err != nil || out.isFinSent:
		s.closeOutput()
		s.reportWriteEnd(err)
	default:
		s.setBusy(false)
		s.scheduleOutput()
	}
}
