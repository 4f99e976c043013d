package quic

import "github.com/relaymesh/relaymesh/internal/transport"

const (
	defaultPriority = transport.PriorityDefault
	// maxCopiedBytes is the unsent data up to which borrowed data is copied, so that its owner need not wait.
	maxCopiedBytes = 1500
	// minSharedBytes keeps a reference smaller than the data to which it refers.
	minSharedBytes = 64
)

// streamOutput is the sending half of a stream.
type streamOutput struct {
	sendBuffer
	// borrowed follows the data of sendBuffer.
	borrowed          []byte
	limit             int64
	lowWatermarkBytes int
	reset             *transport.Error // From either side.
	priority          transport.Priority
	// reliableBytes is the start of the stream that is delivered in spite of a reset.
	reliableBytes uint8
	// routineBytes is the end of the queued data that may be sent in routine packets.
	routineBytes uint16

	isFinished, isFinPending bool
	// isEndAcknowledged refers to the reset if there is one, and otherwise to FIN.
	isEndAcknowledged, isComplete bool
}

// GetWriteError returns why the stream takes no more data, or nil.
func (s *Stream) GetWriteError() error {
	switch {
	case s.output.reset != nil:
		return s.output.reset
	case s.output.isFinished && s.connection.closure.err == nil:
		return errWriteAfterFinish
	}
	return s.connection.closure.err
}

// Queue copies data, whatever its size.
func (s *Stream) Queue(data []byte) error {
	if err := s.GetWriteError(); err != nil {
		return err
	}
	s.output.appendData(data)
	s.output.routineBytes = 0
	s.scheduleOutput()
	return nil
}

// QueueShared is Queue for data that nobody changes any more. It keeps a reference at most until the peer has acknowledged data.
func (s *Stream) QueueShared(data []byte) error {
	if len(data) < minSharedBytes || s.GetWriteError() != nil {
		return s.Queue(data)
	}
	s.output.appendSharedData(data)
	s.scheduleOutput()
	return nil
}

// Lend queues data, but copies it only as it is sent. The caller must leave it unchanged,
// and queue nothing else, until GetBorrowedBytes is 0 or it has called Reclaim.
func (s *Stream) Lend(data []byte) error {
	if err := s.GetWriteError(); err != nil {
		return err
	}
	s.output.borrowed = data
	// In a backlog the owner must wait even for a short stream. Otherwise nothing bounds or cancels such streams.
	if !s.connection.streams.scheduler.isBacklogged || s.output.priority < transport.PriorityMedia {
		s.copyBorrowedData(0)
	}
	s.scheduleOutput()
	return nil
}

// GetBorrowedBytes returns the length of the end of the lent data that has not been copied.
func (s *Stream) GetBorrowedBytes() int { return len(s.output.borrowed) }

// Reclaim withdraws the borrowed bytes.
func (s *Stream) Reclaim() {
	s.output.borrowed = nil
	s.scheduleOutput()
}

// copyBorrowedData makes nextFrameBytes available to takeData.
func (s *Stream) copyBorrowedData(nextFrameBytes int) {
	output := &s.output
	switch {
	case len(output.borrowed) == 0 || output.reset != nil:
	case s.GetUnsentBytes()-nextFrameBytes <= maxCopiedBytes:
		output.appendData(output.borrowed)
		if output.borrowed = nil; nextFrameBytes > 0 {
			s.notifyWriter()
		}
	default:
		byteCount := max(nextFrameBytes-int(output.endOffset-output.sentOffset), 0)
		output.appendData(output.borrowed[:byteCount])
		output.borrowed = output.borrowed[byteCount:]
	}
}

// GetUnsentBytes returns the queued or lent bytes that were never sent.
func (s *Stream) GetUnsentBytes() int {
	if s.output.reset != nil {
		return int(max(int64(s.output.reliableBytes)-s.output.sentOffset, 0))
	}
	return int(s.output.endOffset-s.output.sentOffset) + len(s.output.borrowed)
}

