package clientlisten

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/qmux"
)

func TestCongestedWebSocketLeavesItsBacklogToTheRelay(t *testing.T) {
	f := newFixture(t, nil)
	conn, _, err := f.dialWebSocket("/", qmux.Subprotocols, nil)
	require.NoError(t, err)
	defer conn.CloseNow() //nolint:errcheck // The test has ended.
	qmux.NewSession(conn, qmux.Config{
		StreamWindowBytes: 1 << 30, ConnectionWindowBytes: 1 << 30, MaxIncomingStreams: 1, IdleTimeout: time.Hour,
		BeforeMessage: func(_ context.Context, byteCount int) {
			if byteCount > 1000 {
				<-f.ctx.Done()
			}
		},
	})
	server, _, err := f.listener.Accept(f.ctx)
	require.NoError(t, err)
	group, err := server.OpenSendStream(f.ctx)
	require.NoError(t, err)
	require.NoError(t, group.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	byteCount, err := group.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, byteCount, 512<<10, "only the client's receive buffer may hold more than a few messages")
}

func TestCloseWithALongReasonReachesTheClient(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, nil)
		client, server, _ := f.connectPair(kind, "/")
		server.Close(transport.CodeDuplicate, strings.Repeat("x", 5000))
		requireCode(t, transport.CodeDuplicate, f.waitForCause(client))
	})
}
