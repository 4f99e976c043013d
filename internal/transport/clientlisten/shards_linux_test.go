package clientlisten

import (
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

// The client's loop joins its answers to one segmented message, which the kernel delivers to one shard.
func TestSessionsThatShareASourceAddressAreNotReset(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	f := newFixture(t, nil)
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	tlsConfig := &tls.Config{RootCAs: f.clientTLS.RootCAs, ServerName: "127.0.0.1", NextProtos: []string{transport.ProtocolV1}, MinVersion: tls.VersionTLS13}
	endpoint, err := quicloop.NewLoop().AddEndpoint(socket, quicloop.Options{Config: quic.Config{TLS: tlsConfig}})
	require.NoError(t, err)
	defer endpoint.Close("")

	clients, servers := make([]*quicloop.Conn, 32), make([]transport.ClientSession, 32)
	for index := range clients {
		clients[index], err = endpoint.Dial(f.ctx, netip.MustParseAddrPort(f.address))
		require.NoError(t, err)
		servers[index], _, err = f.listener.Accept(f.ctx)
		require.NoError(t, err)
	}
	for range 10 {
		var pings errgroup.Group
		for _, server := range servers {
			pings.Go(func() error { return pingClient(f.ctx, server) })
		}
		require.NoError(t, pings.Wait())
	}
	for _, client := range clients {
		require.NoError(t, client.Context().Err())
	}
}
