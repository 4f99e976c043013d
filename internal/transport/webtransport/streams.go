package webtransport

import "github.com/relaymesh/relaymesh/internal/transport/quic"

// CanOpenStream reports whether OpenStream would succeed.
func (s *Session) CanOpenStream(direction quic.Direction) bool {
	return s.isActive() && s.connection.CanOpenStream(direction)
}

// OpenStream returns a stream whose header is queued. It fails with the session's error, or with quic.ErrStreamLimit, as before Accept.
func (s *Session) OpenStream(direction quic.Direction) (*quic.Stream, error) {
	if err := s.GetError(); err != nil {
		return nil, err
	}
	if s.connectStream == nil {
		return nil, quic.ErrStreamLimit
	}
	stream, err := s.connection.OpenStream(direction)
	if err != nil {
		return nil, err
	}
	var header [16]byte
	return stream, stream.QueueHeader(appendVarintPair(header[:0], sessionStreamTypes[direction], uint64(s.connectStream.GetID())))
}

// CanAcceptStream reports whether AcceptStream would return a stream.
func (s *Session) CanAcceptStream(direction quic.Direction) bool {
	return len(s.incoming[direction]) > 0 && s.isActive()
}

// AcceptStream returns the session's next incoming stream, whose header has been read, or nil.
func (s *Session) AcceptStream(direction quic.Direction) *quic.Stream {
	if !s.CanAcceptStream(direction) {
		return nil
	}
	reader := s.incoming[direction][0]
	s.incoming[direction] = quic.DropFront(s.incoming[direction], 1)
	reader.stream.Accept()
	reader.stream.Discard(int(reader.headerBytes))
	return reader.stream
}

func (s *Session) isActive() bool { return s.connectStream != nil && s.GetError() == nil }

// queueIncomingStream also holds a stream that has overtaken its session's request. The connection's stream limit bounds the queue.
func (s *Session) queueIncomingStream(r *streamReader) {
	r.role, r.stream.Observer = roleIgnored, nil
	switch direction := r.stream.GetDirection(); {
	case r.sessionID%4 != 0:
		s.failConnection(codeID, "session ID %d is not that of a request stream", r.sessionID)
	case s.cause != nil:
		r.rejectStream(codeSessionGone)
	case s.connectStream != nil && r.sessionID != uint64(s.connectStream.GetID()):
		r.rejectStream(codeBufferedStreamRejected)
	default:
		s.incoming[direction] = append(s.incoming[direction], r)
	}
}

// isHTTP3Stream is false for the streams of the session.
func (s *Session) isHTTP3Stream(stream *quic.Stream) bool {
	_, hasReader := stream.Observer.(*streamReader)
	return hasReader || stream == s.controlOutput
}
