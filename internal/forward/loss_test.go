package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSubscriberThatJoinsATrimmedGroupIsToldOfTheLoss(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &finiteSource{frameCount: 40, groupFrameCount: 40, frameBytes: 1 << 20, interval: time.Second}
		origin, edge := newRelay(t), newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), origin, edge)
		firstRecorder := startViewer(t, origin)
		advanceTime(37 * time.Second)
		lateRecorders := []*recorder{startViewer(t, origin), startViewer(t, edge)}
		advanceTime(10 * time.Second)
		firstRecorder.requireCompletion(t, source.frameCount)
		for _, late := range lateRecorders {
			require.Len(t, late.getResults(), 1)
			require.ErrorIs(t, late.getResults()[0], ErrFramesMissing)
		}
	})
}
