package quicloop

import (
	"context"
	"crypto/x509"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/webtransport"
)

// streamLayer is a *quic.Connection, or a protocol that carries one session's streams on it.
type streamLayer interface {
	CanOpenStream(direction quic.Direction) bool
	OpenStream(direction quic.Direction) (*quic.Stream, error)
	CanAcceptStream(direction quic.Direction) bool
	AcceptStream(direction quic.Direction) *quic.Stream
	GetMaxDatagramPayload() int
	QueueDatagram(parts ...[]byte) error
	SetDatagramHandler(handleDatagram func(payload []byte))
	Close(err error)
	GetError() error
}

// Conn is a connection on a Loop. It implements transport.Session, transport.LoopSession
// and transport.EventSession, which describe its methods. It is safe for concurrent use.
type Conn struct {
	loop     *Loop
	endpoint *Endpoint
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// Each is a time.Duration.
	lastAcknowledgement, minRoundTrip, inputWait atomic.Int64

	// These are constant once the handshake is over.
	isDialer, isEstablished bool
	protocol                string
	certificates            []*x509.Certificate

	// The fields below are guarded by Loop.mutex.
	connection  *quic.Connection
	streams     streamLayer
	http3       *webtransport.Session // Nil for raw QUIC.
	inputFilter InputFilter           // May be nil.
	socket      *socket
	arrivalTime time.Duration // Of the latest datagram.
	// localHost and acceptTime are set for an incoming connection only, and dial during its handshake.
	localHost                              netip.Addr
	acceptTime                             time.Duration
	dial                                   *admittedDial
	tableIndex                             int
	isActive, hasChanged, isRemoved        bool
	isHandshakeOver, hasEnded, hasPanicked bool
	hasConnectionEnded, hasNewState        condition
	// These are indexed by quic.Direction.
	hasStreamCredit, hasIncomingStream [2]condition
	onIncomingStream                   [2]func() // See PollIncomingStream.
}

func (c *Conn) openStream(ctx context.Context, direction quic.Direction) (_ transport.Stream, err error) {
	defer c.lockLoop().unlockLoop(&err)
	for !c.hasEnded && !c.streams.CanOpenStream(direction) {
		if err := c.loop.waitLocked(ctx, &c.hasStreamCredit[direction]); err != nil {
			return nil, err
		}
	}
	state, err := c.streams.OpenStream(direction)
	if err != nil {
		return nil, err
	}
	return c.wrapStreamLocked(state), nil
}

func (c *Conn) acceptStream(ctx context.Context, direction quic.Direction) (_ transport.Stream, err error) {
	defer c.lockLoop().unlockLoop(&err)
	for c.streams.GetError() == nil {
		if stream := c.takeStreamLocked(direction); stream != nil {
			return stream, nil
		}
		if err := c.loop.waitLocked(ctx, &c.hasIncomingStream[direction]); err != nil && !c.hasEnded {
			return nil, err
		}
	}
	return nil, c.streams.GetError()
}

// PollIncomingStream returns the next incoming stream. Without one it returns nil, and calls onIncoming
// once, as it would a transport.StreamObserver, when another has arrived.
func (c *Conn) PollIncomingStream(direction quic.Direction, onIncoming func()) transport.Stream {
	defer c.lockLoop().unlockLoop(nil)
	stream := c.takeStreamLocked(direction)
	if stream == nil {
		c.onIncomingStream[direction] = onIncoming
	}
	return stream
}

// takeStreamLocked returns the next incoming stream, or nil.
func (c *Conn) takeStreamLocked(direction quic.Direction) transport.Stream {
	state := c.streams.AcceptStream(direction)
	if state == nil {
		return nil
	}
	c.sendControlFramesLocked()
	return c.wrapStreamLocked(state)
}

// GetLoop returns the loop that drives the connection.
func (c *Conn) GetLoop() *Loop { return c.loop }

// GetLoopIndex returns Options.LoopIndex of the connection's endpoint.
func (c *Conn) GetLoopIndex() int { return c.endpoint.options.LoopIndex }

