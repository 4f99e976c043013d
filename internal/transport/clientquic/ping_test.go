package clientquic_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
)

// The client sends frames until the link is cut, and the relay pings it at each tick.
func TestPingDatesAClientNoLaterThanItsLastPacket(t *testing.T) {
	const tickInterval, publisherTimeout = 250 * time.Millisecond, 1250 * time.Millisecond
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond, 750 * time.Millisecond} {
		for cutDelay := 5 * time.Second; cutDelay < 5*time.Second+tickInterval; cutDelay += 49 * time.Millisecond {
			t.Run(fmt.Sprint(roundTrip, " cut after ", cutDelay), func(t *testing.T) {
				bubble.RunTest(t, func(t *testing.T) {
					// As on a real path, successive samples of the round trip differ.
					link := transporttest.NewLink(t, transporttest.Options{Delay: roundTrip / 2, DelayStep: time.Nanosecond})
					cutTime := time.Now().Add(cutDelay)
					time.AfterFunc(cutDelay, link.Cut)
					ctx, cancel := context.WithDeadline(t.Context(), cutTime.Add(3*time.Second))
					defer cancel()
					stream, err := link.Dialer.OpenSendStream(ctx)
					require.NoError(t, err)
					var group sync.WaitGroup
					group.Go(func() {
						for ; time.Now().Before(cutTime); time.Sleep(33 * time.Millisecond) {
							_, err := stream.Write([]byte("frame"))
							assert.NoError(t, err)
						}
					})
					for ; ctx.Err() == nil; time.Sleep(tickInterval) {
						group.Go(func() {
							startTime := time.Now()
							aliveTime, err := link.Listener.(transport.ClientSession).Ping(ctx)
							assert.LessOrEqual(t, aliveTime.Sub(cutTime), time.Duration(0), "aliveTime is after the cut")
							if cutTime.Sub(startTime) > publisherTimeout && assert.NoError(t, err) {
								assert.Less(t, time.Since(startTime), publisherTimeout)
								assert.LessOrEqual(t, startTime.Sub(aliveTime), liveness.MaxInputDelay)
							}
						})
					}
					group.Wait()
				})
			})
		}
	}
}
