// Package transporttest connects two real QUIC sessions over a simulated link,
// for tests that run in the virtual time of testing/synctest.
package transporttest

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
)

// Options describe a link.
type Options struct {
	Delay           time.Duration // One way.
	DelayStep       time.Duration // Each packet takes this much longer than the previous one.
	DropEveryPacket int64         // If not 0, every packet with a multiple of this number is lost.
	MaxGroupStreams int64         // Unidirectional stream credit; 0 for plenty.
	BitsPerSecond   int           // In each direction; 0 for no limit.
}

// Link is a connection. It closes when the test ends.
type Link struct {
	Dialer, Listener transport.Session

	router lossyRouter
}

type lossyRouter struct {
	simnet.PerfectRouter
	dropEveryPacket int64
	packetCount     atomic.Int64
	isCut           atomic.Bool
}

func (r *lossyRouter) SendPacket(packet simnet.Packet) error {
	if r.isCut.Load() {
		return nil
	}
	if number := r.packetCount.Add(1); r.dropEveryPacket > 0 && number%r.dropEveryPacket == 0 {
		return nil
	}
	return r.PerfectRouter.SendPacket(packet)
}

// newSockets returns the dialer's and the listener's socket of a link without sessions.
func newSockets(t testing.TB, options Options) (link *Link, sockets [2]net.PacketConn) {
	link = &Link{router: lossyRouter{dropEveryPacket: options.DropEveryPacket}}
	network := &simnet.Simnet{Router: &link.router}
	t.Cleanup(func() { _ = network.Close() })
	getDelay := func(simnet.Packet) time.Duration {
		return options.Delay + options.DelayStep*time.Duration(link.router.packetCount.Load())
	}
	for index := range sockets {
		address := &net.UDPAddr{IP: net.IP{127, 0, 0, 1}, Port: 1 + index}
		settings := simnet.NodeBiDiLinkSettings{LatencyFunc: getDelay, Uplink: simnet.LinkSettings{Bandwidth: options.BitsPerSecond}}
		sockets[index] = network.NewEndpoint(address, settings)
	}
	return link, sockets
}

// NewPeerLink is NewLink with the QUIC implementation of relays. It ignores Options.MaxGroupStreams.
func NewPeerLink(t testing.TB, options Options) *Link {
	link, sockets := newSockets(t, options)
	var endpoints [2]*peerquic.Endpoint
	for index, name := range []string{"dialer", "listener"} {
		credentials, err := identity.GenerateDevCredentials(name)
		require.NoError(t, err)
		endpoints[index], err = peerquic.Listen(peerquic.Options{
			Socket: sockets[index], Credentials: identity.NewStore(credentials), Protocol: transport.ProtocolV1,
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = endpoints[index].Close() })
	}
	var err error
	link.Dialer, err = endpoints[0].Dial(t.Context(), sockets[1].LocalAddr().String())
	require.NoError(t, err)
	link.Listener, err = endpoints[1].Accept(t.Context())
	require.NoError(t, err)
	return link
}

// NewLink returns a link whose handshake is complete.
func NewLink(t testing.TB, options Options) *Link {
	link, sockets := newSockets(t, options)
	var endpoints [2]*quic.Transport
	for index := range endpoints {
		endpoints[index] = &quic.Transport{Conn: sockets[index]}
		t.Cleanup(func() {
			_ = endpoints[index].Close()
			_ = endpoints[index].Conn.Close()
		})
	}
	credentials, err := identity.GenerateDevCredentials("relay")
	require.NoError(t, err)
	tlsConfig := &tls.Config{
		Certificates:       []tls.Certificate{credentials.Certificate},
		InsecureSkipVerify: true,
		NextProtos:         []string{transport.ProtocolV1},
	}
	const streamLimit = 1 << 20
	config := &quic.Config{
		MaxIncomingStreams:    streamLimit,
		MaxIncomingUniStreams: cmp.Or(options.MaxGroupStreams, streamLimit),
		MaxIdleTimeout:        time.Hour,
	}
	listener, err := endpoints[1].Listen(tlsConfig, config)
	require.NoError(t, err)
	dialed, err := endpoints[0].Dial(t.Context(), listener.Addr(), tlsConfig, config)
	require.NoError(t, err)
	accepted, err := listener.Accept(t.Context())
	require.NoError(t, err)
	link.Dialer, link.Listener = clientquic.NewSession(dialed), clientquic.NewSession(accepted)
	t.Cleanup(link.Close)
	return link
}

// Cut drops all later packets, silently.
func (l *Link) Cut() { l.router.isCut.Store(true) }

// Heal undoes Cut.
func (l *Link) Heal() { l.router.isCut.Store(false) }

// Close closes both sessions.
func (l *Link) Close() {
	l.Dialer.Close(transport.CodeCancelled, "")
	l.Listener.Close(transport.CodeCancelled, "")
}
