package peerquic

import (
	"errors"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// eventStream implements transport.EventStream and quic.StreamObserver.
type eventStream struct {
	session  *session
	state    *quic.Stream
	observer transport.StreamObserver
}

func (s *session) observeStreamLocked(state *quic.Stream, observer transport.StreamObserver) *eventStream {
	observed := &eventStream{session: s, state: state, observer: observer}
	state.Observer = observed
	return observed
}

func (s *session) OpenEventStream(
	isBidirectional bool, priority transport.Priority, observer transport.StreamObserver,
) (transport.EventStream, error) {
	direction := quic.Unidirectional
	if isBidirectional {
		direction = quic.Bidirectional
	}
	s.endpoint.mutex.Lock()
	defer s.endpoint.mutex.Unlock()
	state, err := s.connection.OpenStream(direction)
	if errors.Is(err, quic.ErrStreamLimit) {
		return nil, transport.ErrNoStreamCredit
	} else if err != nil {
		return nil, err
	}
	state.SetPriority(priority)
	return s.observeStreamLocked(state, observer), nil
}

func (s *session) ObserveStream(blocking any, observer transport.StreamObserver) transport.EventStream {
	s.endpoint.mutex.Lock()
	defer s.endpoint.mutex.Unlock()
	return s.observeStreamLocked(blocking.(*stream).state, observer)
}

func (s *session) TakeReceiveStreams(streams []transport.ReceiveStream, onIncoming func()) int {
	s.endpoint.mutex.Lock()
	defer s.endpoint.mutex.Unlock()
	defer s.sendControlFramesLocked()
	for index := range streams {
		state := s.connection.AcceptStream(quic.Unidirectional)
		if state == nil {
			s.onIncomingStream = onIncoming
			return index
		}
		streams[index] = s.wrapStreamLocked(state)
	}
	return len(streams)
}

// reportIncomingStreamLocked makes the call that TakeReceiveStreams has promised.
func (s *session) reportIncomingStreamLocked() {
	if onIncoming := s.onIncomingStream; onIncoming != nil && s.connection.CanAcceptStream(quic.Unidirectional) {
		s.onIncomingStream = nil
		onIncoming()
	}
}

func (s *eventStream) HandleReadable() { s.observer.NotifyReadable() }
func (s *eventStream) HandleWritable() { s.observer.NotifyWritable() }

func (s *eventStream) Receive(buffer []byte, maxBytes int) ([]byte, error) {
	s.session.endpoint.mutex.Lock()
	defer s.session.endpoint.mutex.Unlock()
	data, err := s.state.Peek()
	if len(data) > maxBytes {
		data, err = data[:maxBytes], nil
	}
	buffer = append(buffer, data...)
	s.state.Discard(len(data))
	s.session.sendControlFramesLocked()
	return buffer, err
}

func (s *eventStream) Send(data []byte, isLast, needsNotification bool) (isPending bool, err error) {
	s.session.endpoint.mutex.Lock()
	defer s.session.endpoint.mutex.Unlock()
	if err := s.state.Queue(data); err != nil {
		return false, err
	}
	if isLast {
		s.state.Finish()
	}
	s.session.activateLocked()
	lowWatermarkBytes := 0
	if needsNotification || s.session.connection.IsBacklogged() {
		lowWatermarkBytes = min(s.state.GetUnsentBytes(), quic.MaxDatagramBytes)
	}
	s.state.SetLowWatermark(lowWatermarkBytes)
	return lowWatermarkBytes > 0, nil
}

func (s *eventStream) CancelRead(code transport.ErrorCode) {
	(&stream{session: s.session, state: s.state}).CancelRead(code)
}

func (s *eventStream) CancelWrite(code transport.ErrorCode) {
	(&stream{session: s.session, state: s.state}).CancelWrite(code)
}
