package clientquic

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/addressrace"
)

// Defaults of DialOptions.
const (
	defaultKeepAlivePeriod = 2 * time.Second
	defaultIdleTimeout     = 10 * time.Second
)

const (
	// A window is a limit, not an allocation. These take a 5 MB table in one round trip.
	dialStreamWindowBytes     = 8 << 20
	dialConnectionWindowBytes = 16 << 20
	dialStreamLimit           = 1 << 18
	maxRefusalBytes           = 1024
)

// PacketBytes is the size of both sides' largest packet, which every QUIC path must carry. quic-go
// can discover a larger size but never reduces it, so a session would stall when the path MTU falls.
const PacketBytes = 1200

// Socket is a UDP socket that any number of sessions share.
type Socket struct{ transport quic.Transport }

// NewSocket returns a Socket that owns conn.
func NewSocket(conn net.PacketConn) *Socket {
	// The default of 4 bytes risks a collision among tens of thousands of connection IDs.
	return &Socket{transport: quic.Transport{Conn: conn, ConnectionIDLength: 8}}
}

// Close ends the socket's sessions without notifying their relays, and closes its conn.
func (s *Socket) Close() error {
	return errors.Join(s.transport.Close(), s.transport.Conn.Close())
}

// DialOptions configure Dial. The zero value verifies the relay against the system's roots.
type DialOptions struct {
	// TLS verifies the relay and may hold a client certificate. Dial sets NextProtos in a copy.
	TLS *tls.Config
	// Socket is nil for a new socket that closes with the session.
	Socket *Socket
	// KeepAlivePeriod is half of the longest silence before a probe, with which a
	// session also notices a restarted relay. It must be well below IdleTimeout.
	KeepAlivePeriod time.Duration
	// IdleTimeout ends a session that has received no packet for that long.
	IdleTimeout time.Duration
	// WaitForAcceptance, if set, returns the relay's refusal of a session. The other addresses of the host name are dialed meanwhile.
	WaitForAcceptance func(ctx context.Context, session transport.Session) error
	// HandshakeTimeout, if set, runs from the resolution of the host name. Dial then fails with context.DeadlineExceeded.
	HandshakeTimeout time.Duration
	// PortProbeDelay, if set, is the time without an answer after which other source ports are tried. It does not apply to Socket.
	PortProbeDelay time.Duration
	// ConnectionWindowBytes, if set, replaces the default of 16 MiB for the unread data of all streams. Each stream can have 8 MiB.
	ConnectionWindowBytes uint64
	// OffersExtensions offers transport.ProtocolClient before transport.ProtocolV1.
	OffersExtensions bool
	// Protocol, if set, is the only one to offer.
	Protocol string
}

func (o DialOptions) listProtocols() []string {
	if o.Protocol != "" {
		return []string{o.Protocol}
	}
	if o.OffersExtensions {
		return []string{transport.ProtocolClient, transport.ProtocolV1}
	}
	return []string{transport.ProtocolV1}
}

// Dial opens a session to the relay at address, which ParseAddress must accept.
// ctx bounds the handshake only.
//
// A relay's refusal is a *transport.Error with CodeUnauthorized or
// CodeLimitExceeded. Dial returns it, except that over raw QUIC one that depends
// on the credentials follows the handshake, as the cause of the session's context.
func Dial(ctx context.Context, address string, options DialOptions) (transport.Session, error) {
	target, err := ParseAddress(address)
	if err != nil {
		return nil, err
	}
	type answer struct {
		session transport.Session
		refusal error
	}
	getDeadline := sync.OnceValue(func() time.Time { return time.Now().Add(options.HandshakeTimeout) })
	hostPort := target.Host
	host, _, _ := strings.Cut(target.Hostname(), "%") // A zone has no meaning at the relay.
	target.Host = net.JoinHostPort(host, target.Port())
	first, err := addressrace.Dial(ctx, hostPort, func(ctx context.Context, address netip.AddrPort) (answer, error) {
		if options.HandshakeTimeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, getDeadline())
			defer cancel()
		}
		session, err := dialSession(ctx, target, address, options)
		if err == nil && options.WaitForAcceptance != nil {
			err = options.WaitForAcceptance(ctx, session)
		}
		if refusal, isRefusal := errors.AsType[*transport.Error](err); isRefusal && refusal.Code == transport.CodeUnauthorized {
			return answer{refusal: err}, nil // It need not wait for a silent address.
		}
		return answer{session: session}, err
	}, func(unused answer) {
		if unused.session != nil {
			unused.session.Close(transport.CodeCancelled, "")
		}
	})
	if err = cmp.Or(err, first.refusal); err != nil {
		return nil, fmt.Errorf("dial relay %s: %w", hostPort, err)
	}
	return first.session, nil
}

