package clientlisten

import (
	"net/netip"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func (f *fixture) connectLibraryClient() (*quic.Conn, transport.Session) {
	tlsConfig := f.clientTLS.Clone()
	tlsConfig.NextProtos = []string{transport.ProtocolV1}
	conn, err := (&quic.Transport{Conn: listenUDP(f.t)}).Dial(f.ctx, f.listener.GetAddress(), tlsConfig, nil)
	require.NoError(f.t, err)
	server, _, err := f.listener.Accept(f.ctx)
	require.NoError(f.t, err)
	return conn, server
}

func TestListenerFollowsAClientThatChangesItsAddressAndID(t *testing.T) {
	f := newFixture(t, nil)
	conn, server := f.connectLibraryClient()
	socket := listenUDP(t)
	path, err := conn.AddPath(&quic.Transport{Conn: socket})
	require.NoError(t, err)
	require.NoError(t, path.Probe(f.ctx))
	require.NoError(t, path.Switch())
	request, err := conn.OpenStream()
	require.NoError(t, err)
	require.NoError(t, request.Close())
	_, err = server.AcceptStream(f.ctx)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return netip.MustParseAddrPort(server.GetRemoteAddress().String()) == netip.MustParseAddrPort(socket.LocalAddr().String())
	}, testTimeout, time.Millisecond)
}
