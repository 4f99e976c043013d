package clientlisten

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/quic-go/quicvarint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// dialConnectStream opens a WebTransport session without the library, which always closes with a capsule.
func (f *fixture) dialConnectStream(origins ...string) (*quic.Conn, *http3.RequestStream) {
	const settingWebTransportEnabled = 0x2c7cf000
	tlsConfig := f.clientTLS.Clone()
	tlsConfig.NextProtos = []string{http3.NextProtoH3}
	conn, err := quic.DialAddr(f.ctx, f.address, tlsConfig, &quic.Config{EnableDatagrams: true, EnableStreamResetPartialDelivery: true})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { clientquic.CloseHTTP3Connection(conn) })
	client := &http3.Transport{EnableDatagrams: true, AdditionalSettings: map[uint64]uint64{settingWebTransportEnabled: 1}}
	stream, err := client.NewClientConn(conn).OpenRequestStream(f.ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, stream.SendRequestHeader(&http.Request{
		Method: http.MethodConnect, Proto: "webtransport-h3", Host: f.address, URL: &url.URL{Scheme: "https", Host: f.address, Path: "/"},
		Header: http.Header{"Wt-Available-Protocols": {`"` + transport.ProtocolV1 + `"`}, "Origin": origins},
	}))
	response, err := stream.ReadResponse() //nolint:bodyclose // The body is the session's stream.
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.StatusCode)
	return conn, stream
}

func TestWebTransportCloseWithoutCapsuleHasCodeZero(t *testing.T) {
	const frameTypeWebTransportStream = 0x41
	for name, closeSession := range map[string]func(*quic.Conn, *http3.RequestStream){
		"FIN":         func(_ *quic.Conn, connectStream *http3.RequestStream) { assert.NoError(t, connectStream.Close()) },
		"H3_NO_ERROR": func(conn *quic.Conn, _ *http3.RequestStream) { clientquic.CloseHTTP3Connection(conn) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nil)
			conn, connectStream := f.dialConnectStream()
			server, _, err := f.listener.Accept(f.ctx)
			require.NoError(t, err)
			clientStream, err := conn.OpenStream()
			require.NoError(t, err)
			_, err = clientStream.Write(quicvarint.Append(quicvarint.Append(nil, frameTypeWebTransportStream), uint64(connectStream.StreamID())))
			require.NoError(t, err)
			serverStream, err := server.AcceptStream(f.ctx)
			require.NoError(t, err)

			closeSession(conn, connectStream)
			expected := &transport.Error{Code: transport.CodeCancelled, IsSession: true, IsRemote: true}
			_, err = serverStream.Read(make([]byte, 1))
			assert.Equal(t, expected, err)
			assert.Equal(t, expected, f.waitForCause(server))
			_, err = server.AcceptStream(f.ctx)
			assert.Equal(t, expected, err)
			_, err = serverStream.Write([]byte{0})
			assert.Equal(t, expected, err)
		})
	}
}

func TestIdleTimeoutIsReportedAsSuchByEveryCall(t *testing.T) {
	for _, scheme := range []string{"moql://", "https://"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			conn := &lossyConn{PacketConn: listenUDP(t)}
			client, err := clientquic.Dial(f.ctx, scheme+f.address, clientquic.DialOptions{
				TLS: f.clientTLS, Socket: clientquic.NewSocket(conn), KeepAlivePeriod: 200 * time.Millisecond, IdleTimeout: 3 * time.Second,
			})
			require.NoError(t, err)
			stream, err := client.OpenStream(f.ctx)
			require.NoError(t, err)
			conn.dropCount.Store(math.MaxInt64)

			actual := map[string]error{}
			_, actual["AcceptStream"] = client.AcceptStream(f.ctx)
			_, actual["AcceptReceiveStream"] = client.AcceptReceiveStream(f.ctx)
			actual["Context"] = f.waitForCause(client)
			_, actual["OpenStream"] = client.OpenStream(f.ctx)
			_, actual["OpenSendStream"] = client.OpenSendStream(f.ctx)
			_, actual["Read"] = stream.Read(make([]byte, 1))
			_, actual["Write"] = stream.Write([]byte{0})
			for call, err := range actual {
				assert.EqualError(t, err, (&quic.IdleTimeoutError{}).Error(), call)
			}
		})
	}
}

func TestBrowserSessionEndsWithoutACapsule(t *testing.T) {
	f := newFixture(t, nil)
	conn, connectStream := f.dialConnectStream("https://localhost")
	server, _, err := f.listener.Accept(f.ctx)
	require.NoError(t, err)
	closeForShutdown(server)
	capsules, _ := io.ReadAll(connectStream)
	assert.Empty(t, capsules)
	<-conn.Context().Done()
	assert.ErrorContains(t, context.Cause(conn.Context()), reasonShutdown)
}
