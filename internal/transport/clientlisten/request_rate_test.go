package clientlisten

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestRequestsBeyondTheRelayRateWaitAndDelayNoOtherSession(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		if kind == kindWebSocket {
			t.Skip("the limit applies only to QUIC")
		}
		const busyRequestCount, quietRequestCount = 1000, 4
		f := newFixture(t, nil)
		busyClient, busyServer, _ := f.connectPair(kind, "/")
		quietClient, quietServer, _ := f.connectPair(kind, "/")
		f.listener.requestRate.SetBurst(0)
		sendRequests := func(client transport.Session, requestCount int) {
			for range requestCount {
				stream, err := client.OpenStream(f.ctx)
				require.NoError(t, err)
				_, err = stream.Write([]byte{0})
				require.NoError(t, err)
			}
		}
		acceptRequests := func(ctx context.Context, server transport.Session, maxCount int) (acceptedCount int) {
			for ; acceptedCount < maxCount; acceptedCount++ {
				if _, err := server.AcceptStream(ctx); err != nil {
					break
				}
			}
			return acceptedCount
		}
		sendRequests(busyClient, busyRequestCount)
		sendRequests(quietClient, quietRequestCount)
		require.Equal(t, quietRequestCount, acceptRequests(f.ctx, quietServer, quietRequestCount))
		ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
		defer cancel()
		remainingCount := busyRequestCount - acceptRequests(ctx, busyServer, busyRequestCount)
		require.Greater(t, remainingCount, busyRequestCount/2)

		f.listener.requestRate.SetLimit(rate.Inf)
		require.Equal(t, remainingCount, acceptRequests(f.ctx, busyServer, remainingCount))
	})
}
