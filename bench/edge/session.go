//go:build linux

package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxSocketCount bounds the file descriptors. Further sessions share sockets.
	maxSocketCount = 15_000
	minRedialDelay = 200 * time.Millisecond
	maxRedialDelay = 3200 * time.Millisecond
	idleTimeout    = 30 * time.Second
)

// socketPool gives each session a UDP socket with its own loopback address.
type socketPool struct {
	mutex        sync.Mutex
	sockets      []*clientquic.Socket
	sessionCount int

	failedDialCount atomic.Int64
}

func (p *socketPool) takeSocket() (*clientquic.Socket, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := p.sessionCount % maxSocketCount
	if index == len(p.sockets) {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, byte(1+index/250), byte(1+index%250))})
		if err != nil {
			return nil, err
		}
		p.sockets = append(p.sockets, clientquic.NewSocket(conn))
	}
	p.sessionCount++
	return p.sockets[index], nil
}

type sessionOptions struct {
	keepAlivePeriod time.Duration
	// usesEventLoop selects the relay's own QUIC, at a third of quic-go's CPU time. It is for clients of a relay that is not measured.
	usesEventLoop bool
	// publisher, if set, answers the relay's announce requests and subscriptions.
	publisher *publisher
	// onDeparture, if set, is called once, at GOAWAY or the end of the session. Otherwise the end fails the trial.
	onDeparture func(s *session)
}

// session is a minimal moq-lite client, which costs the generator less than package moqclient.
type session struct {
	transport.Session
	sessionOptions
	trial         *trial
	version       v1.Version
	departureOnce sync.Once
}

// newDialer returns a function that dials r from a socket of its own.
func (t *trial) newDialer(r *relay, options sessionOptions) (dial func() (transport.Session, error), err error) {
	// The certificate is self-signed, and the address is that of this trial's own process.
	tlsConfig := &tls.Config{InsecureSkipVerify: true, ServerName: "localhost", CurvePreferences: []tls.CurveID{tls.X25519}}
	if options.usesEventLoop {
		conn, err := net.ListenPacket("udp4", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		tlsConfig.MinVersion, tlsConfig.NextProtos = tls.VersionTLS13, []string{transport.ProtocolV1}
		endpoint, err := quicloop.NewLoop().AddEndpoint(conn, quicloop.Options{Config: quic.Config{TLS: tlsConfig}})
		return func() (transport.Session, error) {
			return endpoint.Dial(t.ctx, netip.MustParseAddrPort(r.clientAddress))
		}, err
	}
	socket, err := t.sockets.takeSocket()
	address := r.clientAddress
	if t.UseWebTransport {
		address = "https://" + address
	}
	dialOptions := clientquic.DialOptions{
		TLS: tlsConfig, Socket: socket, IdleTimeout: idleTimeout, KeepAlivePeriod: cmp.Or(options.keepAlivePeriod, idleTimeout/3),
	}
	if t.UseLite06 && options.publisher == nil {
		dialOptions.Protocol = transport.ProtocolLite06
	}
	return func() (transport.Session, error) { return clientquic.Dial(t.ctx, address, dialOptions) }, err
}

// dialSession retries a refused or unanswered handshake, with exponential backoff, until waitTimeout.
func (t *trial) dialSession(r *relay, options sessionOptions) (*session, error) {
	dial, err := t.newDialer(r, options)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(waitTimeout)
	connection, err := dial()
	for delay := minRedialDelay; err != nil; delay = min(2*delay, maxRedialDelay) {
		if t.sockets.failedDialCount.Add(1); time.Now().After(deadline) || !t.sleepFor(delay/2+rand.N(delay)) {
			return nil, err
		}
		connection, err = dial()
	}
	s := &session{Session: connection, sessionOptions: options, trial: t}
	if connection.GetProtocol() == transport.ProtocolLite06 {
		s.version, err = v1.Lite06, s.sendSetup()
	}
	go s.acceptRequests()
	return s, err
}

func (s *session) sendSetup() error {
	stream, err := s.OpenSendStream(s.trial.ctx)
	if err != nil {
		return err
	}
	_, err = stream.Write(v1.Lite06.AppendSetup([]byte{v1.StreamSetup}, v1.Setup{}))
	return cmp.Or(err, stream.Close())
}

func (s *session) acceptRequests() {
	for {
		stream, err := s.AcceptStream(context.Background())
		switch {
		case err == nil:
			go s.serveRequest(stream)
			continue
		case s.onDeparture != nil:
			s.notifyDeparture()
		default:
			s.trial.cancel(fmt.Errorf("a session ended: %w", err))
		}
		return
	}
}

func (s *session) notifyDeparture() { s.departureOnce.Do(func() { s.onDeparture(s) }) }

func (s *session) serveRequest(stream transport.Stream) {
	switch streamType, err := v1.ReadVarint(stream); {
	case err != nil:
	case streamType == v1.StreamAnnounce:
		if request, err := v1.ReadMessage(stream, s.version.ParseAnnounceRequest); err == nil && s.publisher != nil {
			s.publisher.serveAnnouncements(stream, request.Prefix)
		}
		return
	case streamType == v1.StreamSubscribe && s.publisher != nil && s.publisher.source != nil:
		if request, err := v1.ReadMessage(stream, v1.ParseSubscribe); err == nil {
			s.publisher.source.serveSubscription(s, stream, request)
		}
		return
	case streamType == v1.StreamGoaway && s.onDeparture != nil:
		s.notifyDeparture()
	}
	transport.ResetStream(stream, transport.CodeCancelled)
}

// sendRequest opens a stream of streamType that starts with message.
func (s *session) sendRequest(streamType byte, message []byte) (transport.Stream, error) {
	stream, err := s.OpenStream(s.trial.ctx)
	if err == nil {
		_, err = stream.Write(append([]byte{streamType}, message...))
	}
	return stream, err
}
