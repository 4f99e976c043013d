package clientlisten

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
)

func (f *fixture) dialWithExtensions(kind string) transport.Session {
	if kind == kindWebSocket {
		conn, _, err := f.dialWebSocket("/", qmux.AcceptedSubprotocols, nil)
		require.NoError(f.t, err)
		return qmux.NewSession(conn, qmux.Config{
			StreamWindowBytes: 256 << 10, ConnectionWindowBytes: 1 << 20, MaxIncomingStreams: 100, IdleTimeout: time.Hour,
		})
	}
	address := f.address
	if kind == kindWebTransport {
		address = "https://" + address
	}
	session, err := clientquic.Dial(f.ctx, address, clientquic.DialOptions{TLS: f.clientTLS, OffersExtensions: true})
	require.NoError(f.t, err)
	return session
}

func TestExtensionsAreSelectedOnlyIfOffered(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		client, server, _ := f.connectPair(kind, "/")
		require.Equal(t, transport.ProtocolV1, client.GetProtocol())
		require.Equal(t, transport.ProtocolV1, server.GetProtocol())

		client = f.dialWithExtensions(kind)
		defer client.Close(transport.CodeCancelled, "")
		server, _, err := f.listener.Accept(f.ctx)
		require.NoError(t, err)
		require.Equal(t, transport.ProtocolClient, client.GetProtocol())
		require.Equal(t, transport.ProtocolClient, server.GetProtocol())
	})
}
