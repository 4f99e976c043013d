package clientlisten

import (
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/quota"
)

func (f *fixture) dialWithALPN(protocol string) (*quic.Conn, error) {
	tlsConfig := f.clientTLS.Clone()
	tlsConfig.NextProtos = []string{protocol}
	return quic.DialAddr(f.ctx, f.address, tlsConfig, &quic.Config{EnableDatagrams: true})
}

func TestClientWithoutACommonVersionIsCountedOnEachTransport(t *testing.T) {
	f := newFixture(t, nil)
	_, err := f.dialWithALPN("moq-99")
	require.Error(t, err)
	require.Equal(t, 1, f.countRefusals(quota.ReasonProtocol))

	_, _, err = f.dialWebSocket("/", []string{"qmux-01.moq-99"}, nil)
	require.Error(t, err)
	require.Equal(t, 2, f.countRefusals(quota.ReasonProtocol))

	dialer := webtransport.Transport{TLSClientConfig: f.clientTLS, ApplicationProtocols: []string{"moq-99"}}
	defer dialer.Close()
	_, _, err = dialer.Dial(f.ctx, "https://"+f.address+"/", nil) //nolint:bodyclose // Closing the dialer closes it.
	require.ErrorContains(t, err, "400")
	require.Equal(t, 3, f.countRefusals(quota.ReasonProtocol))
}

func TestWebTransportSettingsRequestNoSessionFlowControl(t *testing.T) {
	conn, err := newFixture(t, nil).dialWithALPN(http3.NextProtoH3)
	require.NoError(t, err)
	client := (&http3.Transport{}).NewClientConn(conn)
	<-client.ReceivedSettings()
	require.EqualValues(t, 1, client.Settings().Other[0x14e9cd29])
	require.NoError(t, conn.CloseWithError(0, ""))
}
