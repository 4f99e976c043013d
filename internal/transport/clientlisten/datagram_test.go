package clientlisten

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"runtime"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quicloop"
)

type datagramClient interface {
	SendDatagram(payload []byte) error
	ReceiveDatagram(ctx context.Context) ([]byte, error)
}

func (f *fixture) dialDatagramClient(kind string) datagramClient {
	config := &quic.Config{EnableDatagrams: true, EnableStreamResetPartialDelivery: true}
	if kind == kindRawQUIC {
		conn, err := quic.DialAddr(f.ctx, f.address, &tls.Config{RootCAs: f.clientTLS.RootCAs, NextProtos: []string{transport.ProtocolV1}}, config)
		require.NoError(f.t, err)
		f.t.Cleanup(func() { _ = conn.CloseWithError(0, "") })
		return conn
	}
	dialer := &webtransport.Transport{TLSClientConfig: f.clientTLS, QUICConfig: config, ApplicationProtocols: []string{transport.ProtocolV1}}
	f.t.Cleanup(func() { dialer.Close() })
	_, session, err := dialer.Dial(f.ctx, "https://"+f.address+"/public", http.Header{}) //nolint:bodyclose // The session owns it.
	require.NoError(f.t, err)
	return session
}

func TestDatagramsAreEchoedToAnotherImplementation(t *testing.T) {
	for _, kind := range []string{kindRawQUIC, kindWebTransport} {
		f := newFixture(t, func(options *Options, _ *auth.Policy) { options.Loops = []*quicloop.Loop{quicloop.NewLoop()} })
		client := f.dialDatagramClient(kind)
		server, _, err := f.listener.Accept(f.ctx)
		require.NoError(t, err)
		var session transport.DatagramSession = server.Conn
		session.SetDatagramHandler(func(data []byte) { _ = session.SendDatagram([]byte("echo"), data) })
		payload := bytes.Repeat([]byte{7}, session.GetMaxDatagramPayload()-len("echo"))
		require.NoError(t, client.SendDatagram(payload))
		actual, err := client.ReceiveDatagram(f.ctx)
		require.NoError(t, err, kind)
		require.Equal(t, append([]byte("echo"), payload...), actual)
	}
}

func TestStatisticsOutlastTheSession(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("TCP has statistics only on Linux")
	}
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, func(options *Options, _ *auth.Policy) { options.Loops = []*quicloop.Loop{quicloop.NewLoop()} })
		_, server, _ := f.connectPair(kind, "/public")
		session := server.(*Session)
		session.Close(transport.CodeClosed, "")
		<-session.Done()
		statistics := session.GetStatistics()
		bitsPerSecond, roundTrip := session.GetSendRate()
		require.Positive(t, min(statistics.BytesSent, statistics.BytesReceived, statistics.PacketsSent, bitsPerSecond))
		require.Positive(t, roundTrip)
	})
}
