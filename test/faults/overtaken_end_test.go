//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// A takeover waits for the relay's next tick, so the names end at different phases of it.
func TestLastFramesSurviveANearerSuccessor(t *testing.T) {
	t.Parallel()
	origin := startRelay(t, "origin")
	edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, netem.Properties{Delay: 350 * time.Millisecond}).address)
	first, successor, viewer := dialClient(t, origin.clientAddress), dialClient(t, edge.clientAddress), dialClient(t, edge.clientAddress)
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	var subscriptions sync.WaitGroup
	var lossCount atomic.Int32
	for index, name := range generateNames("live", 10) {
		require.NoError(t, first.Publish(func(ctx context.Context, track client.TrackWriter) error {
			assert.NoError(t, track.WriteFrame([]byte("first")))
			time.Sleep(2*time.Second + time.Duration(index)*80*time.Millisecond)
			assert.NoError(t, track.WriteFrame([]byte("last")))
			first.Unpublish(name)
			assert.NoError(t, successor.Publish(func(_ context.Context, track client.TrackWriter) error {
				return track.WriteFrame([]byte("successor"))
			}, name))
			<-ctx.Done()
			return ctx.Err()
		}, name))
		subscriptions.Go(func() {
			isReceived := map[string]bool{}
			if err := viewer.Subscribe(ctx, name, "data", func(frame client.Frame) { isReceived[string(frame.Payload)] = true }); err != nil {
				assert.ErrorIs(t, err, client.ErrFramesMissing)
			} else if !isReceived["last"] {
				lossCount.Add(1)
			}
		})
	}
	subscriptions.Wait()
	var violation error
	if count := lossCount.Load(); count > 0 {
		violation = fmt.Errorf("%d Subscribe calls returned nil without the frame that preceded Unpublish", count)
	}
	require.NoError(t, violation)
}