// SetLowWatermark notifies the observer whenever GetUnsentBytes falls below byteCount.
func (s *Stream) SetLowWatermark(byteCount int) { s.output.lowWatermarkBytes = byteCount }

// SetPriority clamps priority to the range 0 to 7. Streams of equal priority take turns.
func (s *Stream) SetPriority(priority transport.Priority) {
	s.output.priority = min(max(priority, 0), lowestPriority)
	s.scheduleOutput()
}

// Finish sends FIN after the queued data.
func (s *Stream) Finish() {
	if s.GetWriteError() == nil {
		s.output.isFinished, s.output.isFinPending = true, true
		s.connection.streams.endedCount++
		s.scheduleOutput()
	}
}

// CancelWrite resets the stream, unless the peer has acknowledged all of it.
func (s *Stream) CancelWrite(code transport.ErrorCode) { s.resetOutput(&transport.Error{Code: code}) }

func (s *Stream) resetOutput(reset *transport.Error) {
	output := &s.output
	if output.reset != nil || output.isComplete || s.connection.closure.err != nil {
		return
	}
	t, previousHeldBytes := &s.connection.streams, output.getHeldBytes()
	output.truncateData(int64(output.reliableBytes))
	if t.flow.heldBytes += output.getHeldBytes() - previousHeldBytes; !output.isFinished {
		t.endedCount++
	}
	output.reset, output.isFinPending, output.isEndAcknowledged = reset, false, false
	s.scheduleOutput()
	s.queueResetIfDue()
	s.notifyWriter()
}

// queueResetIfDue waits until the reliable bytes have had their flow control credit, since the final size includes them.
func (s *Stream) queueResetIfDue() {
	if s.output.reset != nil && s.output.sentOffset >= int64(s.output.reliableBytes) {
		s.queueControlFrame(frameResetStream)
	}
}

// scheduleOutput keeps the stream in the list of its priority while it has something to send.
func (s *Stream) scheduleOutput() {
	output, scheduler := &s.output, &s.connection.streams.scheduler
	unsentBytes := s.GetUnsentBytes()
	// No owner cancels a finished stream, so a peer that stalls its last bytes would keep each whole shared array.
	if output.isFinished && len(output.shared) > 0 && (len(output.lost) > 0 || output.endOffset > output.limit) {
		output.copySharedData()
	}
	hasFrame := len(output.lost) > 0 || unsentBytes > 0 && output.sentOffset < output.limit || unsentBytes == 0 && output.isFinPending
	switch {
	case s.connection.closure.err != nil:
	case !hasFrame && unsentBytes > 0:
		scheduler.appendStream(s, streamCreditList)
	case !hasFrame:
		scheduler.removeStream(s)
	case output.priority >= transport.PriorityMedia && output.isFinished && output.sentOffset > 0 && unsentBytes <= maxCopiedBytes:
		// The short rest of a started stream goes first, since both sides hold the stream until it arrives.
		scheduler.prependStream(s, getReadyList(transport.PriorityMedia))
	case s.link.next == nil || s.link.list != getReadyList(output.priority):
		scheduler.appendStream(s, getReadyList(output.priority))
	}
}

func (s *Stream) resolveStreamFrame(frame sentFrame, isLost bool) {
	output := &s.output
	previousHeldBytes := output.getHeldBytes()
	output.resolveFrame(frame, isLost)
	s.connection.streams.flow.heldBytes += output.getHeldBytes() - previousHeldBytes
	if frame.isFinal && output.reset == nil {
		output.isFinPending, output.isEndAcknowledged = isLost, !isLost
	}
	if isLost {
		s.scheduleOutput()
	} else {
		s.completeOutputIfAcknowledged()
	}
}

func (s *Stream) completeOutputIfAcknowledged() {
	if output := &s.output; output.isEndAcknowledged && output.isAcknowledged() && !output.isComplete {
		s.connection.streams.endedCount--
		output.isComplete = true
		output.queue.releaseBlock()
		s.removeIfComplete()
	}
}
