package quic

import (
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const unknownSize = -1

// streamInput is the receiving half of a stream.
type streamInput struct {
	receiveBuffer
	// highestOffset is what flow control has charged for, and limit what it allows.
	highestOffset, limit int64
	finalSize            int64
	reset                *transport.Error // From either side.
	isComplete           bool
}

// Peek returns the unread bytes, which are valid until the next Discard or HandleDatagram.
// err is not nil if no more will arrive.
func (s *Stream) Peek() (data []byte, err error) {
	input := &s.input
	switch {
	case input.reset != nil:
		return nil, input.reset
	case input.contiguousOffset == input.finalSize:
		return input.peekData(), io.EOF
	}
	return input.peekData(), s.connection.closure.err
}

// Discard consumes the first byteCount bytes of the last Peek.
func (s *Stream) Discard(byteCount int) {
	input := &s.input
	if input.reset != nil || byteCount == 0 {
		return
	}
	input.discardData(byteCount)
	if s.connection.closure.err != nil {
		return
	}
	s.connection.streams.flow.consumeBytes(int64(byteCount))
	// A short stream needs no MAX_STREAM_DATA frame, even if the window has been raised since the handshake.
	window, step := s.connection.streams.streamWindow, getCreditStep(s.connection.config.getInitialLimits().StreamWindowBytes)
	if input.finalSize == unknownSize && min(input.readOffset, input.readOffset+window-input.limit) >= step {
		input.limit = input.readOffset + window
		s.queueControlFrame(frameMaxStreamData)
	}
	s.updateInputState()
}

// GetReadOffset returns the count of consumed bytes.
func (s *Stream) GetReadOffset() int64 { return s.input.readOffset }

// GetReceivedOffset returns the count of bytes that have arrived in order.
func (s *Stream) GetReceivedOffset() int64 { return s.input.contiguousOffset }

// GetHighestOffset returns the end of the data that has arrived, in any order.
func (s *Stream) GetHighestOffset() int64 { return s.input.highestOffset }

// CancelRead discards the stream's input, and asks the peer to stop sending.
func (s *Stream) CancelRead(code transport.ErrorCode) {
	if !s.input.isComplete {
		s.cancelInput(&transport.Error{Code: code})
	}
}

func (s *Stream) cancelInput(reset *transport.Error) {
	if s.input.reset != nil || s.input.isComplete || s.connection.closure.err != nil {
		return
	}
	if s.input.finalSize == unknownSize {
		s.queueControlFrame(frameStopSending)
	}
	s.abandonInput(reset)
	s.updateInputState()
}

// DiscardInput cancels the input of every stream. Unread bytes would otherwise stay readable after the connection has ended.
func (c *Connection) DiscardInput(code transport.ErrorCode) {
	for _, stream := range c.streams.streams {
		stream.CancelRead(code)
	}
}

// abandonInput leaves the buffer to the garbage collector, since another goroutine may hold the result of Peek.
func (s *Stream) abandonInput(reset *transport.Error) {
	input := &s.input
	s.connection.streams.flow.consumeBytes(input.highestOffset - input.readOffset)
	s.connection.streams.fragmentCount -= len(input.fragments)
	input.reset, input.queue, input.fragments = reset, byteQueue{}, nil
	s.notifyReader()
}

// extendInput applies the rules for the final size and for flow control (RFC 9000, sections 4.1 and 4.5).
func (s *Stream) extendInput(end int64, isFinal bool) error {
	input, flow := &s.input, &s.connection.streams.flow
	switch {
	case input.finalSize != unknownSize && end > input.finalSize, isFinal && end < input.highestOffset:
		return newTransportError(codeFinalSize, "offset %d contradicts the final size of stream %d", end, s.id)
	case end > input.limit:
		return newTransportError(codeFlowControl, "stream %d has %d bytes, expected at most %d", s.id, end, input.limit)
	case isFinal:
		input.finalSize = end
	}
	addedBytes := max(end-input.highestOffset, 0)
	input.highestOffset += addedBytes
	err := flow.receiveBytes(addedBytes)
	if input.reset != nil {
		flow.consumeBytes(addedBytes)
	}
	return err
}

func (s *Stream) handleData(offset int64, data []byte, isFinal bool) error {
	input := &s.input
	if err := s.extendInput(offset+int64(len(data)), isFinal); err != nil {
		return err
	}
	if previousOffset := input.contiguousOffset; input.reset == nil {
		if err := s.storeData(offset, data); err != nil {
			return err
		}
		if input.contiguousOffset > previousOffset || isFinal {
			s.notifyReader()
		}
	}
	s.updateInputState()
	return nil
}

// storeData applies the connection's limit of fragments.
func (s *Stream) storeData(offset int64, data []byte) error {
	t, input := &s.connection.streams, &s.input
	if offset > input.contiguousOffset && int64(t.fragmentCount) >= t.flow.window/windowBytesPerFragment {
		return errPacketRefused
	}
	previousCount := len(input.fragments)
	err := input.insertData(offset, data)
	if len(input.fragments) != previousCount {
		s.connection.inputCost += frameCost + time.Duration(previousCount*max(len(input.fragments)-previousCount, 1))*elementCost
	}
	t.fragmentCount += len(input.fragments) - previousCount
	return err
}

func (s *Stream) handleReset(reset *transport.Error, finalSize int64) error {
	if err := s.extendInput(finalSize, true); err != nil {
		return err
	}
	if s.input.reset == nil && !s.input.isComplete {
		s.abandonInput(reset)
	}
	s.updateInputState()
	return nil
}

func (s *Stream) updateInputState() {
	if s.isUnclassified {
		s.classifyInput()
	}
	if input := &s.input; input.finalSize != unknownSize && (input.reset != nil || input.readOffset == input.finalSize) {
		input.isComplete = true
		input.queue.releaseBlock()
		s.removeIfComplete()
	}
}
