package peerquic

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// quicSendStream is the sending half of *quic.Stream and *quic.SendStream.
type quicSendStream interface {
	io.WriteCloser
	WriteWithLimit(data []byte, limiter func(maxBytes int) int) (int, error)
	CancelWrite(code quic.StreamErrorCode)
	SetPriority(urgency int8, isIncremental bool)
	SetWriteDeadline(deadline time.Time) error
}

// quicReceiveStream is the receiving half of *quic.Stream and *quic.ReceiveStream.
type quicReceiveStream interface {
	io.Reader
	CancelRead(code quic.StreamErrorCode)
	SetReadDeadline(deadline time.Time) error
}

type sendStream struct {
	quicSendStream
	session *session
	// isUrgent marks announcement and control streams. Their data is sent before
	// all other data, and twice on a lossy path.
	isUrgent  atomic.Bool
	isControl atomic.Bool
}

func (s *sendStream) Write(data []byte) (int, error) {
	var probeBytes int
	if s.isControl.Load() && len(data) > 1 && s.session.probes.takeProbe() {
		// This returns once the first byte is in a packet, so the rest takes another.
		s.session.controller.HandleUrgentWrite(1)
		var err error
		if probeBytes, err = s.WriteWithLimit(data, func(int) int { return 1 }); !errors.Is(err, quic.ErrWriteLimitReached) {
			return probeBytes, convertError(err)
		}
		data = data[probeBytes:]
	}
	if s.isUrgent.Load() {
		s.session.controller.HandleUrgentWrite(len(data))
	} else {
		s.session.controller.HandleMediaWrite(len(data))
	}
	byteCount, err := s.quicSendStream.Write(data)
	return probeBytes + byteCount, convertError(err)
}

func (s *sendStream) CancelWrite(code transport.ErrorCode) {
	s.quicSendStream.CancelWrite(quic.StreamErrorCode(code))
}

// SetPriority makes streams of equal priority take turns.
func (s *sendStream) SetPriority(priority transport.Priority) {
	s.isUrgent.Store(priority <= transport.PriorityAnnounce)
	s.isControl.Store(priority == transport.PriorityControl)
	s.quicSendStream.SetPriority(int8(priority), true)
}

type receiveStream struct{ quicReceiveStream }

func (s receiveStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.quicReceiveStream.Read(buffer)
	return byteCount, convertError(err)
}

func (s receiveStream) CancelRead(code transport.ErrorCode) {
	s.quicReceiveStream.CancelRead(quic.StreamErrorCode(code))
}

type bidirectionalStream struct {
	sendStream
	receiveStream
}

func (s *session) wrapStream(stream *quic.Stream, err error) (transport.Stream, error) {
	if err != nil {
		return nil, convertError(err)
	}
	return &bidirectionalStream{sendStream{quicSendStream: stream, session: s}, receiveStream{stream}}, nil
}

// convertError turns errors with an application code into *transport.Error.
func convertError(err error) error {
	if reset, isReset := errors.AsType[*quic.StreamError](err); isReset {
		return &transport.Error{Code: transport.ConvertErrorCode(reset.ErrorCode), IsRemote: reset.Remote}
	}
	if closure, isClosure := errors.AsType[*quic.ApplicationError](err); isClosure {
		return &transport.Error{
			Code:      transport.ConvertErrorCode(closure.ErrorCode),
			Reason:    closure.ErrorMessage,
			IsSession: true,
			IsRemote:  closure.Remote,
		}
	}
	return err
}
