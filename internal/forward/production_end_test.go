package forward

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNextProductionShowsWhetherASubscriberHasMissedFrames(t *testing.T) {
	for _, test := range []struct{ receivedCount, missedCount int }{{0, 0}, {0, 1}, {2, 0}, {2, 1}} {
		for _, isGroupFinished := range []bool{false, true} {
			runInVirtualTime(t, func(t *testing.T) {
				writers := make(chan *TrackWriter, 2)
				publisher := newPublisher(t, func(ctx context.Context, writer *TrackWriter) error {
					writers <- writer
					<-ctx.Done()
					return ctx.Err()
				})
				writeFrames := func(writer *TrackWriter, frameCount int) {
					for range frameCount {
						require.NoError(t, writer.WriteFrame([]byte("payload")))
						if isGroupFinished {
							writer.FinishGroup()
						}
					}
					advanceTime(time.Second)
				}
				relay := newRelay(t)
				buildRoute(publisher, relay)
				first, writer := startViewer(t, relay), <-writers
				writeFrames(writer, test.receivedCount)
				first.Close()
				writeFrames(writer, test.missedCount)
				publisher.nextSequence.Add(10) // Another track has used these.
				advanceTime(time.Minute)
				second := startViewer(t, relay)
				defer second.Close()
				writeFrames(<-writers, 1)
				start, _ := second.GetStart()
				require.True(t, start.IsLaterProduction(first.GetPosition()))
				require.Equal(t, test.missedCount > 0, first.GetPosition().MayPrecedeGap(start), "%+v, isGroupFinished=%t", test, isGroupFinished)
			})
		}
	}
}

func TestProductionEndsAreLimited(t *testing.T) {
	ends := productionEnds{ends: map[uint64]productionEnd{}}
	for key := range uint64(maxProductionEndCount) {
		ends.ends[key] = productionEnd{}
	}
	ends.addEnd(&track{broadcast: &broadcast{}}, productionEnd{productionID: 1})
	require.Len(t, ends.ends, maxProductionEndCount)
}
