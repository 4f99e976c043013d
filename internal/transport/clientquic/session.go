// Package clientquic adapts raw QUIC and WebTransport connections between a
// client and a relay to transport.Session, and dials them.
package clientquic

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/quic-go/quic-go"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
)

// Session is the relay's side of a session.
type Session interface {
	transport.ClientSession
	// Done is closed once the connection is closed, at most a second after the session has ended.
	Done() <-chan struct{}
}

// connection is the part of a session that does not depend on the layer above QUIC.
type connection struct {
	conn   *quic.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
	liveness.Pinger

	sendDatagram   func(payload []byte) error
	isSendingProbe atomic.Bool
}

func (c *connection) initializeConnection(conn *quic.Conn, sendDatagram func(payload []byte) error) {
	c.conn = conn
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.sendDatagram = sendDatagram
	c.Pinger = liveness.Pinger{SessionContext: c.ctx, SendProbe: c.sendProbe, GetMeasurement: c.getMeasurement}
}

func (c *connection) GetProtocol() string        { return transport.ProtocolV1 }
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

// NewSession returns the session of conn, which has negotiated the ALPN transport.ProtocolV1.
func NewSession(conn *quic.Conn) Session { return newRawSession(conn) }

func newRawSession(conn *quic.Conn) *rawSession {
	session := &rawSession{}
	session.initializeConnection(conn, conn.SendDatagram)
	context.AfterFunc(conn.Context(), func() { session.cancel(translateError(context.Cause(conn.Context()))) })
	return session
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
	return sendStream[quic.StreamErrorCode]{inner, s}, nil
}

func (s *rawSession) AcceptStream(ctx context.Context) (transport.Stream, error) {
	inner, err := s.conn.AcceptStream(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	inner.ReleaseStreamCredit() // Takes effect when the stream completes.
	return wrapStream[quic.StreamErrorCode](s, inner), nil
}

func (s *rawSession) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	inner, err := s.conn.AcceptUniStream(ctx)
	if err != nil {
		return nil, s.translateError(err)
	}
	s.creditMutex.Lock()
	defer s.creditMutex.Unlock()
	if s.uncreditedStreams = append(s.uncreditedStreams, inner); len(s.uncreditedStreams) == creditBatchSize {
		for _, stream := range s.uncreditedStreams {
			stream.ReleaseStreamCredit()
		}
		s.uncreditedStreams = nil
	}
	return receiveStream[quic.StreamErrorCode]{inner, s}, nil
}

func (s *rawSession) Close(code transport.ErrorCode, reason string) {
	_ = s.conn.CloseWithError(quic.ApplicationErrorCode(code), reason) // Always returns nil.
	s.cancel(translateError(context.Cause(s.conn.Context())))
}
