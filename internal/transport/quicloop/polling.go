package quicloop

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

// PollStream implements transport.LoopSession.
func (*Conn) PollStream(receiveStream transport.ReceiveStream, onReadable func()) transport.PolledStream {
	s := receiveStream.(*stream)
	defer s.conn.lockLoop().unlockLoop(nil)
	p := s.getPollingLocked()
	p.onReadable, p.startOffset = onReadable, s.state.GetReadOffset()
	if data, err := s.state.Peek(); len(data) > 0 || err != nil {
		s.HandleReadable()
	}
	return s
}

// QueueStream implements transport.LoopSession.
func (*Conn) QueueStream(sendStream transport.SendStream, lowWatermarkBytes int, onWritable func()) transport.QueuedStream {
	s := sendStream.(*stream)
	defer s.conn.lockLoop().unlockLoop(nil)
	s.getPollingLocked().onWritable = onWritable
	s.state.SetLowWatermark(lowWatermarkBytes)
	return s
}

// HandleReadable implements quic.StreamObserver.
func (s *stream) HandleReadable() {
	s.reader.notifyWaiter()
	if p, l := s.polling, s.conn.loop; p != nil && p.onReadable != nil && !p.isReaderQueued {
		l.workerMutex.Lock()
		p.isReaderQueued, l.events.readers = true, append(l.events.readers, s)
		l.workerMutex.Unlock()
		l.interruptLoop()
	}
}

// HandleWritable implements quic.StreamObserver.
func (s *stream) HandleWritable() {
	s.writer.notifyWaiter()
	if p, l := s.polling, s.conn.loop; p != nil && p.onWritable != nil {
		l.workerMutex.Lock()
		l.events.callbacks = append(l.events.callbacks, p.onWritable)
		l.workerMutex.Unlock()
		l.interruptLoop()
	}
}

func (s *stream) Peek() (_ []byte, err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	return s.state.Peek()
}

func (s *stream) Discard(byteCount int) {
	defer s.conn.lockLoop().unlockLoop(nil)
	s.state.Discard(byteCount)
	s.conn.sendControlFramesLocked()
}

func (s *stream) GetReceivedBytes() uint64 {
	defer s.conn.lockLoop().unlockLoop(nil)
	return uint64(s.state.GetReceivedOffset() - s.polling.startOffset)
}

func (s *stream) Queue(data []byte) (err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	if len(data) > 0 {
		s.conn.activateLocked()
	}
	return s.state.Queue(data)
}

func (s *stream) GetUnsentBytes() int {
	defer s.conn.lockLoop().unlockLoop(nil)
	return s.state.GetUnsentBytes()
}
