//go:build linux

package faults_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

// The track of live/status keeps Close waiting for returning subscribers.
func TestProducerThatFailsAtACloseAfterAReconnectionDoesNotFailSubscribe(t *testing.T) {
	t.Parallel()
	for name, failsBeforeClose := range map[string]bool{"before Close": true, "during Close": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t, "a")
			publisher := dialClient(t, relay.clientAddress)
			sourceContext, cancelSource := context.WithCancel(publisher.Context())
			defer cancelSource()
			require.NoError(t, publisher.Publish(func(_ context.Context, track client.TrackWriter) error {
				_ = track.WriteFrame([]byte("first"))
				<-sourceContext.Done()
				return sourceContext.Err()
			}, "live/a"))
			require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("status")), "live/status"))
			relay.stopProcess(t, syscall.SIGTERM)
			relay.startProcess(t)
			viewer, result := dialClient(t, relay.clientAddress), make(chan error, 1)
			ctx, cancel := context.WithTimeout(t.Context(), 2*setupTimeout)
			defer cancel()
			var hasFrame atomic.Bool
			go func() {
				result <- viewer.Subscribe(ctx, "live/a", "data", func(frame client.Frame) {
					if hasFrame.Store(true); string(frame.Payload) == "successor" {
						cancel()
					}
				})
			}()
			startSubscriptionWithFrame(t, viewer, "live/status")
			require.Eventually(t, hasFrame.Load, setupTimeout, pollInterval)
			if failsBeforeClose {
				cancelSource()
				time.Sleep(20 * time.Millisecond)
			}
			publisher.Close()
			require.NoError(t, dialClient(t, relay.clientAddress).Publish(newPeriodicProducer([]byte("successor")), "live/a"))
			require.ErrorIs(t, <-result, context.Canceled)
		})
	}
}

// startSubscriptionWithFrame subscribes to name until the test ends, and returns after the first frame.
func startSubscriptionWithFrame(t *testing.T, viewer *client.Client, name string) {
	t.Helper()
	var hasFrame atomic.Bool
	go func() { _ = viewer.Subscribe(t.Context(), name, "data", func(client.Frame) { hasFrame.Store(true) }) }()
	require.Eventually(t, hasFrame.Load, setupTimeout, pollInterval)
}
