package clientlisten

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	"github.com/relaymesh/relaymesh/internal/transport/udpsocket"
)

// settingMaxSessions is SETTINGS_WT_MAX_SESSIONS. A value above 1 would request flow control
// per session, for which the relay grants no credit (draft-ietf-webtrans-http3-14, section 5.1).
const settingMaxSessions = 0x14e9cd29

// connectionState is the value under connectionStateKey in a QUIC connection's context.
type connectionState struct {
	finishHandshake func()
	secretWriter    secretWriter
	// The fields below are set for HTTP/3 only.
	http3Conn *clientquic.HTTP3Connection
	// requestTimer closes http3Conn unless a session stops it first.
	requestTimer *time.Timer
}

type connectionStateKey struct{}

func getConnectionState(ctx context.Context) *connectionState {
	return ctx.Value(connectionStateKey{}).(*connectionState)
}

func (l *Listener) startQUIC(udpConn *net.UDPConn) error {
	sockets, err := bindShards(udpConn, GetLoopCount())
	if err != nil {
		return err
	}
	for index, socket := range sockets {
		filter := newInitialFilter(udpsocket.Wrap(socket), l)
		l.quicTransports = append(l.quicTransports, &quic.Transport{
			Conn:                  filter,
			ConnectionIDGenerator: shard{index, len(sockets)},
			StatelessResetKey:     (*quic.StatelessResetKey)(&l.options.StatelessResetKey),
			VerifySourceAddress: func(net.Addr) bool {
				runtime.Gosched() // For the sender of quic-go's Retry packets, which drops what exceeds a short queue.
				return l.pendingQUIC.needsAddressValidation()
			},
			ConnContext: func(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
				return l.admitConnection(ctx, client.RemoteAddr.(*net.UDPAddr), filter)
			},
		})
	}
	if err := separateShards(sockets); err != nil {
		return errors.Join(err, l.closeQUIC())
	}
	l.http3Server = &http3.Server{Handler: http.HandlerFunc(l.serveWebTransport), MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: requestTimeout}
	webtransport.ConfigureHTTP3Server(l.http3Server)
	l.http3Server.AdditionalSettings[settingMaxSessions] = 1
	tlsConfig := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := l.selectTLSConfig(hello, hello.Conn.RemoteAddr())
		config.KeyLogWriter = getConnectionState(hello.Context()).secretWriter
		return config, nil
	}, SessionTicketsDisabled: true}
	quicConfig := &quic.Config{
		Versions:                         []quic.Version{quic.Version1}, // initialFilter and streamGate can read no other.
		MaxIdleTimeout:                   idleTimeout,
		KeepAlivePeriod:                  idleTimeout / 2, // Sent only if nothing has arrived for that long.
		InitialStreamReceiveWindow:       initialStreamWindowBytes,
		MaxStreamReceiveWindow:           maxStreamWindowBytes,
		InitialConnectionReceiveWindow:   initialConnectionWindowBytes,
		MaxConnectionReceiveWindow:       maxConnectionWindowBytes,
		MaxIncomingStreams:               l.options.getStreamLimit(),
		MaxIncomingUniStreams:            l.options.getStreamLimit(),
		EnableDatagrams:                  true,
		EnableStreamResetPartialDelivery: true,
		RequireStreamCreditRelease:       true,
		InitialPacketSize:                clientquic.PacketBytes,
		DisablePathMTUDiscovery:          true,
	}
	for _, quicTransport := range l.quicTransports {
		quicListener, err := quicTransport.Listen(tlsConfig, quicConfig)
		if err != nil {
			return errors.Join(err, l.closeQUIC())
		}
		go l.acceptConnections(quicListener)
	}
	return nil
}

// admitConnection is a quic.Transport's ConnContext. An error refuses the handshake at once, whereas a closed listener ignores it.
func (l *Listener) admitConnection(ctx context.Context, address *net.UDPAddr, filter *initialFilter) (context.Context, error) {
	remoteAddress, hasCapacity := address.String(), filter.takeAdmission()
	if err := cmp.Or(l.acceptContext.Err(), l.checkCordon(remoteAddress)); err != nil {
		return nil, err
	}
	finish, err := l.admitHandshake(&l.pendingQUIC, remoteAddress, hasCapacity)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, finish)
	ctx = clientquic.WithPacketLog(ctx)
	return context.WithValue(ctx, connectionStateKey{}, &connectionState{finishHandshake: finish, secretWriter: secretWriter{filter.gate, ctx, address.AddrPort(), new(atomic.Pointer[Session])}}), nil
}

// closeQUIC closes all transports before any socket, since closing a socket renumbers the shards.
func (l *Listener) closeQUIC() (err error) {
	err = quicloop.AbortEndpoints(l.endpoints)
	for _, quicTransport := range l.quicTransports {
		err = errors.Join(err, quicTransport.Close())
	}
	for _, quicTransport := range l.quicTransports {
		err = errors.Join(err, quicTransport.Conn.Close())
	}
	return err
}

func (l *Listener) acceptConnections(quicListener *quic.Listener) {
	for {
		conn, err := quicListener.Accept(context.Background())
		if err != nil {
			if l.acceptContext.Err() == nil {
				l.options.Logger.Error("the client UDP socket failed", "error", err)
			}
			return
		}
		if conn.ConnectionState().TLS.NegotiatedProtocol != http3.NextProtoH3 {
			go l.serveRawQUIC(conn)
		} else {
			go l.serveHTTP3(conn)
		}
	}
}

func (l *Listener) serveRawQUIC(conn *quic.Conn) {
	getConnectionState(conn.Context()).finishHandshake()
	session := clientquic.NewSession(conn)
	if grant, account := l.admitCertificate(session, conn.ConnectionState().TLS.PeerCertificates); account != nil {
		l.deliverQUICSession(conn.Context(), &Session{Session: session, Quota: account}, grant)
	}
}

func (l *Listener) serveHTTP3(conn *quic.Conn) {
	state := getConnectionState(conn.Context())
	state.http3Conn = clientquic.NewHTTP3Connection(conn)
	state.requestTimer = time.AfterFunc(requestTimeout, func() { clientquic.CloseHTTP3Connection(conn) })
	defer state.requestTimer.Stop()
	l.setWithoutSession(state.http3Conn, true)
	defer l.setWithoutSession(state.http3Conn, false)
	if err := state.http3Conn.Serve(l.http3Server); err != nil {
		l.options.Logger.Debug("HTTP/3 connection failed", "address", conn.RemoteAddr(), "error", err)
	}
}

func (l *Listener) serveWebTransport(writer http.ResponseWriter, request *http.Request) {
	state := getConnectionState(request.Context())
	upgrade := func(protocol string) error { return state.http3Conn.Upgrade(writer, request, protocol) }
	grant, account := l.admitWebTransport(request, upgrade, newRefusalSender(writer))
	if account == nil {
		return
	}
	state.requestTimer.Stop()
	state.finishHandshake()
	l.setWithoutSession(state.http3Conn, false)
	l.deliverQUICSession(request.Context(), &Session{Session: state.http3Conn, Quota: account, IsWebTransport: true}, grant)
}
