package quic

import (
	"math"
	"math/bits"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// maxStreamHeaderBytes is a STREAM frame's type, ID, offset and length.
	maxStreamHeaderBytes = 1 + 8 + 8 + 2
	// sharedControlBytes bounds the stream control frames in a packet for which urgent data waits.
	sharedControlBytes = 128
	// A media stream's turn is at most what the window carries in maxStreamTurnDuration.
	maxStreamTurnDuration = time.Millisecond
	maxStreamTurnBytes    = 64 << 10
)

// HasControlFrames reports whether reading or accepting has produced credit that must be sent.
func (c *Connection) HasControlFrames() bool { return c.streams.hasControlFrames() }

func (t *streamTable) hasControlFrames() bool {
	return t.controlQueue.getLength() > 0 || t.flow.isLimitPending ||
		t.counts[Bidirectional].isLimitPending || t.counts[Unidirectional].isLimitPending
}

func (t *streamTable) appendControlFrames(b *packetBuilder) {
	minFreeBytes := 3 * maxControlFrameBytes // All frames of one stream fit, and then the credit of the connection.
	if t.getNextStream(transport.PriorityAnnounce) != nil {
		minFreeBytes = max(minFreeBytes, b.getFreeBytes()-sharedControlBytes)
	}
	for t.controlQueue.getLength() > 0 && b.getFreeBytes() >= minFreeBytes {
		s := t.controlQueue.popFront()
		if s.pendingFrames&(1<<frameResetStream) != 0 {
			s.appendResetFrame(b)
		}
		if s.pendingFrames&(1<<frameStopSending) != 0 && !s.input.isComplete {
			b.addControlFrame(sentFrame{frameType: frameStopSending, streamID: s.id}, s.id, s.encodeReset(s.input.reset))
		} else if s.pendingFrames&(1<<frameMaxStreamData) != 0 && s.input.finalSize == unknownSize {
			b.addControlFrame(sentFrame{frameType: frameMaxStreamData, streamID: s.id}, s.id, s.input.limit)
		}
		s.pendingFrames = 0
		s.removeIfComplete()
	}
	t.flow.isLimitPending = t.flow.isLimitPending && !b.addControlFrame(sentFrame{frameType: frameMaxData}, t.flow.receiveLimit)
	for direction := range t.counts {
		counts := &t.counts[direction]
		counts.isLimitPending = counts.isLimitPending && !b.addControlFrame(sentFrame{frameType: byte(frameMaxBidiStreams + direction)}, counts.incomingLimit)
	}
}

func (s *Stream) appendResetFrame(b *packetBuilder) {
	if output := &s.output; output.reliableBytes > 0 {
		b.addControlFrame(sentFrame{frameType: frameResetStreamAt, streamID: s.id}, s.id, s.encodeReset(output.reset), output.sentOffset, int64(output.reliableBytes))
	} else {
		b.addControlFrame(sentFrame{frameType: frameResetStream, streamID: s.id}, s.id, s.encodeReset(output.reset), output.sentOffset)
	}
}

// appendStreamFrames fills the packet from the streams of at least the priority lowest.
func (t *streamTable) appendStreamFrames(b *packetBuilder, lowest transport.Priority) {
	for b.getFreeBytes() > maxStreamHeaderBytes {
		s := t.getNextStream(lowest)
		if s == nil {
			return
		}
		previousOffset := s.output.sentOffset
		if !s.appendStreamFrame(b) {
			t.scheduler.appendStream(s, getBlockedList(s.output.priority))
			continue
		}
		if t.scheduler.streamCount > 1 && !s.continuesTurn(previousOffset) {
			t.scheduler.removeStream(s)
		}
		s.scheduleOutput()
	}
	b.payload = padPayload(b.payload, len(b.payload)+b.getFreeBytes()) // Only datagrams of one size can share a segmented message.
}

// continuesTurn reports whether a media stream keeps its position after a frame that began at previousOffset. On a fast path
// a turn has several packets, which then share the cache misses of their stream, when they are built and when they are acknowledged.
func (s *Stream) continuesTurn(previousOffset int64) bool {
	r := &s.connection.recovery
	turnBytes := min(time.Duration(r.controller.GetWindow())*maxStreamTurnDuration/max(r.roundTrips.Smoothed, 1), maxStreamTurnBytes)
	isProgress := s.output.priority >= transport.PriorityMedia && s.output.sentOffset > previousOffset
	return isProgress && bits.Len64(uint64(previousOffset^s.output.sentOffset)) < bits.Len64(uint64(turnBytes))
}

