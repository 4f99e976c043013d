package quic

// StreamObserver is told when a stream may have progressed. It must not call the connection.
type StreamObserver interface {
	// HandleReadable follows new bytes or an error.
	HandleReadable()
	// HandleWritable follows an error, the return of borrowed data, or a fall below the low watermark.
	HandleWritable()
}

// Stream is a stream of either direction.
type Stream struct {
	// Observer may be nil.
	Observer StreamObserver

	connection *Connection
	id         int64
	input      streamInput
	output     streamOutput
	link       schedulerLink
	// pendingFrames has one bit for each type of control frame that waits to be sent.
	pendingFrames uint32
	// An incoming stream keeps its stream credit until it is accepted, which bounds the accept queue.
	isAccepted bool
	// isUnclassified is set while an incoming stream may still turn out to be a message.
	isUnclassified bool
	isMessage      bool // Of an outgoing stream.
	isRemoved      bool
	// hasWireCodes exempts the stream's resets from the ErrorCodec.
	hasWireCodes bool
}

func (s *Stream) notifyReader() {
	if s.Observer != nil {
		s.Observer.HandleReadable()
	}
}

func (s *Stream) notifyWriter() {
	if s.Observer != nil {
		s.Observer.HandleWritable()
	}
}

func (s *Stream) queueControlFrame(frameType byte) {
	if s.pendingFrames == 0 {
		s.connection.streams.controlQueue.pushBack(s)
	}
	s.pendingFrames |= 1 << frameType
}

// removeIfComplete keeps a stream that is in the control queue, so that the stream limit bounds that queue.
func (s *Stream) removeIfComplete() {
	if s.isRemoved || !s.isAccepted || !s.input.isComplete || !s.output.isComplete || s.pendingFrames != 0 {
		return
	}
	s.isRemoved = true
	t := &s.connection.streams
	t.deleteStream(s.id)
	switch {
	case s.isMessage:
		t.messages.recycleStream(s)
	case !t.isLocal(s.id):
		t.completeIncomingStream(getDirection(s.id))
	}
}
