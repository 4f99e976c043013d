package peerquic

import "github.com/relaymesh/relaymesh/internal/transport"

// polling is the state of a stream that implements transport.PolledStream or transport.QueuedStream.
type polling struct {
	onReadable, onWritable func()
	isReaderQueued         bool
	// startOffset is what Read had consumed before PollStream.
	startOffset int64
}

func (s *stream) getPollingLocked() *polling {
	if s.polling == nil {
		s.polling = &polling{}
	}
	return s.polling
}

func (*session) PollStream(receiveStream transport.ReceiveStream, onReadable func()) transport.PolledStream {
	s := receiveStream.(*stream)
	defer s.lockEndpoint().Unlock()
	p := s.getPollingLocked()
	p.onReadable, p.startOffset = onReadable, s.state.GetReadOffset()
	if data, err := s.state.Peek(); len(data) > 0 || err != nil {
		s.HandleReadable()
	}
	return s
}

func (*session) QueueStream(sendStream transport.SendStream, lowWatermarkBytes int, onWritable func()) transport.QueuedStream {
	s := sendStream.(*stream)
	defer s.lockEndpoint().Unlock()
	s.getPollingLocked().onWritable = onWritable
	s.state.SetLowWatermark(lowWatermarkBytes)
	return s
}

// HandleReadable implements quic.StreamObserver.
func (s *stream) HandleReadable() {
	s.reader.notifyWaiter()
	if p, e := s.polling, s.session.endpoint; p != nil && p.onReadable != nil && !p.isReaderQueued {
		p.isReaderQueued, e.events.readers = true, append(e.events.readers, s)
		e.interruptLoop()
	}
}

// HandleWritable implements quic.StreamObserver.
func (s *stream) HandleWritable() {
	s.writer.notifyWaiter()
	if p, e := s.polling, s.session.endpoint; p != nil && p.onWritable != nil {
		e.events.callbacks = append(e.events.callbacks, p.onWritable)
		e.interruptLoop()
	}
}

func (s *stream) Peek() ([]byte, error) {
	defer s.lockEndpoint().Unlock()
	return s.state.Peek()
}

func (s *stream) Discard(byteCount int) {
	defer s.lockEndpoint().Unlock()
	s.state.Discard(byteCount)
	s.session.sendControlFramesLocked()
}

func (s *stream) GetReceivedBytes() uint64 {
	defer s.lockEndpoint().Unlock()
	return uint64(s.state.GetReceivedOffset() - s.polling.startOffset)
}

func (s *stream) Queue(data []byte) error {
	defer s.lockEndpoint().Unlock()
	if len(data) > 0 {
		s.session.activateLocked()
	}
	return s.state.Queue(data)
}

func (s *stream) GetUnsentBytes() int {
	defer s.lockEndpoint().Unlock()
	return s.state.GetUnsentBytes()
}