// appendStreamFrame reports false if the stream needs flow control credit of the connection.
func (s *Stream) appendStreamFrame(b *packetBuilder) bool {
	output, flow := &s.output, &s.connection.streams.flow
	offset, previousUnsentBytes := output.getNextOffset(), s.GetUnsentBytes()
	maxBytes := b.getFreeBytes() - 1 - getVarintLength(s.id) - getVarintLength(offset) - 2
	if len(output.lost) == 0 && previousUnsentBytes > 0 {
		if maxBytes = int(min(int64(maxBytes), output.limit-offset, flow.getSendCredit(output.priority))); maxBytes == 0 {
			return false
		}
		s.copyBorrowedData(maxBytes)
	}
	offsets := output.takeInterval(maxBytes)
	byteCount := offsets.getLength()
	unsentBytes := s.GetUnsentBytes()
	flow.sentBytes += int64(previousUnsentBytes - unsentBytes)
	flow.heldBytes += int64(previousUnsentBytes - unsentBytes)

	frame := sentFrame{frameType: frameStream, streamID: s.id, value: offset, length: uint16(byteCount)}
	frameType := int64(frameStream | streamLengthBit)
	if output.isFinPending && unsentBytes == 0 && offsets.end == output.sentOffset {
		frame.isFinal, output.isFinPending, frameType = true, false, frameType|streamFinBit
	}
	if offset > 0 {
		b.payload = appendVarints(b.payload, frameType|streamOffsetBit, s.id, offset, byteCount)
	} else {
		b.payload = appendVarints(b.payload, frameType, s.id, byteCount)
	}
	b.payload = output.appendInterval(b.payload, offsets)
	b.frames.pushBack(frame)
	if previousUnsentBytes > 0 {
		s.queueResetIfDue()
	}

	if previousUnsentBytes > unsentBytes && previousUnsentBytes <= int(output.routineBytes) {
		b.routineFrameCount++
	}
	b.hasMessage, b.needsRepair = b.hasMessage || s.isMessage, b.needsRepair || !s.isMessage
	if output.priority <= transport.PriorityAnnounce {
		if b.class = min(b.class, trafficClass(output.priority)); !s.isMessage {
			b.backlogBytes = max(b.backlogBytes, int(byteCount)+unsentBytes, 1)
		}
	}
	if previousUnsentBytes >= output.lowWatermarkBytes && unsentBytes < output.lowWatermarkBytes {
		s.notifyWriter()
	}
	return true
}

// acknowledgeStreamFrame joins frame with the acknowledged frames before it, which finishAcknowledgement resolves at once.
func (t *streamTable) acknowledgeStreamFrame(frame sentFrame) {
	run := &t.acknowledgedRun
	isAdjacent := run.frameType == frameStream && run.streamID == frame.streamID && run.value+int64(run.length) == frame.value
	if isAdjacent && run.length <= math.MaxUint16-frame.length {
		run.length, run.isFinal = run.length+frame.length, run.isFinal || frame.isFinal
		return
	}
	t.finishAcknowledgement()
	*run = frame
}

func (t *streamTable) finishAcknowledgement() {
	if run := t.acknowledgedRun; run.frameType == frameStream {
		t.acknowledgedRun = sentFrame{}
		t.resolveFrame(run, false)
	}
}

// resolveFrame handles the acknowledgement or loss of a frame from this file.
func (t *streamTable) resolveFrame(frame sentFrame, isLost bool) {
	switch frame.frameType {
	case frameMaxData:
		t.flow.isLimitPending = t.flow.isLimitPending || isLost
		return
	case frameMaxBidiStreams, frameMaxUniStreams:
		counts := &t.counts[frame.frameType-frameMaxBidiStreams]
		counts.isLimitPending = counts.isLimitPending || isLost
		return
	}
	switch s := t.getStream(frame.streamID); {
	case s == nil:
	case frame.frameType == frameStream:
		s.resolveStreamFrame(frame, isLost)
	case frame.frameType != frameResetStream && frame.frameType != frameResetStreamAt:
		if isLost {
			s.queueControlFrame(frame.frameType)
		}
	case isLost:
		s.queueControlFrame(frameResetStream)
	default:
		s.output.isEndAcknowledged = true
		s.completeOutputIfAcknowledged()
	}
}
