// Package webtransport is the server's side of HTTP/3 (RFC 9114) with one WebTransport session per connection
// (draft-ietf-webtrans-http3). Like package quic, on which it runs, it has no I/O, timers, locks or goroutines.
// The session's streams are plain QUIC streams, so their data does not pass through this package.
package webtransport

import (
	"cmp"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// ALPN is the protocol identifier of HTTP/3.
const ALPN = "h3"

// closeLinger is how long a close capsule has to arrive. It travels on a stream, which closing the connection would discard.
const closeLinger = time.Second

// Session is an HTTP/3 connection and, after Accept, its WebTransport session. It is not safe for concurrent use.
type Session struct {
	connection     *quic.Connection
	maxHeaderBytes int
	// readable are the readers whose streams have had input since the last Advance.
	readable []*streamReader
	// advanceBytes is what the current Advance has read. See maxAdvanceBytes.
	advanceBytes int
	// criticalTypes has one bit for the type of each of the client's control and QPACK streams.
	criticalTypes             uint8
	hasSettings, hasDatagrams bool
	controlOutput             *quic.Stream

	// request waits for an answer, and the caller has it if isRequestTaken. The
	// headers of deferredRequests stay in their streams until then, where flow control bounds them.
	request          pendingRequest
	deferredRequests []*streamReader
	isRequestTaken   bool
	requestCount     int
	nextRequestID    int64 // It exceeds the stream ID of each request that was not rejected.

	connectStream *quic.Stream // Nil before Accept.
	isBrowser     bool
	incoming      [2][]*streamReader // By quic.Direction.

	// cause is set if the session has ended before its connection.
	cause *transport.Error
	// isEnding is set once either side has begun to end the session. The connection is closed at lingerDeadline.
	isEnding       bool
	lingerDeadline time.Duration
}

// NewSession starts HTTP/3 on connection, which is established and has a quic.ClientProfile.
// maxHeaderBytes limits a request's header section, and must be well below the connection's window.
func NewSession(connection *quic.Connection, maxHeaderBytes int) *Session {
	s := &Session{connection: connection, maxHeaderBytes: maxHeaderBytes, lingerDeadline: quic.Never}
	connection.SetErrorCodec((*errorCodec)(s))
	s.openControlStream()
	return s
}

// Advance handles the connection's input. It is due after that, at GetDeadline, and before the connection's output is collected.
func (s *Session) Advance(now time.Duration) {
	s.advanceBytes = 0
	for _, direction := range [...]quic.Direction{quic.Unidirectional, quic.Bidirectional} {
		for s.connection.CanAcceptStream(direction) {
			reader := &streamReader{session: s, stream: s.connection.InspectStream(direction)}
			reader.stream.Observer = reader
			reader.HandleReadable()
		}
	}
	for index := 0; index < len(s.readable); index++ { //nolint:intrange // Reading can append to it.
		reader := s.readable[index]
		if reader.isReadable = false; s.connection.GetError() == nil {
			reader.readInput()
		}
	}
	s.readable = quic.DropFront(s.readable, len(s.readable))
	switch {
	case s.connection.GetError() != nil:
		s.request, s.deferredRequests, s.incoming = pendingRequest{}, nil, [2][]*streamReader{}
	case s.controlOutput.GetWriteError() != nil:
		s.failConnection(codeClosedCriticalStream, "the client stopped the server's control stream")
	case now >= s.lingerDeadline:
		s.closeConnection(cmp.Or(s.cause, errClosedWithoutCapsule), "")
	case s.isEnding:
		s.lingerDeadline = min(s.lingerDeadline, now+closeLinger)
	}
}

// GetDeadline returns when Advance is due without further input.
func (s *Session) GetDeadline() time.Duration {
	switch {
	case s.connection.GetError() != nil:
		return quic.Never
	case len(s.readable) > 0 || s.isEnding && s.lingerDeadline == quic.Never:
		return 0
	}
	return s.lingerDeadline
}

// GetError returns why the session or its connection has ended, or nil.
func (s *Session) GetError() error {
	if s.cause != nil {
		return s.cause
	}
	return s.connection.GetError()
}

// Close ends the session with the code and reason of err, a *transport.Error, and its connection at most
// closeLinger later. With any other err, or without a session, it closes the connection at once with H3_NO_ERROR.
func (s *Session) Close(err error) {
	cause, hasCode := errors.AsType[*transport.Error](err)
	switch {
	case s.GetError() != nil:
	case !hasCode:
		s.closeConnection(err, "")
	case s.connectStream == nil || s.isBrowser: // The capsule can crash a busy page of Chromium. See journal/access-and-health.md.
		s.closeConnection(err, cause.Reason)
	case s.connectStream.Queue(appendFrame(nil, frameData, encodeCloseCapsule(cause))) != nil:
		s.closeConnection(err, cause.Reason)
	default:
		s.connectStream.Finish()
		s.cause, s.isEnding = &transport.Error{Code: cause.Code, Reason: cause.Reason, IsSession: true}, true
		s.connection.CancelStreams(s.cause, s.isHTTP3Stream)
	}
}

// Abort closes the connection at once with H3_EXCESSIVE_LOAD, with or without a session.
func (s *Session) Abort(reason string) { s.failConnection(codeExcessiveLoad, "%s", reason) }

func (s *Session) closeConnection(cause error, reason string) {
	s.connection.CloseWithCause(&transport.Error{Code: codeNoError, Reason: reason}, cause)
}
