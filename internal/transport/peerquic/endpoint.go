// Package peerquic connects relays to each other over QUIC with mutual TLS.
package peerquic

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/apernet/quic-go"
	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	handshakeTimeout = 5 * time.Second
	idleTimeout      = 30 * time.Second

	// The initial stream window holds a whole table, so that its sender never waits
	// for credit. A window costs memory only while received data is unread.
	initialStreamWindow = 8 << 20
	maxStreamWindow     = 16 << 20
	connectionWindow    = 32 << 20
	// maxStreamCount applies to each kind of stream: subscriptions and groups.
	maxStreamCount = 1 << 17

	// initialPacketBytes fits the least IPv6 MTU. Path MTU discovery raises it.
	initialPacketBytes = 1232
	// connectionIDBytes makes every packet with a stream frame longer than 42
	// bytes, the size up to which a restarted peer sends no stateless reset.
	connectionIDBytes = 20
)

// ErrSameIdentity is wrapped by the error of a dial that reached this relay
// itself, or another relay with its name or ID.
var ErrSameIdentity = errors.New("the peer has this relay's identity")

// Options configure an Endpoint.
type Options struct {
	// Address is the UDP HOST:PORT to bind. It is ignored if Socket is set.
	Address string
	// Socket, if not nil, is used instead of a new socket. The endpoint closes it.
	Socket net.PacketConn
	// Credentials are read at each handshake.
	Credentials *identity.Store
	// Protocol is the highest version offered: transport.ProtocolV1 or transport.ProtocolV2.
	Protocol string
	// Logger receives failed incoming handshakes, at a limited rate. Nil means slog.Default.
	Logger *slog.Logger
}

// Endpoint accepts and dials peer sessions on one UDP socket. It is safe for concurrent use.
type Endpoint struct {
	credentials *identity.Store
	logger      *slog.Logger
	logLimiter  *rate.Limiter
	tlsConfig   *tls.Config
	quicConfig  *quic.Config
	transport   *quic.Transport
	listener    *quic.Listener
	sessions    *sessionTable
	loop        *eventLoop
}

// Listen binds the socket and starts to accept handshakes.
func Listen(options Options) (*Endpoint, error) {
	tlsConfig, err := buildTLSConfig(options.Credentials, options.Protocol)
	if err != nil {
		return nil, err
	}
	resetKey, err := options.Credentials.GetCredentials().DeriveSecret("peer stateless reset")
	if err != nil {
		return nil, err
	}
	socket := options.Socket
	if socket == nil {
		if socket, err = net.ListenPacket("udp", options.Address); err != nil {
			return nil, fmt.Errorf("listen for peers: %w", err)
		}
	}
	endpoint := &Endpoint{
		credentials: options.Credentials,
		logger:      options.Logger,
		logLimiter:  rate.NewLimiter(1, 10),
		tlsConfig:   tlsConfig,
		sessions:    newSessionTable(),
		loop:        &eventLoop{wakeUp: make(chan struct{}, 1), closed: make(chan struct{})},
		quicConfig: &quic.Config{
			HandshakeIdleTimeout:           handshakeTimeout,
			MaxIdleTimeout:                 idleTimeout,
			InitialStreamReceiveWindow:     initialStreamWindow,
			MaxStreamReceiveWindow:         maxStreamWindow,
			InitialConnectionReceiveWindow: connectionWindow,
			MaxConnectionReceiveWindow:     connectionWindow,
			MaxIncomingStreams:             maxStreamCount,
			MaxIncomingUniStreams:          maxStreamCount,
			InitialPacketSize:              initialPacketBytes,
			// The path manager replaces the congestion controller with Reno when a
			// peer's address changes. Without it, replies follow the address of the
			// peer's latest authenticated packet.
			DisablePathManager: true,
		},
	}
	if endpoint.logger == nil {
		endpoint.logger = slog.Default()
	}
	endpoint.transport = &quic.Transport{
		Conn:               wrapSocket(socket, endpoint.sessions),
		ConnectionIDLength: connectionIDBytes,
		StatelessResetKey:  (*quic.StatelessResetKey)(&resetKey),
	}
	listenerConfig := tlsConfig.Clone()
	listenerConfig.GetConfigForClient = endpoint.observeHandshake
	if endpoint.listener, err = endpoint.transport.Listen(listenerConfig, endpoint.quicConfig); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return endpoint, nil
}

