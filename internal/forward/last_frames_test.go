package forward

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// resumeThrough tells n that the publisher has left, and that nextHop leads to its origin.
func (n *node) resumeThrough(nextHop *node) {
	n.setRoutes(Route{}, Route{HasPublisherLeft: true, ResumeUpstream: n.sessions[nextHop]})
}

func (r *recorder) requireError(t *testing.T, expected error) {
	t.Helper()
	require.Len(t, r.getResults(), 1)
	require.ErrorIs(t, r.getResults()[0], expected)
}

// runForEachEnd runs test for a publisher that completes its track, and for one that only leaves.
func runForEachEnd(t *testing.T, newSource func() *finiteSource, test func(t *testing.T, produce Producer, expectedResult error)) {
	t.Run("completed", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) { test(t, newSource().produceFrames, nil) })
	})
	t.Run("not completed", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) { test(t, newSource().produceWithoutCompletion, ErrBroadcastEnded) })
	})
}

func newShortSource() *finiteSource {
	return &finiteSource{frameCount: 30, groupFrameCount: 5, interval: 50 * time.Millisecond}
}

// failRouteBeforeDeparture returns when the publisher of newShortSource has left, a second after the edge relay's route failed.
func failRouteBeforeDeparture(t *testing.T, produce Producer) (*diamond, *recorder) {
	d, publisher := newDiamond(t, 8), newPublisher(t, produce)
	buildRoute(publisher, d.origin)
	recorder := d.viewer.startRecorder()
	advanceTime(time.Second)
	d.transitDownstreamLink.Cut()
	advanceTime(time.Second)
	endPublication(publisher, d.origin, d.transit, d.standby, d.edge, d.viewer)
	return d, recorder
}

func TestCompletionSurvivesARouteFailureAfterThePublisherHasLeft(t *testing.T) {
	runForEachEnd(t, newShortSource, func(t *testing.T, produce Producer, expectedResult error) {
		d, recorder := failRouteBeforeDeparture(t, produce)
		advanceTime(2 * time.Second)
		d.edge.resumeThrough(d.standby)
		advanceTime(time.Second)
		connectNodes(d.origin, d.standby)
		d.standby.resumeThrough(d.origin)
		advanceTime(2 * time.Second)
		require.Equal(t, []error{expectedResult}, recorder.getResults())
		require.Len(t, recorder.getFrames(), 30)
		d.transitDownstreamLink.Heal()
		advanceTime(time.Minute)
		for _, n := range []*node{d.origin, d.transit, d.standby, d.edge, d.viewer} {
			n.requireIdle()
		}
	})
}

func TestEndWithoutAnyRouteToTheOriginIsAnError(t *testing.T) {
	runForEachEnd(t, newShortSource, func(t *testing.T, produce Producer, _ error) {
		_, recorder := failRouteBeforeDeparture(t, produce)
		advanceTime(stallTimeout + time.Second)
		recorder.requireError(t, ErrUnconfirmedEnd)
	})
}

func TestRelayWhoseResumptionIsRefusedReportsNoCleanEnd(t *testing.T) {
	runForEachEnd(t, newShortSource, func(t *testing.T, produce Producer, _ error) {
		d, recorder := failRouteBeforeDeparture(t, produce)
		d.edge.sessions[d.transit].transport.Close(0, "")
		d.edge.resumeThrough(d.standby)
		advanceTime(3 * time.Second)
		recorder.requireError(t, ErrUnconfirmedEnd)
	})
}