// IsEstablished reports whether the handshake has completed. If not, the cause of Context says why.
func (c *Conn) IsEstablished() bool { return c.isEstablished }

// OpenStream implements transport.Session.
func (c *Conn) OpenStream(ctx context.Context) (transport.Stream, error) {
	return c.openStream(ctx, quic.Bidirectional)
}

// AcceptStream implements transport.Session.
func (c *Conn) AcceptStream(ctx context.Context) (transport.Stream, error) {
	return c.acceptStream(ctx, quic.Bidirectional)
}

// OpenSendStream implements transport.Session.
func (c *Conn) OpenSendStream(ctx context.Context) (transport.SendStream, error) {
	return c.openStream(ctx, quic.Unidirectional)
}

// AcceptReceiveStream implements transport.Session.
func (c *Conn) AcceptReceiveStream(ctx context.Context) (transport.ReceiveStream, error) {
	return c.acceptStream(ctx, quic.Unidirectional)
}

// SendMessage implements transport.LoopSession.
func (c *Conn) SendMessage(data []byte) (err error) {
	defer c.lockLoop().unlockLoop(&err)
	c.activateLocked()
	return c.connection.SendMessage(data)
}

// CancelMessages implements transport.LoopSession.
func (c *Conn) CancelMessages() {
	defer c.lockLoop().unlockLoop(nil)
	c.connection.CancelMessages()
	c.sendControlFramesLocked()
}

// SetMessagePrefix implements transport.LoopSession.
func (c *Conn) SetMessagePrefix(prefix []byte, onMessage func(data []byte)) {
	defer c.lockLoop().unlockLoop(nil)
	c.connection.SetMessagePrefix(prefix, func(data []byte) { c.loop.events.addMessage(onMessage, data) })
	c.activateLocked()
}

// GetProtocol implements transport.Session.
func (c *Conn) GetProtocol() string { return c.protocol }

// Context implements transport.Session.
func (c *Conn) Context() context.Context { return c.ctx }

// GetPeerCertificates implements transport.PeerSession.
func (c *Conn) GetPeerCertificates() []*x509.Certificate { return c.certificates }

// IsDialer implements transport.PeerSession.
func (c *Conn) IsDialer() bool { return c.isDialer }

// GetMinRoundTrip implements transport.PeerSession.
func (c *Conn) GetMinRoundTrip() time.Duration { return time.Duration(c.minRoundTrip.Load()) }

// GetLastAcknowledgement implements transport.PeerSession.
func (c *Conn) GetLastAcknowledgement() time.Time {
	return c.loop.startTime.Add(time.Duration(c.lastAcknowledgement.Load()))
}

// GetLastInputGap implements transport.PeerSession.
func (c *Conn) GetLastInputGap() time.Time {
	defer c.lockLoop().unlockLoop(nil)
	return c.loop.startTime.Add(c.connection.GetLastInputGap())
}

// GetHighestOffset implements transport.PeerSession.
func (*Conn) GetHighestOffset(receiveStream transport.ReceiveStream) int64 {
	s := receiveStream.(*stream)
	defer s.conn.lockLoop().unlockLoop(nil)
	return s.state.GetHighestOffset()
}

// GetRemoteAddress implements transport.Session.
func (c *Conn) GetRemoteAddress() net.Addr {
	defer c.lockLoop().unlockLoop(nil)
	return net.UDPAddrFromAddrPort(c.connection.GetRemoteAddress())
}

// GetStatistics implements transport.PeerSession.
func (c *Conn) GetStatistics() transport.Statistics {
	defer c.lockLoop().unlockLoop(nil)
	return c.connection.GetStatistics()
}

// Close never blocks. Data that has not been sent is discarded.
func (c *Conn) Close(code transport.ErrorCode, reason string) {
	defer c.lockLoop().unlockLoop(nil)
	c.closeLocked(code, reason)
}

func (c *Conn) closeLocked(code transport.ErrorCode, reason string) {
	c.streams.Close(&transport.Error{Code: transport.ConvertSessionCode(c.protocol, code), Reason: reason, IsSession: true})
	c.activateLocked()
	c.publishStateLocked()
}
