package qmux

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

// The client reads nothing during a stall. Then it answers WebSocket pings, and QMux pings once its script runs.
func TestWaitForRetransmissionsEndsWhenTheClientHasRead(t *testing.T) {
	const stallDuration, scriptDelay = 1500 * time.Millisecond, time.Second
	for _, subprotocol := range Subprotocols {
		bubble.RunTest(t, func(t *testing.T) {
			session, client := connectScriptedClient(t, subprotocol)
			client.sendFrames(frame{frameType: typeParameters, data: encodeParameters(unlimitedParameters)})
			time.AfterFunc(stallDuration, func() {
				client.handleFrames(func(incoming frame) {
					if incoming.frameType == typePingRequest {
						time.AfterFunc(scriptDelay, func() { client.sendFrames(frame{frameType: typePingResponse, value: incoming.value}) })
					}
				})
			})
			ctx, cancel := context.WithTimeout(t.Context(), stallDuration/2)
			defer cancel()
			startTime, expectedDuration := time.Now(), stallDuration
			require.ErrorIs(t, session.WaitForRetransmissions(ctx), context.DeadlineExceeded)
			require.NoError(t, session.WaitForRetransmissions(t.Context()))
			if subprotocol != singleFrameSubprotocol {
				expectedDuration += 2 * scriptDelay // The first ping preceded the second call.
			}
			require.Equal(t, expectedDuration, time.Since(startTime), subprotocol)
		})
	}
}