// A client's next relay does not announce the end of a publication that it has never announced to that client.
func TestViewerResumesAnEndedPublicationAtItsNextRelay(t *testing.T) {
	runForEachEnd(t, newShortSource, func(t *testing.T, produce Producer, expectedResult error) {
		publisher, origin, fallback, viewer := newPublisher(t, produce), newRelay(t), newRelay(t), newNode(t, false)
		links := buildRoute(publisher, origin, newRelay(t), viewer)
		connectNodes(origin, fallback)
		connectNodes(fallback, viewer)
		recorder := viewer.startRecorder()
		advanceTime(time.Second)
		links[2].Close()
		advanceTime(time.Second)
		endPublication(publisher, origin)
		fallback.resumeThrough(origin)
		advanceTime(4 * time.Second)
		viewer.setRoutes(Route{}, Route{ResumeUpstream: viewer.sessions[fallback]})
		advanceTime(2 * time.Second)
		require.Equal(t, []error{expectedResult}, recorder.getResults())
		require.Len(t, recorder.getFrames(), 30)
	})
}

// The first request starts the production, and its replacement reaches a relay at which the publisher has left.
func TestViewerThatMovesBeforeTheAnswerGetsTheFramesOfItsFirstRequest(t *testing.T) {
	for _, isSessionClosed := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			source := &finiteSource{frameCount: 10, groupFrameCount: 10}
			publisher, origin, edge, fallback, viewer := newPublisher(t, source.produceWithoutCompletion), newRelay(t), newRelay(t), newRelay(t), newNode(t, false)
			links := buildRoute(publisher, origin, edge, viewer)
			connectNodes(origin, fallback)
			connectNodes(fallback, viewer)
			recorder := viewer.startRecorder()
			advanceTime(linkDelay * 9 / 2) // The origin has the frames.
			endPublication(publisher, origin)
			fallback.resumeThrough(origin)
			if isSessionClosed {
				links[2].Close()
				advanceTime(linkDelay / 4)
			}
			viewer.routeThrough(fallback, firstPublication)
			advanceTime(3 * linkDelay)
			viewer.resumeThrough(fallback)
			advanceTime(3 * time.Second)
			require.Len(t, recorder.getFrames(), 10, "isSessionClosed %v", isSessionClosed)
			recorder.requireError(t, ErrBroadcastEnded)
		})
	}
}

func newBurstSource() *finiteSource {
	return &finiteSource{frameCount: 100, groupFrameCount: 10, frameBytes: 1000}
}

// A draining origin withdraws the route of a publisher that has no other relay.
func TestLastFramesInATransitRelaySurviveTheDrainOfTheOrigin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := newBurstSource()
		origin, transit, edge := newRelay(t), newRelay(t), newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), origin, transit)
		connectSlowly(transit, edge, 10_000)
		edge.routeThrough(transit, firstPublication)
		recorder := edge.startRecorder()
		advanceTime(2 * time.Second)
		for _, relay := range []*node{origin, transit, edge} {
			relay.setRoute(Route{})
		}
		advanceTime(time.Minute)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestExitOfTheOnlyRelayWithTheLastFramesIsAnError(t *testing.T) {
	runForEachEnd(t, newBurstSource, func(t *testing.T, produce Producer, expectedResult error) {
		nodes := buildSlowRoute(t, produce, 1, 10_000)
		recorder := nodes[3].startRecorder()
		if advanceTime(time.Second); expectedResult != nil {
			endPublication(nodes...)
		}
		advanceTime(time.Second)
		require.True(t, nodes[1].HasUndeliveredLastFrames())
		nodes[1].sessions[nodes[2]].transport.Close(0, "")
		if expectedResult == nil {
			nodes[2].setRoute(Route{})
			nodes[3].setRoute(Route{})
		}
		advanceTime(stallTimeout + time.Second)
		recorder.requireError(t, errIncomplete)
		require.False(t, nodes[1].HasUndeliveredLastFrames())
	})
}

