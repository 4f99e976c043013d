// Package clientquic adapts raw QUIC and WebTransport connections between a
// client and a relay to transport.Session, and dials them.
package clientquic

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quic-go/quic-go"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// connection is the part of a session that does not depend on the layer above QUIC.
type connection struct {
	conn   *quic.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
	liveness.Pinger
	protocol string // Constant once the session has started.

	sendAccount sendAccount
	ownSocket   net.PacketConn // Nil unless Dial has opened one for this connection.

	sendDatagram   func(payload []byte) error
	isSendingProbe atomic.Bool
	padding        paddingStream // Guarded by isSendingProbe.
}

func (c *connection) initializeConnection(conn *quic.Conn, sendDatagram func(payload []byte) error) {
	c.conn = conn
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.sendDatagram = sendDatagram
	c.Pinger = liveness.Pinger{SessionContext: c.ctx, SendProbe: c.sendProbe, GetMeasurement: c.getMeasurement}
}

func (*connection) encodeStreamCode(code transport.ErrorCode) uint64 {
	if code == transport.CodeTrackFailed || code == transport.CodeExternalNotFound { // They are meant for moq-relay.
		return transport.EncodeWebTransportCode(code)
	}
	return uint64(code)
}

func (c *connection) GetProtocol() string        { return c.protocol }
func (c *connection) GetRemoteAddress() net.Addr { return c.conn.RemoteAddr() }
func (c *connection) Context() context.Context   { return c.ctx }
func (c *connection) Done() <-chan struct{}      { return c.conn.Context().Done() }

// creditBatchSize is how many unidirectional streams return their credit together. The credit of
// each group alone would cost a packet and its acknowledgement, as much as a small group itself.
const creditBatchSize = 32

type rawSession struct {
	connection

	creditMutex       sync.Mutex
	uncreditedStreams []*quic.ReceiveStream // Guarded by creditMutex.
}

// NewSession returns the session of conn, which has negotiated the ALPN transport.ProtocolV1 or transport.ProtocolClient.
func NewSession(conn *quic.Conn) transport.ClientSession { return newRawSession(conn) }

func newRawSession(conn *quic.Conn) *rawSession {
	session := &rawSession{}
	session.protocol = conn.ConnectionState().TLS.NegotiatedProtocol
	session.initializeSession(conn, conn.SendDatagram, translateError)
	return session
}

func (s *rawSession) initializeSession(conn *quic.Conn, sendDatagram func(payload []byte) error, translateCause func(error) error) {
	s.initializeConnection(conn, sendDatagram)
	context.AfterFunc(conn.Context(), func() { s.cancel(translateCause(context.Cause(conn.Context()))) })
}

func (s *rawSession) translateError(err error) error { return translateError(err) }

func (s *rawSession) OpenStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.conn.OpenStreamSync(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return wrapStream[quic.StreamErrorCode](s, inner), nil
}

func (s *rawSession) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	inner, err := s.conn.OpenUniStreamSync(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return s.newGroupStream(inner, s), nil
}

func (s *rawSession) AcceptStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.takeStream(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return wrapStream[quic.StreamErrorCode](s, inner), nil
}

func (s *rawSession) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	inner, err := s.takeReceiveStream(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	return receiveStream[quic.StreamErrorCode]{inner, s}, nil
}

func (s *rawSession) takeStream(ctx context.Context) (*quic.Stream, error) {
	inner, err := s.conn.AcceptStream(ctx)
	if err == nil {
		inner.ReleaseStreamCredit() // Takes effect when the stream completes.
	}
	return inner, err
}

func (s *rawSession) takeReceiveStream(ctx context.Context) (*quic.ReceiveStream, error) {
	inner, err := s.conn.AcceptUniStream(ctx)
	if err != nil {
		return nil, err
	}
	s.creditMutex.Lock()
	defer s.creditMutex.Unlock()
	if s.uncreditedStreams = append(s.uncreditedStreams, inner); len(s.uncreditedStreams) == creditBatchSize {
		for _, stream := range s.uncreditedStreams {
			stream.ReleaseStreamCredit()
		}
		s.uncreditedStreams = nil
	}
	return inner, nil
}

func (s *rawSession) Close(code transport.ErrorCode, reason string) {
	_ = s.conn.CloseWithError(quic.ApplicationErrorCode(code), truncateReason(reason)) // Always returns nil.
	s.cancel(translateError(context.Cause(s.conn.Context())))
}

// truncateReason makes reason fit a close capsule, and a packet: quic-go sends no CONNECTION_CLOSE that exceeds one.
func truncateReason(reason string) string {
	const maxCloseReasonBytes = 1024
	return strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], "")
}