// observeHandshake returns a configuration that logs why an incoming handshake
// is refused, which quic-go reports to the dialer only.
func (e *Endpoint) observeHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	config := e.tlsConfig.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := e.tlsConfig.VerifyConnection(state)
		if err != nil {
			e.logRefusal(hello.Conn.RemoteAddr(), err)
		}
		return err
	}
	return config, nil
}

func (e *Endpoint) logRefusal(address net.Addr, err error) {
	if e.logLimiter.Allow() {
		e.logger.Warn("refused a peer", "address", address.String(), "error", err)
	}
}

// GetLocalAddress returns the socket's address.
func (e *Endpoint) GetLocalAddress() net.Addr { return e.transport.Conn.LocalAddr() }

// Accept returns the next session that a peer dialed. It logs and skips refused
// peers, and fails only when ctx is done or the endpoint is closed.
func (e *Endpoint) Accept(ctx context.Context) (transport.PeerSession, error) {
	for {
		connection, err := e.listener.Accept(ctx)
		if err != nil {
			return nil, err
		}
		peerName, err := e.identifyPeer(connection)
		if err == nil {
			return e.startSession(&session{connection: connection, peerName: peerName})
		}
		e.logRefusal(connection.RemoteAddr(), err)
		closeConnection(connection, transport.CodeDuplicate, err.Error())
	}
}

// Dial connects to the relay at address, a HOST:PORT, in one round trip. It fails
// after 5 s without an answer. In TLS 1.3 the peer checks this relay's certificate
// after Dial has returned; if it refuses, the session ends with that cause.
func (e *Endpoint) Dial(ctx context.Context, address string) (transport.PeerSession, error) {
	session, err := e.dialSession(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("dial peer %q: %w", address, err)
	}
	return session, nil
}

func (e *Endpoint) dialSession(ctx context.Context, address string) (transport.PeerSession, error) {
	remoteAddresses, err := resolveAddress(ctx, address, e.GetLocalAddress())
	if err != nil {
		return nil, err
	}
	var connection *quic.Conn
	for _, remoteAddress := range remoteAddresses {
		if connection, err = e.transport.Dial(ctx, remoteAddress, e.tlsConfig, e.quicConfig); err == nil || ctx.Err() != nil {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	peerName, err := e.identifyPeer(connection)
	if err != nil {
		// The listener closes first, so that it too completes the handshake and reports the cause.
		select {
		case <-connection.Context().Done():
		case <-ctx.Done():
		case <-time.After(handshakeTimeout):
		}
		closeConnection(connection, transport.CodeDuplicate, err.Error())
		return nil, err
	}
	return e.startSession(&session{connection: connection, peerName: peerName, isDialer: true})
}

// identifyPeer returns the name in the peer's verified certificate. Equal IDs are
// refused here and not in TLS, whose alerts cannot carry a reason.
func (e *Endpoint) identifyPeer(connection *quic.Conn) (string, error) {
	peerName, err := identity.ParseRelayName(connection.ConnectionState().TLS.PeerCertificates[0])
	if err != nil {
		return "", err
	}
	localName := e.credentials.GetCredentials().Name
	if identity.DeriveRelayID(peerName) == identity.DeriveRelayID(localName) {
		return "", fmt.Errorf("%w: relays %q and %q have one ID; give each relay a unique name, and do not list a relay as its own peer",
			ErrSameIdentity, localName, peerName)
	}
	return peerName, nil
}

func (e *Endpoint) startSession(session *session) (transport.PeerSession, error) {
	session.loop = e.loop
	coalesceStreamCredit(session.connection)
	session.startControl()
	if !e.sessions.addSession(session) {
		session.Close(transport.CodeClosed, shutdownReason)
		return nil, net.ErrClosed
	}
	return session, nil
}

const shutdownReason = "relay is shutting down"

// Close closes every session with transport.CodeClosed, and then the socket.
func (e *Endpoint) Close() error {
	sessions, wasOpen := e.sessions.closeTable()
	if !wasOpen {
		return nil
	}
	close(e.loop.closed)
	for _, session := range sessions {
		session.Close(transport.CodeClosed, shutdownReason)
	}
	return errors.Join(e.transport.Close(), e.transport.Conn.Close())
}
