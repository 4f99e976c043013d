package relay_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport/peerquic"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestDialerSendsItsControlStreamBeforeTheSubscription(t *testing.T) {
	runVirtualCases(t, peerProtocols, requireEarlyControlStream)
}

func requireEarlyControlStream(t *testing.T, protocol string) {
	credentials, err := identity.GenerateDevCredentials("listener")
	require.NoError(t, err)
	endpoint, err := peerquic.Listen(peerquic.Options{Socket: listenOnNewHost(t), Credentials: identity.NewStore(credentials), Protocol: protocol})
	require.NoError(t, err)
	t.Cleanup(func() { _ = endpoint.Close() })
	dialer := startRelay(t, "dialer")
	dialer.settings.Peers = []string{endpoint.GetLocalAddress().String()}
	require.NoError(t, dialer.Reload(dialer.settings))

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	session, err := endpoint.Accept(ctx)
	require.NoError(t, err)
	control, err := session.AcceptReceiveStream(ctx)
	require.NoError(t, err)
	streamType, err := v1.ReadVarint(control)
	require.NoError(t, err)
	require.EqualValues(t, v1.StreamGroup, streamType)
	group, err := v1.ReadMessage(control, v1.ParseGroup)
	require.NoError(t, err)
	require.Equal(t, v1.Group{SubscribeID: link.ControlSubscribeID}, group)
}
