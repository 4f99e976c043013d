package forward

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// leaveDuringCut returns the viewer of a publisher that leaves early in a cut of the only peer link, which outlasts the lease.
func leaveDuringCut(t *testing.T, produce Producer, cutDuration time.Duration) *recorder {
	publisher, origin, edge, viewer := newPublisher(t, produce), newRelay(t), newRelay(t), newNode(t, false)
	peerLink := buildRoute(publisher, origin, edge, viewer)[1]
	recorder := viewer.startRecorder()
	advanceTime(time.Second)
	peerLink.Close()
	advanceTime(time.Second)
	endPublication(publisher, origin)
	advanceTime(timing.Lease - time.Second)
	edge.setRoute(Route{})
	viewer.setRoutes(Route{}, Route{ResumeUpstream: viewer.sessions[edge]})
	advanceTime(cutDuration - timing.Lease)
	connectNodes(origin, edge)
	edge.resumeThrough(origin)
	advanceTime(time.Minute)
	for _, n := range []*node{origin, edge, viewer} {
		n.requireIdle()
	}
	return recorder
}

func TestLastFramesAreFetchedAfterACutThatOutlastsTheLease(t *testing.T) {
	runForEachEnd(t, newShortSource, func(t *testing.T, produce Producer, expectedResult error) {
		recorder := leaveDuringCut(t, produce, 7*time.Second)
		require.Equal(t, []error{expectedResult}, recorder.getResults())
		require.Len(t, recorder.getFrames(), 30)
	})
}

// The origin also counts the timeout of a crashed publisher's session as a departure, and Subscribe must wait for its restart.
func TestPollThatFindsNoCompletionLeavesTheEndUnchanged(t *testing.T) {
	for _, cutDuration := range []time.Duration{7 * time.Second, 14 * time.Second} {
		runInVirtualTime(t, func(t *testing.T) {
			recorder := leaveDuringCut(t, newShortSource().produceWithoutCompletion, cutDuration)
			recorder.requireError(t, ErrBroadcastEnded)
			require.True(t, recorder.IsInterrupted(), "cutDuration %v", cutDuration)
		})
	}
}

func TestCompletionAndDepartureDuringALongCutEndSubscribe(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		recorder := leaveDuringCut(t, newShortSource().produceFrames, 14*time.Second)
		require.Len(t, recorder.getResults(), 1)
		if result := recorder.getResults()[0]; errors.Is(result, ErrBroadcastEnded) {
			violation = fmt.Errorf("the viewer waits for a restart after %d of 30 frames: %w", len(recorder.getFrames()), result)
		}
	})
	testsupport.ExpectFailure(t, violation)
}

func TestPollForADepartureDelaysNoRestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, viewer := newRelay(t), newNode(t, false)
		buildRoute(newPublisher(t, (&counterSource{}).produceFrames), relay, viewer)
		recorder := viewer.startRecorder()
		advanceTime(time.Second)
		relay.setRoute(Route{})
		viewer.setRoutes(Route{}, Route{ResumeUpstream: viewer.sessions[relay]})
		advanceTime(5 * time.Second)
		require.Empty(t, recorder.getResults())
		recorder.ReviewTakeover(nil)
		advanceTime(0)
		recorder.requireError(t, ErrBroadcastEnded)
	})
}
