package clientquic

import (
	"errors"
	"io"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// streamErrorCode is the only type in which the streams of the two libraries differ.
type streamErrorCode interface {
	quic.StreamErrorCode | webtransport.StreamErrorCode
}

type librarySendStream[Code streamErrorCode] interface {
	io.WriteCloser
	CancelWrite(code Code)
	SetWriteDeadline(deadline time.Time) error
}

type libraryReceiveStream[Code streamErrorCode] interface {
	io.Reader
	CancelRead(code Code)
	SetReadDeadline(deadline time.Time) error
}

// streamOwner is the session of a stream.
type streamOwner interface {
	translateError(err error) error
	encodeStreamCode(code transport.ErrorCode) uint64
}

type sendStream[Code streamErrorCode] struct {
	librarySendStream[Code]
	session streamOwner
}

func (s sendStream[Code]) Write(data []byte) (int, error) {
	byteCount, err := s.librarySendStream.Write(data)
	return byteCount, s.session.translateError(err)
}

func (s sendStream[Code]) Close() error { return s.session.translateError(s.librarySendStream.Close()) }

func (s sendStream[Code]) CancelWrite(code transport.ErrorCode) {
	s.librarySendStream.CancelWrite(Code(s.session.encodeStreamCode(code)))
}

// SetPriority has no effect on a bidirectional stream of a dialed WebTransport session, which keeps PriorityDefault.
func (s sendStream[Code]) SetPriority(priority transport.Priority) {
	if stream, hasPriority := s.librarySendStream.(interface{ SetPriority(int8, bool) }); hasPriority {
		stream.SetPriority(int8(priority), true)
	}
}

type receiveStream[Code streamErrorCode] struct {
	libraryReceiveStream[Code]
	session streamOwner
}

func (s receiveStream[Code]) Read(buffer []byte) (int, error) {
	byteCount, err := s.libraryReceiveStream.Read(buffer)
	return byteCount, s.session.translateError(err)
}

func (s receiveStream[Code]) CancelRead(code transport.ErrorCode) {
	s.libraryReceiveStream.CancelRead(Code(s.session.encodeStreamCode(code)))
}

type stream[Code streamErrorCode] struct {
	sendStream[Code]
	receiveStream[Code]
}

func wrapStream[Code streamErrorCode](session streamOwner, inner interface {
	librarySendStream[Code]
	libraryReceiveStream[Code]
},
) transport.Stream {
	return stream[Code]{sendStream[Code]{inner, session}, receiveStream[Code]{inner, session}}
}

// QUIC's error code for a TLS alert is 0x100 plus the alert's number (RFC 9001, section 4.8).
const (
	badCertificateCode      = 0x100 + 42
	certificateRequiredCode = 0x100 + 116
)

// translateError converts an error that carries an application code into a *transport.Error.
func translateError(err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // io.Reader returns io.EOF unwrapped.
		return err
	}
	if cause, isMatch := errors.AsType[*quic.StreamError](err); isMatch {
		return &transport.Error{Code: transport.ConvertErrorCode(cause.ErrorCode), IsRemote: cause.Remote}
	}
	if cause, isMatch := errors.AsType[*webtransport.StreamError](err); isMatch {
		return &transport.Error{Code: transport.ConvertErrorCode(cause.ErrorCode), IsRemote: cause.Remote}
	}
	if cause, isMatch := errors.AsType[*quic.ApplicationError](err); isMatch {
		return &transport.Error{Code: transport.ConvertErrorCode(cause.ErrorCode), Reason: cause.ErrorMessage, IsSession: true, IsRemote: cause.Remote}
	}
	if cause, isMatch := errors.AsType[*quic.TransportError](err); isMatch && cause.Remote &&
		(cause.ErrorCode == badCertificateCode || cause.ErrorCode == certificateRequiredCode) {
		const reason = "TLS refused the client certificate or requires one, as a relay's peer port does"
		return &transport.Error{Code: transport.CodeUnauthorized, Reason: reason, IsSession: true, IsRemote: true}
	}
	if cause, isMatch := errors.AsType[*quic.TransportError](err); isMatch && cause.Remote && cause.ErrorCode == quic.ConnectionRefused {
		return ParseHandshakeRefusal(cause.ErrorMessage)
	}
	if cause, isMatch := errors.AsType[*webtransport.SessionError](err); isMatch {
		return &transport.Error{Code: transport.ConvertErrorCode(cause.ErrorCode), Reason: cause.Message, IsSession: true, IsRemote: cause.Remote}
	}
	return err
}
