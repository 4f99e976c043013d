package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestNewSubscriptionThatCrossesTheEndGetsNoEarlierCompletion(t *testing.T) {
	var violation error
	for _, informedCount := range []int{2, 3} { // The nodes that know of the end when the request reaches them.
		runInVirtualTime(t, func(t *testing.T) {
			source := &finiteSource{frameCount: 10, groupFrameCount: 2}
			viewer := newNode(t, false)
			nodes := []*node{newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), newRelay(t), viewer}
			buildRoute(nodes...)
			earlier := viewer.startRecorder()
			advanceTime(4 * time.Second)
			earlier.requireCompletion(t, source.frameCount)

			if endPublication(nodes[:2]...); informedCount == 3 {
				nodes[2].resumeThrough(nodes[1])
			}
			later := viewer.startRecorder()
			advanceTime(4 * linkDelay)
			for index := 2; index < len(nodes); index++ {
				nodes[index].resumeThrough(nodes[index-1])
			}
			advanceTime(time.Minute)
			if frameCount := len(later.getFrames()); frameCount > 0 {
				violation = fmt.Errorf("the new subscription has %d frames of the earlier production", frameCount)
			} else {
				later.requireError(t, ErrBroadcastEnded)
			}
			for _, n := range nodes {
				n.requireIdle()
			}
		})
	}
	testsupport.ExpectFailure(t, violation)
}

// The request through the transit relay starts the production, which is finished when its replacement reaches the origin.
func TestReplacementOfAnUnansweredRequestGetsItsCompletion(t *testing.T) {
	for _, isEndKnown := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			source := &finiteSource{frameCount: 10, groupFrameCount: 10}
			publisher, origin, rerouted, edge, viewer := newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), newRelay(t), newNode(t, false)
			links := buildRoute(publisher, origin, newRelay(t), rerouted, edge, viewer)
			connectNodes(origin, rerouted)
			recorder := viewer.startRecorder()
			advanceTime(linkDelay * 9 / 2)
			links[2].Cut()
			advanceTime(time.Second)
			if endPublication(publisher, origin); isEndKnown {
				rerouted.resumeThrough(origin)
			} else {
				rerouted.routeThrough(origin, firstPublication)
			}
			advanceTime(3 * time.Second)
			recorder.requireCompletion(t, source.frameCount)
		})
	}
}
