package peerquic

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"

	"github.com/relaymesh/relaymesh/internal/congestion"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// quicSendStream is the sending half of *quic.Stream and *quic.SendStream.
type quicSendStream interface {
	io.WriteCloser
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
	controller *congestion.Controller
	// isUrgent marks announcement and control streams. Their data is sent before
	// all other data, and twice on a lossy path.
	isUrgent atomic.Bool
}

func (s *sendStream) Write(data []byte) (int, error) {
	if s.isUrgent.Load() {
		s.controller.HandleUrgentWrite(len(data))
	} else {
		s.controller.HandleMediaWrite(len(data))
	}
	byteCount, err := s.quicSendStream.Write(data)
	return byteCount, convertError(err)
}

func (s *sendStream) CancelWrite(code transport.ErrorCode) {
	s.quicSendStream.CancelWrite(quic.StreamErrorCode(code))
}

// SetPriority makes streams of equal priority take turns.
func (s *sendStream) SetPriority(priority transport.Priority) {
	s.isUrgent.Store(priority <= transport.PriorityAnnounce)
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
	return &bidirectionalStream{sendStream{quicSendStream: stream, controller: s.controller}, receiveStream{stream}}, nil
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