func dialSession(ctx context.Context, target *url.URL, address netip.AddrPort, options DialOptions) (transport.Session, error) {
	conn, ownSocket, err := dialConnection(ctx, target, address, options)
	if err != nil {
		return nil, translateError(err)
	}
	keepAlivePeriod := cmp.Or(options.KeepAlivePeriod, defaultKeepAlivePeriod)
	if target.Scheme != "https" {
		session := newRawSession(conn)
		session.ownSocket = ownSocket
		session.startKeepAlive(keepAlivePeriod)
		return session, nil
	}
	session, err := dialWebTransport(ctx, conn, target, options.listProtocols())
	if err != nil {
		CloseHTTP3Connection(conn)
		return nil, err
	}
	session.ownSocket = ownSocket
	session.startKeepAlive(keepAlivePeriod)
	return session, nil
}

func dialConnection(ctx context.Context, target *url.URL, address netip.AddrPort, options DialOptions) (conn *quic.Conn, ownSocket net.PacketConn, err error) {
	tlsConfig := cmp.Or(options.TLS, &tls.Config{}).Clone()
	tlsConfig.NextProtos = options.listProtocols()
	if target.Scheme == "https" {
		tlsConfig.NextProtos = []string{http3.NextProtoH3}
	}
	tlsConfig.ServerName = cmp.Or(tlsConfig.ServerName, target.Hostname())
	windowBytes := cmp.Or(options.ConnectionWindowBytes, dialConnectionWindowBytes)
	config := &quic.Config{
		MaxIdleTimeout:                   cmp.Or(options.IdleTimeout, defaultIdleTimeout),
		InitialStreamReceiveWindow:       dialStreamWindowBytes,
		MaxStreamReceiveWindow:           dialStreamWindowBytes,
		InitialConnectionReceiveWindow:   windowBytes,
		MaxConnectionReceiveWindow:       windowBytes,
		MaxIncomingStreams:               dialStreamLimit,
		MaxIncomingUniStreams:            dialStreamLimit,
		EnableDatagrams:                  true,
		EnableStreamResetPartialDelivery: true,
		RequireStreamCreditRelease:       true,
		InitialPacketSize:                PacketBytes,
		DisablePathMTUDiscovery:          true,
	}
	remoteAddress := net.UDPAddrFromAddrPort(address)
	remoteAddress.IP = remoteAddress.IP.To16() // The form of package net's resolver, which a simulated network compares.
	if options.Socket != nil {
		conn, err = options.Socket.transport.Dial(ctx, remoteAddress, tlsConfig, config)
		return conn, nil, err
	}
	conn, err = dialFromNewSocket(ctx, remoteAddress, options.PortProbeDelay, func(ctx context.Context, socket net.PacketConn) (*quic.Conn, error) {
		ownSocket = socket
		return quic.Dial(ctx, socket, remoteAddress, tlsConfig, config)
	})
	return conn, ownSocket, err
}

func dialWebTransport(ctx context.Context, conn *quic.Conn, target *url.URL, protocols []string) (*webTransportSession, error) {
	// The library does not observe ctx while it waits for the response.
	defer context.AfterFunc(ctx, func() { CloseHTTP3Connection(conn) })()
	client, err := (&webtransport.Transport{ApplicationProtocols: protocols}).NewClientConn(conn)
	if err != nil {
		return nil, err
	}
	response, session, err := client.Dial(ctx, target.String(), nil) //nolint:bodyclose // The body is the session's stream.
	if err != nil && response != nil && response.StatusCode != http.StatusOK {
		return nil, translateRefusal(response)
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if protocol := session.SessionState().ApplicationProtocol; !slices.Contains(protocols, protocol) {
		return nil, fmt.Errorf("the relay selected protocol %q, expected one of %q", protocol, protocols)
	}
	return newWebTransportSession(conn, session), nil
}

func translateRefusal(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes)) // The status suffices if the body is lost.
	refusal := &transport.Error{Reason: strings.TrimSpace(string(body)), IsSession: true, IsRemote: true}
	switch response.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden:
		refusal.Code = transport.CodeUnauthorized
	case http.StatusServiceUnavailable:
		refusal.Code = transport.CodeLimitExceeded
	default:
		return fmt.Errorf("HTTP status %d: %q", response.StatusCode, refusal.Reason)
	}
	return fmt.Errorf("HTTP status %d: %w", response.StatusCode, refusal)
}
