package quic

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
)

var (
	dialerAddress   = netip.MustParseAddrPort("192.0.2.1:1")
	listenerAddress = netip.MustParseAddrPort("192.0.2.2:2")

	authenticatedLimits = Limits{StreamCount: 1 << 15, StreamWindowBytes: 4 << 20, ConnectionWindowBytes: 8 << 20}

	getTestConfig = sync.OnceValue(func() *Config {
		return &Config{TLS: &tls.Config{
			MinVersion:         tls.VersionTLS13,
			Certificates:       []tls.Certificate{requireValue(identity.GenerateDevCredentials("relay")).Certificate},
			InsecureSkipVerify: true,
			ClientAuth:         tls.RequestClientCert,
			NextProtos:         []string{transport.ProtocolV1},
		}}
	})
)

type flyingDatagram struct {
	data        []byte
	isForDialer bool
	arrivalTime time.Duration
}

// connectionPair is two connections and the path between them, on a virtual clock.
type connectionPair struct {
	dialer, listener *Connection
	listenerConfig   *Config
	// dialerAddress is the source of the dialer's datagrams. It receives none that is sent elsewhere.
	dialerAddress netip.AddrPort
	now, delay    time.Duration
	// listDelays, if not nil, returns the extra delay of each delivery of the next datagram.
	listDelays func(isForDialer bool) []time.Duration
	inFlight   []flyingDatagram
}

func newConnectionPair(t testing.TB, delay time.Duration) *connectionPair {
	p := &connectionPair{dialer: Dial(0, getTestConfig(), listenerAddress), delay: delay, listenerConfig: getTestConfig(), dialerAddress: dialerAddress}
	t.Cleanup(func() {
		if p.dialer.Abort(net.ErrClosed); p.listener != nil {
			p.listener.Abort(net.ErrClosed)
		}
	})
	return p
}

func connectPair(t testing.TB, delay time.Duration) *connectionPair {
	return newConnectionPair(t, delay).completeHandshake(t)
}

// newClientPair returns a pair whose listener has a ClientProfile.
func newClientPair(t testing.TB, delay time.Duration) *connectionPair {
	p := newConnectionPair(t, delay)
	p.listenerConfig = newClientConfig()
	return p
}

func newClientConfig() *Config {
	return &Config{TLS: getTestConfig().TLS, Clients: NewClientProfile(2, 5)}
}

// connectClient returns a pair whose listener has authenticated the dialer as a client.
func connectClient(t testing.TB, delay time.Duration) *connectionPair {
	p := newClientPair(t, delay).completeHandshake(t)
	p.listener.RaiseLimits(authenticatedLimits)
	p.advanceTime(time.Second)
	return p
}

func runTLSJobs(connection *Connection, now time.Duration) {
	for job := connection.TakeTLSJob(); job != nil; job = connection.TakeTLSJob() {
		job.Run(context.Background())
		connection.FinishTLSJob(now, job)
	}
}

func (p *connectionPair) completeHandshake(t testing.TB) *connectionPair {
	p.advanceTime(time.Second + 8*p.delay)
	require.True(t, p.dialer.isConfirmed && p.listener.isConfirmed)
	return p
}

func takeDatagrams(connection *Connection, now time.Duration) [][]byte {
	return takeDatagramsIf(connection, now, func(netip.AddrPort) bool { return true })
}

func takeDatagramsIf(connection *Connection, now time.Duration, isReachable func(netip.AddrPort) bool) (datagrams [][]byte) {
	for {
		datagram, destination := connection.WriteDatagram(now, make([]byte, 0, MaxDatagramBytes))
		if len(datagram) == 0 {
			return datagrams
		}
		if len(datagram) > MaxDatagramBytes {
			panic("a datagram exceeds MaxDatagramBytes")
		}
		if isReachable(destination) {
			datagrams = append(datagrams, datagram)
		}
	}
}

// collectOutput returns the connection's deadline.
func (p *connectionPair) collectOutput(connection *Connection) time.Duration {
	if connection == nil || connection.IsFinished(p.now) {
		return Never
	}
	runTLSJobs(connection, p.now)
	connection.HandleTimeout(p.now)
	isReachable := func(address netip.AddrPort) bool { return address == listenerAddress || address == p.dialerAddress }
	for _, datagram := range takeDatagramsIf(connection, p.now, isReachable) {
		delays := []time.Duration{0}
		if p.listDelays != nil {
			delays = p.listDelays(connection == p.listener)
		}
		for _, delay := range delays {
			p.inFlight = append(p.inFlight, flyingDatagram{append([]byte(nil), datagram...), connection == p.listener, p.now + p.delay + delay})
		}
	}
	return connection.GetDeadline()
}

func (p *connectionPair) advanceTime(duration time.Duration) {
	for endTime := p.now + duration; ; {
		next := min(p.collectOutput(p.dialer), p.collectOutput(p.listener))
		for _, datagram := range p.inFlight {
			next = min(next, datagram.arrivalTime)
		}
		if p.now = max(p.now, min(next, endTime)); next > endTime {
			return
		}
		datagrams := p.inFlight
		p.inFlight = nil
		for _, datagram := range datagrams {
			switch {
			case datagram.arrivalTime > p.now:
				p.inFlight = append(p.inFlight, datagram)
			case datagram.isForDialer:
				p.dialer.HandleDatagram(p.now, datagram.data, listenerAddress)
			case p.listener != nil:
				p.listener.HandleDatagram(p.now, datagram.data, p.dialerAddress)
			default:
				p.listener = Accept(p.now, p.listenerConfig, datagram.data, p.dialerAddress)
			}
		}
	}
}

// injectFrames makes the listener receive an authentic packet with payload.
func (p *connectionPair) injectFrames(payload []byte) {
	p.dialer.startShortPacket(make([]byte, 0, MaxDatagramBytes))
	p.dialer.builder.payload = payload
	p.listener.HandleDatagram(p.now, p.dialer.sealShortPacket(nil, sentPacket{sentTime: p.now}), p.dialerAddress)
}

// dropNextDatagrams drops the next datagramCount datagrams of the dialer.
func (p *connectionPair) dropNextDatagrams(datagramCount int) {
	p.listDelays = func(isForDialer bool) []time.Duration {
		if !isForDialer && datagramCount > 0 {
			datagramCount--
			return nil
		}
		return []time.Duration{0}
	}
}

// openStream returns both ends of a stream of the dialer, from which one byte has been read.
func (p *connectionPair) openStream(t testing.TB, priority transport.Priority) (output, input *Stream) {
	output = requireValue(p.dialer.OpenStream(Bidirectional))
	output.SetPriority(priority)
	require.NoError(t, output.Queue([]byte{0}))
	p.advanceTime(time.Second)
	input = p.listener.AcceptStream(Bidirectional)
	input.Discard(1)
	return output, input
}

func getUnreadBytes(stream *Stream) int {
	data, _ := stream.Peek()
	return len(data)
}
