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

func TestNextPublicationDiscardsOnlyTheBacklogOfAnIncompleteTrack(t *testing.T) {
	for name, test := range map[string]struct {
		frameDuration           time.Duration
		isComplete, expectsLoss bool
		expectedResult          error
	}{
		"slow handler":    {frameDuration: frameInterval, expectsLoss: true, expectedResult: ErrBroadcastEnded},
		"fast handler":    {expectedResult: ErrBroadcastEnded},
		"completed track": {frameDuration: frameInterval, isComplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source := &finiteSource{frameCount: 100, groupFrameCount: 50}
				produce := source.produceWithoutCompletion
				if test.isComplete {
					produce = source.produceFrames
				}
				nodes := buildSlowRoute(t, produce, 0, 1_000_000)
				frameCount, hasLoss, result := 0, false, make(chan error, 1)
				subscription, err := nodes[3].Subscribe(broadcastName, trackName, Handler{
					OnFrame: func(Frame) { frameCount++; time.Sleep(test.frameDuration) },
					OnLoss:  func() { hasLoss = true },
					OnEnd:   func(err error) { result <- err },
				})
				require.NoError(t, err)
				advanceTime(200 * time.Millisecond)
				endPublication(nodes...)
				subscription.HandleNextPublication()
				require.ErrorIs(t, <-result, test.expectedResult)
				require.Equal(t, test.expectsLoss, hasLoss)
				require.Equal(t, test.expectsLoss, frameCount < source.frameCount)
			})
		})
	}
}
