package forward

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// produceWithoutCompletion writes the frames, and leaves the track open.
func (s *finiteSource) produceWithoutCompletion(ctx context.Context, track *TrackWriter) error {
	defer func() { <-ctx.Done() }()
	return s.produceFrames(ctx, track)
}

func TestNextPublicationExpiresOnlyTheLateBacklogOfAnIncompleteTrack(t *testing.T) {
	for name, test := range map[string]struct {
		frameDuration                           time.Duration
		isComplete, hasNextEnded, expectsExpiry bool
		expectedResult                          error
	}{
		"handler is 10 s behind":     {frameDuration: frameInterval, expectsExpiry: true, expectedResult: context.Canceled},
		"handler is 4 s behind":      {frameDuration: 40 * time.Millisecond, expectedResult: ErrBroadcastEnded},
		"completed track":            {frameDuration: frameInterval, isComplete: true},
		"next publication has ended": {frameDuration: frameInterval, hasNextEnded: true, expectedResult: ErrBroadcastEnded},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source := &finiteSource{frameCount: 100, groupFrameCount: 50}
				produce := source.produceWithoutCompletion
				if test.isComplete {
					produce = source.produceFrames
				}
				nodes := buildSlowRoute(t, produce, 0, 1_000_000)
				frameCount, result := 0, make(chan error, 1)
				subscription, err := nodes[3].Subscribe(broadcastName, trackName, Handler{
					OnFrame: func(Frame) { frameCount++; time.Sleep(test.frameDuration) },
					OnLoss:  func() { t.Error("unexpected call of OnLoss") },
					OnEnd:   func(err error) { result <- err },
				})
				require.NoError(t, err)
				advanceTime(200 * time.Millisecond)
				endPublication(nodes...)
				nextNodes := buildSlowRoute(t, (&counterSource{}).produceFrames, 0, 1_000_000)
				next := nextNodes[3].startRecorder()
				defer next.Close()
				if advanceTime(300 * time.Millisecond); test.hasNextEnded {
					endPublication(nextNodes...)
				}
				for ; len(result) == 0; advanceTime(frameInterval) {
					if subscription.ReviewBacklog(next.Subscription) {
						subscription.Close()
					}
				}
				require.ErrorIs(t, <-result, test.expectedResult)
				if test.expectsExpiry {
					require.InDelta(t, 51, frameCount, 2)
				} else {
					require.Equal(t, source.frameCount, frameCount)
				}
			})
		})
	}
}
