package driver

import "github.com/relaymesh/relaymesh/internal/transport"

// Stream is a non-blocking stream of either direction. It is released once each of its halves has ended: the
// input with an error from Peek, the output with Finish or a failure, or both with Reset.
type Stream struct {
	session  *Session
	events   transport.EventStream // Nil until the stream is opened, and on a blocking transport.
	blocking *blockingStream       // Nil unless a blocking call has been necessary.
	signals  uint8                 // Guarded by Loop.mutex. While it is not 0, the loop has an event for the stream.
	isOpened bool                  // Its opening has begun.

	isIncomingGroup bool
	heldBytes       int // Its part of Session.heldBytes.

	reader   Reader
	transfer InputTransfer // May be nil.
	input    streamInput
	output   streamOutput
}

const (
	signalReadable = 1 << iota
	signalWritable
	signalWriteDone
	// signalUrgent accompanies a signal after which more data waits, so that a batch interval limits no stream's rate.
	signalUrgent
)

// streamObserver implements transport.StreamObserver.
type streamObserver Stream

func (o *streamObserver) NotifyReadable() { (*Stream)(o).raiseSignal(signalReadable) }
func (o *streamObserver) NotifyWritable() { (*Stream)(o).raiseSignal(signalWritable | signalUrgent) }

// raiseSignal is safe for concurrent use.
func (s *Stream) raiseSignal(signal uint8) {
	l := s.session.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.signals == 0 {
		l.addEventLocked(event{stream: s})
	}
	if s.signals |= signal; signal&signalUrgent != 0 || !l.isBatching {
		l.interruptWaitLocked()
	}
}

// queueRead is raiseSignal(signalReadable) on the loop, which can handle it in the current round.
func (s *Stream) queueRead() {
	l := s.session.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.signals == 0 {
		l.events.pushItems(event{stream: s})
	}
	s.signals |= signalReadable
}

func (s *Stream) handleSignals() (inputBytes int) {
	l := s.session.loop
	l.mutex.Lock()
	signals := s.signals
	s.signals = 0
	l.mutex.Unlock()
	if s.session.isClosed {
		s.Reset(transport.CodeCancelled)
		return 0
	}
	if signals&signalWriteDone != 0 {
		s.handleBlockingWriteEnd()
	}
	if signals&signalWritable != 0 {
		s.handleWritable()
	}
	if signals&signalReadable != 0 {
		return s.receiveInput()
	}
	return 0
}

// IsWaitingForCredit reports whether the stream's opening has begun, and the remote side has not granted it yet.
func (s *Stream) IsWaitingForCredit() bool {
	if s.blocking == nil {
		return false
	}
	s.blocking.mutex.Lock()
	defer s.blocking.mutex.Unlock()
	return s.blocking.cancelOpen != nil
}

// Reset cancels the halves of the stream that have not ended, and discards their data. No handler is called afterwards.
func (s *Stream) Reset(code transport.ErrorCode) {
	s.CancelWrite(code)
	s.CancelRead(code)
}

// GetProtocol returns that of the stream's session.
func (s *Stream) GetProtocol() Protocol { return s.session.protocol }
