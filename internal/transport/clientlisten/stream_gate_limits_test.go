package clientlisten

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func (f *fixture) connectLibraryClient() (*quic.Conn, transport.Session) {
	if len(f.options.Loops) > 0 {
		f.t.Skip("only quic-go needs the stream gate")
	}
	tlsConfig := f.clientTLS.Clone()
	tlsConfig.NextProtos = []string{transport.ProtocolV1}
	conn, err := (&quic.Transport{Conn: listenUDP(f.t)}).Dial(f.ctx, f.listener.GetAddress(), tlsConfig, nil)
	require.NoError(f.t, err)
	server, _, err := f.listener.Accept(f.ctx)
	require.NoError(f.t, err)
	return conn, server
}

// openRequestsInOnePacket writes only to the last stream, which also opens the others.
func openRequestsInOnePacket(t *testing.T, conn *quic.Conn, requestCount int) {
	for index := range requestCount {
		stream, err := conn.OpenStream()
		require.NoError(t, err)
		if index == requestCount-1 {
			_, err = stream.Write([]byte{0})
			require.NoError(t, err)
		}
	}
}

func TestFullPacketOfRequestsNeedsNoSharedTokens(t *testing.T) {
	f := newFixture(t, nil)
	conn, server := f.connectLibraryClient()
	f.listener.requestRate.SetBurst(0)
	f.listener.streamRate.SetBurst(0)
	openRequestsInOnePacket(t, conn, 60)
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	_, err := server.AcceptStream(ctx)
	require.NoError(t, err)
}

func TestGateFollowsAClientThatChangesItsAddressAndID(t *testing.T) {
	f := newFixture(t, nil)
	conn, server := f.connectLibraryClient()
	f.listener.requestRate.SetBurst(0)
	socket := listenUDP(t)
	path, err := conn.AddPath(&quic.Transport{Conn: socket})
	require.NoError(t, err)
	require.NoError(t, path.Probe(f.ctx))
	require.NoError(t, path.Switch())
	openRequestsInOnePacket(t, conn, 1)
	_, err = server.AcceptStream(f.ctx)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return netip.MustParseAddrPort(server.GetRemoteAddress().String()) == netip.MustParseAddrPort(socket.LocalAddr().String())
	}, testTimeout, time.Millisecond)

	openRequestsInOnePacket(t, conn, MaxSessionStreams/2)
	ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
	defer cancel()
	_, err = server.AcceptStream(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
