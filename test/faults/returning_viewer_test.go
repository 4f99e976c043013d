package faults_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startOrderedTrack publishes a group every 500 ms, or only the first if isIdle is set. path leads to the relay.
func startOrderedTrack(t *testing.T, isIdle bool) (relay *relayProcess, path *emulatedPath, publisher *client.Client) {
	relay = startRelay(t, "a")
	path, publisher = startPath(t, relay.clientAddress, netem.Properties{}), dialClient(t, relay.clientAddress)
	produce := func(ctx context.Context, track client.TrackWriter) error {
		for track.WriteFrame([]byte("frame")) == nil {
			track.FinishGroup()
			if time.Sleep(500 * time.Millisecond); isIdle {
				<-ctx.Done()
			}
		}
		return ctx.Err()
	}
	require.NoError(t, publisher.PublishWithOptions(produce, client.PublishOptions{IsOrdered: true}, "live/a"))
	return relay, path, publisher
}

// The only viewer of an ordered track is cut off. Its Producer is stopped during the longer outages, and the log has expired after the longest.
func TestShutdownFailsIfAViewerReturnsTooLateForAnOrderedTrack(t *testing.T) {
	for _, testCase := range []struct {
		outage, maxLatency time.Duration
		isIdle             bool // The Producer writes only its first frame.
		expectedError      error
	}{
		{10 * time.Second, 0, false, nil}, {25 * time.Second, 0, false, client.ErrFramesMissing},
		{time.Minute, 0, false, client.ErrFramesMissing}, {time.Minute, 0, true, nil}, {time.Minute, 2 * time.Second, false, nil},
	} {
		runVirtualSubtest(t, fmt.Sprintf("outage=%v,latency=%v,idle=%t", testCase.outage, testCase.maxLatency, testCase.isIdle), func(t *testing.T) {
			_, path, publisher := startOrderedTrack(t, testCase.isIdle)
			viewer, results := dialClient(t, path.address), make(chan client.Result, 1)
			go func() {
				result, _ := viewer.SubscribeWithOptions(t.Context(), "live/a", "data", client.SubscribeOptions{MaxLatency: testCase.maxLatency}, func(client.Frame) {})
				results <- result
			}()
			time.Sleep(2 * time.Second)
			path.setProperties(netem.Properties{IsCut: true})
			time.Sleep(testCase.outage)
			path.setProperties(netem.Properties{})
			time.Sleep(10 * time.Second)
			require.ErrorIs(t, publisher.Shutdown(t.Context()), testCase.expectedError)
			if viewer.Close(); !testCase.isIdle && testCase.maxLatency == 0 {
				require.Equal(t, testCase.expectedError != nil, <-results >= client.ResultUnknown)
			}
		})
	}
}

// The other viewer leaves in order when the relay has stopped waiting for the first one.
func TestShutdownFailsIfAViewerReturnsTooLateAfterAnotherHasLeft(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, path, publisher := startOrderedTrack(t, false)
		otherContext, cancelOther := context.WithTimeout(t.Context(), 24*time.Second)
		defer cancelOther()
		late, other := dialClient(t, path.address), dialClient(t, relay.clientAddress)
		go func() { _ = late.Subscribe(t.Context(), "live/a", "data", func(client.Frame) {}) }()
		go func() { _ = other.Subscribe(otherContext, "live/a", "data", func(client.Frame) {}) }()
		time.Sleep(2 * time.Second)
		path.setProperties(netem.Properties{IsCut: true})
		time.Sleep(25 * time.Second)
		path.setProperties(netem.Properties{})
		time.Sleep(10 * time.Second)
		var violation error
		if publisher.Shutdown(t.Context()) == nil {
			violation = errors.New("the publisher is confirmed although a viewer has requested expired frames")
		}
		testsupport.ExpectIntermittentFailure(t, violation)
	})
}