func TestLastFramesOnASlowLinkSurviveTheNextPublication(t *testing.T) {
	runForEachLink(t, func(t *testing.T, linkIndex int) {
		source := &finiteSource{frameCount: 30, groupFrameCount: 30, frameBytes: 1000}
		nodes := buildSlowRoute(t, source.produceWithoutCompletion, linkIndex, 10_000)
		recorder := nodes[3].startRecorder()
		advanceTime(500 * time.Millisecond)
		endPublication(nodes...)
		advanceTime(frameInterval)
		for index, n := range nodes[1:] {
			n.routeThrough(nodes[index], secondPublication)
		}
		advanceTime(time.Minute)
		require.Len(t, recorder.getFrames(), source.frameCount)
		recorder.requireError(t, ErrBroadcastEnded)
	})
}

// Another implementation can close its session without ending its last group.
func TestOpenGroupOfAPublisherThatHasLeftCrossesASlowLink(t *testing.T) {
	for _, frameCount := range []int{30, 0} {
		for _, endDelay := range []time.Duration{0, frameInterval} {
			runInVirtualTime(t, func(t *testing.T) {
				source := &finiteSource{frameCount: frameCount, groupFrameCount: 30, frameBytes: 1000}
				nodes := buildSlowRoute(t, source.produceWithoutCompletion, 2, 10_000)
				recorder := nodes[3].startRecorder()
				advanceTime(time.Second)
				nodes[0].sessions[nodes[1]].transport.Close(0, "")
				advanceTime(endDelay)
				endPublication(nodes...)
				advanceTime(time.Minute)
				require.Len(t, recorder.getFrames(), frameCount)
				recorder.requireError(t, ErrBroadcastEnded)
			})
		}
	}
}

// Both relays between the origin and the edge can fail, one after the other, around the publisher's departure.
func TestDepartureDuringRandomRouteFailuresDeliversEveryFrame(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			getRandomDelay := func() time.Duration { return time.Duration(random.IntN(1500)) * time.Millisecond }
			runForEachEnd(t, func() *finiteSource {
				return &finiteSource{frameCount: 40, groupFrameCount: 1 + random.IntN(12), frameBytes: random.IntN(2000), interval: 20 * time.Millisecond}
			}, func(t *testing.T, produce Producer, expectedResult error) {
				publisher, origin, edge, viewer := newPublisher(t, produce), newRelay(t), newRelay(t), newNode(t, false)
				transits := []*node{newRelay(t), newRelay(t), newRelay(t)}
				firstLink := buildRoute(publisher, origin, transits[0], edge, viewer)[2]
				for _, transit := range transits[1:] {
					buildRoute(origin, transit)
					connectSlowly(transit, edge, 20_000)
				}
				recorder := viewer.startRecorder()
				time.AfterFunc(300*time.Millisecond+getRandomDelay()/2, firstLink.Cut)
				advanceTime(600 * time.Millisecond)
				defer startViewer(t, transits[1+random.IntN(2)]).Close()
				advanceTime(400 * time.Millisecond)
				endPublication(publisher, origin, edge, viewer)
				for _, transit := range transits {
					transit.resumeThrough(origin)
				}
				advanceTime(getRandomDelay())
				edge.resumeThrough(transits[1])
				if advanceTime(getRandomDelay()); random.IntN(2) == 0 {
					transits[1].sessions[edge].transport.Close(0, "")
				}
				edge.resumeThrough(transits[2])
				advanceTime(time.Minute)
				require.Equal(t, []error{expectedResult}, recorder.getResults())
				require.Len(t, recorder.getFrames(), 40)
			})
		})
	}
}

func TestSubscriptionThatIsRefusedAtTheEndIsNotResumed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		nodes := []*node{newNode(t, false), newRelay(t), newRelay(t), newRelay(t), newNode(t, false)}
		buildRoute(nodes...)
		recorder := nodes[4].startRecorder()
		advanceTime(3 * linkDelay / 2)
		endPublication(nodes[1])
		for index, n := range nodes[2:] {
			n.resumeThrough(nodes[index+1])
		}
		advanceTime(teardownDelay)
		recorder.requireError(t, ErrBroadcastEnded)
	})
}
