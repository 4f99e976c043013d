package quicloop

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// eventStream implements transport.EventStream and quic.StreamObserver.
type eventStream struct {
	conn     *Conn
	state    *quic.Stream
	observer transport.StreamObserver
}

func (c *Conn) observeStreamLocked(state *quic.Stream, observer transport.StreamObserver) *eventStream {
	observed := &eventStream{conn: c, state: state, observer: observer}
	state.Observer = observed
	return observed
}

// OpenEventStream implements transport.EventSession.
func (c *Conn) OpenEventStream(
	isBidirectional bool, priority transport.Priority, observer transport.StreamObserver,
) (_ transport.EventStream, err error) {
	direction := quic.Unidirectional
	if isBidirectional {
		direction = quic.Bidirectional
	}
	defer c.lockLoop().unlockLoop(&err)
	state, err := c.streams.OpenStream(direction)
	if errors.Is(err, quic.ErrStreamLimit) {
		return nil, transport.ErrNoStreamCredit
	} else if err != nil {
		return nil, err
	}
	state.SetPriority(priority)
	return c.observeStreamLocked(state, observer), nil
}

// ObserveStream implements transport.EventSession.
func (c *Conn) ObserveStream(blocking any, observer transport.StreamObserver) transport.EventStream {
	defer c.lockLoop().unlockLoop(nil)
	return c.observeStreamLocked(blocking.(*stream).state, observer)
}

// TakeReceiveStreams implements transport.EventSession.
func (c *Conn) TakeReceiveStreams(streams []transport.ReceiveStream, onIncoming func()) int {
	for index := range streams {
		if streams[index] = c.PollIncomingStream(quic.Unidirectional, onIncoming); streams[index] == nil {
			return index
		}
	}
	return len(streams)
}

func (s *eventStream) HandleReadable() { s.observer.NotifyReadable() }
func (s *eventStream) HandleWritable() { s.observer.NotifyWritable() }

func (s *eventStream) Receive(buffer []byte, maxBytes int) (_ []byte, err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	data, err := s.state.Peek()
	if len(data) > maxBytes {
		data, err = data[:maxBytes], nil
	}
	buffer = append(buffer, data...)
	s.state.Discard(len(data))
	s.conn.sendControlFramesLocked()
	return buffer, err
}

func (s *eventStream) QueueFrame(prefix, payload []byte) {
	defer s.conn.lockLoop().unlockLoop(nil)
	if s.state.Queue(prefix) == nil {
		_ = s.state.QueueShared(payload) // It fails only if Queue does.
	}
}

func (s *eventStream) Send(data []byte, isLast, needsNotification bool) (isPending bool, err error) {
	defer s.conn.lockLoop().unlockLoop(&err)
	if err := s.state.Queue(data); err != nil {
		return false, err
	}
	if isLast {
		s.state.Finish()
	}
	s.conn.activateLocked()
	lowWatermarkBytes := 0
	if needsNotification || s.conn.connection.IsBacklogged() {
		lowWatermarkBytes = min(s.state.GetUnsentBytes(), quic.MaxDatagramBytes)
	}
	s.state.SetLowWatermark(lowWatermarkBytes)
	return lowWatermarkBytes > 0, nil
}

func (s *eventStream) CancelRead(code transport.ErrorCode) {
	(&stream{conn: s.conn, state: s.state}).CancelRead(code)
}

func (s *eventStream) CancelWrite(code transport.ErrorCode) {
	(&stream{conn: s.conn, state: s.state}).CancelWrite(code)
}
