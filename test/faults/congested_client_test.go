//go:build linux

package faults_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

// startCongestedPublisher returns a publisher of "live/a" whose frames have exceeded its uplink for 4 s.
func startCongestedPublisher(t *testing.T) (*client.Client, *eventRecorder) {
	relay := startRelay(t, "a")
	path := startPath(t, relay.clientAddress, netem.Properties{MbitPerSecond: 0.5})
	publisher, viewer := dialClient(t, "https://"+path.address), dialClient(t, relay.clientAddress)
	require.NoError(t, publisher.Publish(func(ctx context.Context, track client.TrackWriter) error {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if err := track.WriteFrame(make([]byte, 1000)); err != nil {
				return err
			}
			track.FinishGroup()
		}
		return nil
	}, "live/a"))
	recorder := recordWatch(t, viewer, "live")
	recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
	go func() { _ = viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) {}) }()
	time.Sleep(4 * time.Second)
	return publisher, recorder
}

func TestCongestedPublisherOfALargeTableRepublishesNamesInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher, recorder := startCongestedPublisher(t)
		names := generateNames("live", 1000)
		require.NoError(t, publisher.Publish(nil, names...))
		recorder.waitForCounts(t, eventCounts{startCount: 1001}, setupTimeout)
		publisher.Unpublish(names[:10]...)
		recorder.waitForCounts(t, eventCounts{startCount: 1001, endCount: 10}, maxEndDelay)
		require.NoError(t, publisher.Publish(nil, names[:10]...))
		recorder.waitForCounts(t, eventCounts{startCount: 1011, endCount: 10}, maxStartDelay)
	})
}

func TestEndPassesTheFramesOfACongestedWebTransportPublisher(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher, recorder := startCongestedPublisher(t)
		publisher.Unpublish("live/a")
		recorder.waitForCounts(t, eventCounts{startCount: 1, endCount: 1}, maxEndDelay)
	})
}

func TestEndPassesTheStartsOfAPublisherWithASlowLink(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "a")
		publisher := dialClient(t, startPath(t, relay.clientAddress, netem.Properties{MbitPerSecond: 0.5}).address)
		require.NoError(t, publisher.Publish(nil, "live/a"))
		recorder := recordWatch(t, dialClient(t, relay.clientAddress), "live")
		recorder.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)

		require.NoError(t, publisher.Publish(nil, generateNames("table", 40_000)...))
		publisher.Unpublish("live/a")
		recorder.waitForCounts(t, eventCounts{startCount: 1, endCount: 1}, maxEndDelay)
	})
}
