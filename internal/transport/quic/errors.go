package quic

import (
	"crypto/tls"
	"errors"
	"fmt"
)

// Transport error codes (RFC 9000, section 20.1).
const (
	codeInternal           = 0x01
	codeConnectionRefused  = 0x02
	codeFlowControl        = 0x03
	codeStreamLimit        = 0x04
	codeStreamState        = 0x05
	codeFinalSize          = 0x06
	codeFrameEncoding      = 0x07
	codeTransportParameter = 0x08
	codeConnectionIDLimit  = 0x09
	codeProtocolViolation  = 0x0a
	codeApplication        = 0x0c
	codeCryptoBuffer       = 0x0d
	codeAEADLimit          = 0x0f
	codeFirstAlert         = 0x100
)

// TransportError ends a connection that violated the protocol or failed its TLS handshake.
type TransportError struct {
	Code     int64
	Reason   string
	IsRemote bool
}

func newTransportError(code int64, format string, arguments ...any) error {
	return &TransportError{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

// IsAlert reports whether the TLS handshake failed.
func (e *TransportError) IsAlert() bool { return e.Code>>8 == codeFirstAlert>>8 }

func (e *TransportError) Error() string {
	description := fmt.Sprintf("QUIC error %#x", e.Code)
	switch {
	case e.IsAlert() && !e.IsRemote:
		return e.Reason
	case e.IsAlert():
		description = tls.AlertError(e.Code - codeFirstAlert).Error()
	}
	if e.IsRemote {
		description = "the remote side reported " + description
	}
	if e.Reason == "" {
		return description
	}
	return fmt.Sprintf("%s: %q", description, e.Reason)
}

type timeoutError string

func (e timeoutError) Error() string { return string(e) }
func (timeoutError) Timeout() bool   { return true }

// Errors that end a connection without a CONNECTION_CLOSE frame.
var (
	ErrIdleTimeout      error = timeoutError("timeout: no recent network activity")
	ErrHandshakeTimeout error = timeoutError("timeout: the handshake got no answer or did not complete")
	ErrStatelessReset         = errors.New("received a stateless reset: the peer has restarted or lost the session")
)

// ErrStreamLimit means that the peer has to grant more streams first.
var ErrStreamLimit = errors.New("the peer's stream limit is reached")

var (
	errWriteAfterFinish = errors.New("write on a closed stream")
	// errPacketRefused leaves a packet unacknowledged, so that the peer sends its frames again.
	errPacketRefused = errors.New("the packet exceeds a memory limit")
)
