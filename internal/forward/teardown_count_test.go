package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainNeedNotWaitForTheTeardownOfAnEndedBroadcast(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		origin, edge := newRelay(t), newRelay(t)
		buildRoute(newPublisher(t, (&counterSource{}).produceFrames), origin, edge)
		edge.startRecorder()
		advanceTime(time.Second)
		require.Equal(t, 1, origin.CountPeerSubscriptions())
		origin.setRoute(Route{})
		advanceTime(teardownDelay / 2)
		require.Zero(t, origin.CountPeerSubscriptions())
		edge.setRoute(Route{})
		advanceTime(time.Minute)
		origin.requireIdle()
	})
}
