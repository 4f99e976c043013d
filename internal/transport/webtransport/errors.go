package webtransport

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// Error codes of RFC 9114, RFC 9204 and draft-ietf-webtrans-http3.
const (
	codeNoError                = 0x100
	codeStreamCreation         = 0x103
	codeClosedCriticalStream   = 0x104
	codeFrameUnexpected        = 0x105
	codeFrame                  = 0x106
	codeExcessiveLoad          = 0x107
	codeID                     = 0x108
	codeSettings               = 0x109
	codeMissingSettings        = 0x10a
	codeRequestRejected        = 0x10b
	codeRequestCancelled       = 0x10c
	codeRequestIncomplete      = 0x10d
	codeMessage                = 0x10e
	codeDecompressionFailed    = 0x200
	codeSessionGone            = 0x170d7b68
	codeBufferedStreamRejected = 0x3994bd84
)

var (
	// errClosedWithoutCapsule is the cause of a session that the client has ended with FIN or H3_NO_ERROR.
	errClosedWithoutCapsule = &transport.Error{Code: transport.CodeCancelled, IsSession: true, IsRemote: true}
	// errResetWithoutError is a reset with H3_NO_ERROR.
	errResetWithoutError = &transport.Error{Code: transport.CodeCancelled, IsRemote: true}
)

// ConnectionError is the end of a connection with an error code of HTTP/3, which is not the application's.
type ConnectionError struct {
	Code     int64
	Reason   string
	IsRemote bool
}

func (e *ConnectionError) Error() string {
	if e.IsRemote {
		return fmt.Sprintf("the remote side reported HTTP/3 error %#x: %q", e.Code, e.Reason)
	}
	return fmt.Sprintf("HTTP/3 error %#x: %s", e.Code, e.Reason)
}

func (s *Session) failConnection(code transport.ErrorCode, format string, arguments ...any) {
	reason := fmt.Sprintf(format, arguments...)
	s.connection.CloseWithCause(&transport.Error{Code: code, Reason: reason}, &ConnectionError{Code: int64(code), Reason: reason})
}

// errorCodec implements quic.ErrorCodec.
type errorCodec Session

func (c *errorCodec) DecodeReset(code int64) *transport.Error {
	switch {
	case transport.IsWebTransportCode(uint64(code)):
		return &transport.Error{Code: transport.ConvertErrorCode(uint64(code)), IsRemote: true}
	case code == codeSessionGone && c.connectStream != nil: // It can overtake the capsule, whose code the stream must report.
		c.isEnding = true
		return nil
	case code == codeNoError:
		return errResetWithoutError
	}
	return &transport.Error{Code: transport.CodeCancelled, IsRemote: true}
}

func (*errorCodec) EncodeReset(reset *transport.Error) int64 {
	if reset.IsSession {
		return codeSessionGone
	}
	return int64(transport.EncodeWebTransportCode(reset.Code))
}

func (*errorCodec) DecodeClose(code int64, reason string) error {
	if code == codeNoError {
		return errClosedWithoutCapsule
	}
	return &ConnectionError{Code: code, Reason: reason, IsRemote: true}
}
