package faults_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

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
			relay := startRelay(t, "a")
			path, publisher := startPath(t, relay.clientAddress, netem.Properties{}), dialClient(t, relay.clientAddress)
			produce := func(ctx context.Context, track client.TrackWriter) error {
				for track.WriteFrame([]byte("frame")) == nil {
					track.FinishGroup()
					if time.Sleep(500 * time.Millisecond); testCase.isIdle {
						<-ctx.Done()
					}
				}
				return ctx.Err()
			}
			require.NoError(t, publisher.PublishWithOptions(produce, client.PublishOptions{IsOrdered: true}, "live/a"))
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
