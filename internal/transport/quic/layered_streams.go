package quic

import "github.com/relaymesh/relaymesh/internal/transport"

// This file has the calls for a protocol between QUIC and the application, such as WebTransport.

// GetID returns the stream ID.
func (s *Stream) GetID() int64 { return s.id }

// GetDirection returns the kind of the stream.
func (s *Stream) GetDirection() Direction { return getDirection(s.id) }

// InspectStream is AcceptStream, except that the stream keeps its stream credit and stays in GetBacklog until its Accept or Reject.
func (c *Connection) InspectStream(direction Direction) *Stream {
	if !c.CanAcceptStream(direction) {
		return nil
	}
	return c.streams.counts[direction].unaccepted.popFront()
}

// Accept lets a stream of InspectStream return its credit once it is complete.
func (s *Stream) Accept() {
	s.markAccepted()
	s.removeIfComplete()
}

// Reject accepts the stream, and cancels its input and any unfinished output with wireCode, to which no ErrorCodec applies.
func (s *Stream) Reject(wireCode transport.ErrorCode) {
	s.hasWireCodes = true
	if s.CancelRead(wireCode); !s.output.isFinished {
		s.CancelWrite(wireCode)
	}
	s.Accept()
}

// QueueHeader queues the first bytes of a new stream. They are delivered in spite of a reset if the peer supports RESET_STREAM_AT.
func (s *Stream) QueueHeader(header []byte) error {
	if s.connection.peer.hasResetStreamAt {
		s.output.reliableBytes = uint8(len(header))
	}
	return s.Queue(header)
}

// CancelStreams cancels both halves of each stream that is not exempt. Their calls then return cause.
func (c *Connection) CancelStreams(cause *transport.Error, isExempt func(*Stream) bool) {
	for _, s := range c.streams.streams {
		if !isExempt(s) {
			if s.cancelInput(cause); !s.output.isFinished {
				s.resetOutput(cause)
			}
		}
	}
}
