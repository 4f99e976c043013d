//go:build linux

package faults_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

func TestRestartDuringASubscribeRequestLosesNoFrameSilently(t *testing.T) {
	t.Parallel()
	const frameCount, uplinkDelay = 50, 400 * time.Millisecond
	relay := startRelay(t, "origin")
	path := startPath(t, relay.clientAddress, netem.Properties{})
	publisher, viewer := dialClient(t, relay.clientAddress), dialClient(t, path.address)
	require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("first")), "live/a"))
	recordWatch(t, viewer, "live").waitForCounts(t, eventCounts{1, 0}, setupTimeout)
	path.setDirection(towardsRelay, netem.Properties{Delay: uplinkDelay})

	var restart sync.WaitGroup
	defer restart.Wait()
	restart.Go(func() {
		time.Sleep(uplinkDelay / 4)
		assert.NoError(t, publisher.Publish(func(_ context.Context, track client.TrackWriter) error {
			for range frameCount {
				if err := track.WriteFrame([]byte("second")); err != nil {
					return err
				}
				track.FinishGroup()
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		}, "live/a"))
	})
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	receivedCounts := map[string]int{}
	err := viewer.Subscribe(ctx, "live/a", "data", func(frame client.Frame) { receivedCounts[string(frame.Payload)]++ })
	require.NoError(t, err)
	require.Equal(t, frameCount, receivedCounts["second"])
}
