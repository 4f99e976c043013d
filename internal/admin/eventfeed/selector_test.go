package eventfeed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
)

// outageClient answers only the requests that begin after recoveryTime.
type outageClient struct {
	Client
	recoveryTime time.Time
}

func (c outageClient) GetStatus(ctx context.Context) (admin.Status, error) {
	if time.Now().Before(c.recoveryTime) {
		<-ctx.Done()
	}
	return admin.Status{State: admin.StateReady, APIVersion: admin.APIVersion}, ctx.Err()
}

func (outageClient) ListPeers(context.Context) ([]admin.Peer, error) {
	return []admin.Peer{{State: admin.PeerUp}}, nil
}

func TestRelayWithThePositionIsPreferredAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		selector, client := NewSelector([]string{"other", "previous"}, time.Minute), outageClient{recoveryTime: time.Now().Add(probeDelay / 2)}
		selector.NewClient = func(string) Client { return client }
		found, err := selector.selectRelay(t.Context(), search{previous: "previous"})
		require.NoError(t, err)
		require.Equal(t, "previous", found.address)
	})
}
