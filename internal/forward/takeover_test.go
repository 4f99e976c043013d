package forward

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// showSecondPublication routes n to the second publication through nextHop, and hides the first.
func (n *node) showSecondPublication(nextHop *node) {
	n.setRoutes(n.getRouteThrough(nextHop, secondPublication), n.ResolveRoute(broadcastName))
}

// startTakeover routes the origin and the transit relay to a second publisher, and returns the origin's first route.
func (d *diamond) startTakeover(t *testing.T) Route {
	firstRoute := d.origin.ResolveRoute(broadcastName)
	secondPublisher := newPublisher(t, (&counterSource{firstNumber: 1000}).produceFrames)
	connectNodes(secondPublisher, d.transit)
	d.transit.showSecondPublication(secondPublisher)
	d.origin.showSecondPublication(d.transit)
	return firstRoute
}

// startSecondViewer subscribes to the second publication at relay.
func startSecondViewer(t *testing.T, relay *node) *recorder {
	viewer := newNode(t, false)
	connectNodes(relay, viewer)
	viewer.routeThrough(relay, secondPublication)
	return viewer.startRecorder()
}

// requireSteadyFrames checks that r gets a frame in each of the next frameCount intervals.
func requireSteadyFrames(t *testing.T, r *recorder, frameCount int) {
	t.Helper()
	for range frameCount {
		previousCount := len(r.getFrames())
		advanceTime(frameInterval + linkDelay)
		require.Greater(t, len(r.getFrames()), previousCount)
	}
}

func TestTakeoverUpstreamDoesNotPauseTheShownPublication(t *testing.T) {
	for _, edgeOmitsPublicationID := range []bool{false, true} {
		t.Run(fmt.Sprint("edge omits the publication ID: ", edgeOmitsPublicationID), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				d := buildDiamond(t, 8, edgeOmitsPublicationID)
				recorder := d.viewer.startRecorder()
				advanceTime(1500 * time.Millisecond)
				d.startTakeover(t)
				secondRecorder := startSecondViewer(t, d.origin)
				requireSteadyFrames(t, recorder, 200)
				requireEveryFrame(t, d.source, 0, recorder)
				require.EqualValues(t, 1000, slices.Min(secondRecorder.getSortedNumbers()))
			})
		})
	}
}

func TestHiddenPublicationServesANewSubscriptionOfAPeer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		d.startTakeover(t)
		recorder := d.viewer.startRecorder()
		advanceTime(time.Second)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

func TestHiddenPublicationFollowsReroutes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		connectNodes(d.standby, d.transit)
		recorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		d.startTakeover(t)
		advanceTime(time.Second)

		d.transitUpstreamLink.Cut()
		secondRoute := d.transit.ResolveRoute(broadcastName)
		d.transit.setRoutes(secondRoute, Route{State: RouteGrace, PublicationID: firstPublication})
		advanceTime(2 * time.Second)
		d.transit.setRoutes(secondRoute, d.transit.getRouteThrough(d.standby, firstPublication))
		requireEveryFrame(t, d.source, 0, recorder)

		d.transit.setRoute(secondRoute)
		advanceTime(time.Second)
		require.Zero(t, d.transit.CountTracks())
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

// The edge relay shows the second publication first, and its SUBSCRIBE waits on a track of the first.
func TestWaitingSubscriptionThatNamesNoPublicationFollowsATakeover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := buildDiamond(t, 8, true)
		d.transit.enterGrace()
		d.edge.routeThrough(d.transit, secondPublication)
		recorder := startSecondViewer(t, d.edge)
		advanceTime(time.Second)
		d.startTakeover(t)
		advanceTime(time.Second)
		require.Contains(t, recorder.getSortedNumbers(), uint64(1000))
	})
}

// The edge relay is cut off, so it shows the first publication throughout.
func TestTakeoverThatARelayNeverSeesLosesNoFrame(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		advanceTime(500 * time.Millisecond)
		firstRoute := d.startTakeover(t)
		advanceTime(2 * time.Second)
		for _, route := range []Route{{}, firstRoute} { // The standby publication waits for its gate.
			d.origin.setRoutes(route, firstRoute)
			advanceTime(600 * time.Millisecond)
		}
		d.transit.routeThrough(d.origin, firstPublication)
		d.transitDownstreamLink.Heal()
		advanceTime(3 * time.Second)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

// subscribeAsClient returns an accepted subscription of a new client of n.
func (n *node) subscribeAsClient(t *testing.T) transport.Stream {
	_, client := n.connectScriptedClient(SessionConfig{}, transporttest.Options{})
	stream := sendSubscribe(t, client, 0, v1.Options{})
	_, err := v1.ReadSubscribeResponse(stream)
	require.NoError(t, err)
	advanceTime(1500 * time.Millisecond)
	return stream
}

func requireResetAfter(t *testing.T, expectedDelay time.Duration, stream transport.Stream) {
	t.Helper()
	startTime := time.Now()
	require.NoError(t, stream.SetReadDeadline(startTime.Add(time.Minute)))
	_, err := v1.ReadSubscribeResponse(stream)
	requireResetCode(t, transport.CodeNoRoute, err)
	require.InDelta(t, expectedDelay+linkDelay, time.Since(startTime), float64(linkDelay))
}

func TestDisplacedTrackServesNoClientAndExpires(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		stream := d.origin.subscribeAsClient(t)
		d.startTakeover(t)
		requireResetAfter(t, 0, stream)

		recorder := startSecondViewer(t, d.origin)
		advanceTime(time.Second)
		require.EqualValues(t, 1000, slices.Min(recorder.getSortedNumbers()))
		recorder.Close()
		advanceTime(time.Second)
		d.origin.requireIdle()
	})
}

func TestClientCannotNameAHiddenPublication(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		d.startTakeover(t)
		_, client := d.origin.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		response, err := v1.ReadSubscribeResponse(sendSubscribe(t, client, 0, v1.Options{MaxLatencyMilliseconds: firstPublication}))
		require.NoError(t, err)
		require.EqualValues(t, secondPublication, response.Options.EndGroup)
	})
}

func TestNextStartEndsTheTeardownUnlessThePublicationIsAbsent(t *testing.T) {
	const endDuration = 200 * time.Millisecond
	for name, testCase := range map[string]struct {
		staysRouted       bool
		nextPublicationID uint64 // 0 if there is no start.
		expectedDelay     time.Duration
	}{
		"lost route returns":        {nextPublicationID: firstPublication},
		"expired lease is renewed":  {staysRouted: true, nextPublicationID: firstPublication},
		"lease stays expired":       {staysRouted: true, expectedDelay: teardownDelay - endDuration},
		"publisher left, one joins": {nextPublicationID: secondPublication, expectedDelay: teardownDelay - endDuration},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				d := newDiamond(t, 8)
				stream := d.edge.subscribeAsClient(t)
				var hiddenRoute Route
				if testCase.staysRouted {
					hiddenRoute = d.edge.ResolveRoute(broadcastName)
				}
				d.edge.setRoutes(Route{}, hiddenRoute)
				advanceTime(endDuration)
				if testCase.nextPublicationID != 0 {
					d.edge.routeThrough(d.transit, testCase.nextPublicationID)
				}
				requireResetAfter(t, testCase.expectedDelay, stream)
			})
		})
	}
}

// The edge relay's lease expires during a cut, while it keeps its route and its track.
func TestSubscriberAfterAnExpiredLeaseStartsAtTheNewestGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		d.edge.subscribeAsClient(t)
		d.transitDownstreamLink.Cut()
		advanceTime(2500 * time.Millisecond)
		d.edge.setRoutes(Route{}, d.edge.ResolveRoute(broadcastName))
		advanceTime(100 * time.Millisecond)
		d.transitDownstreamLink.Heal()
		d.edge.routeThrough(d.transit, firstPublication)
		recorder := d.viewer.startRecorder()
		advanceTime(3 * time.Second)
		require.GreaterOrEqual(t, slices.Min(recorder.getSortedNumbers()), uint64(40))
	})
}

func TestPublisherLearnsOfFramesThatATakeoverDiscards(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{}
		publisher, relay, successor := newPublisher(t, source.produceFrames), newRelay(t), newPublisher(t, (&counterSource{}).produceFrames)
		var hasError atomic.Bool
		publisher.OnUndelivered = func(error) { hasError.Store(true) }
		buildRoute(publisher, relay)
		connectNodes(successor, relay)
		recorder := startViewer(t, relay)
		advanceTime(time.Second)
		relay.showSecondPublication(successor)
		recorder.Close()
		advanceTime(time.Minute)
		if missedCount := int(source.frameCount.Load()) - len(recorder.getFrames()); missedCount > 0 && !hasError.Load() {
			violation = fmt.Errorf("%d frames have reached no viewer, and the publisher has no error", missedCount)
		}
	})
	require.NoError(t, violation)
}

// replaceablePublisher is a publisher whose only viewer has had frames for a second.
type replaceablePublisher struct {
	source                      counterSource
	publisher, relay, successor *node
	recorder                    *recorder
	hasError                    atomic.Bool
}

func startReplaceablePublisher(t *testing.T) *replaceablePublisher {
	p := &replaceablePublisher{relay: newRelay(t), successor: newPublisher(t, (&counterSource{}).produceFrames)}
	p.publisher = newPublisher(t, p.source.produceFrames)
	p.publisher.OnUndelivered = func(error) { p.hasError.Store(true) }
	buildRoute(p.publisher, p.relay)
	connectNodes(p.successor, p.relay)
	p.recorder = startViewer(t, p.relay)
	advanceTime(time.Second)
	return p
}

func (p *replaceablePublisher) replacePublication() {
	p.relay.showSecondPublication(p.successor)
	p.recorder.Close()
}

func (p *replaceablePublisher) pauseSource() {
	p.source.isPaused.Store(true)
	advanceTime(frameInterval)
}

func TestTakeoverFailsOnlyAPublisherWithLaterFrames(t *testing.T) {
	restoreAfter := func(delay time.Duration) func(*testing.T, *replaceablePublisher) {
		return func(t *testing.T, p *replaceablePublisher) {
			p.replacePublication()
			advanceTime(delay)
			p.relay.routeThrough(p.publisher, firstPublication)
			recorder := startViewer(t, p.relay)
			advanceTime(time.Second)
			recorder.Close()
		}
	}
	for name, testCase := range map[string]struct {
		runScenario  func(*testing.T, *replaceablePublisher)
		expectsError bool
	}{
		"viewer leaves": {func(_ *testing.T, p *replaceablePublisher) { p.recorder.Close() }, false},
		"idle track": {func(_ *testing.T, p *replaceablePublisher) {
			p.pauseSource()
			p.replacePublication()
		}, false},
		"frame after the notice": {func(_ *testing.T, p *replaceablePublisher) {
			p.pauseSource()
			p.replacePublication()
			advanceTime(teardownDelay + 2*frameInterval)
			p.source.isPaused.Store(false)
		}, true},
		"publisher leaves before the notice": {func(_ *testing.T, p *replaceablePublisher) {
			p.replacePublication()
			advanceTime(2 * frameInterval)
			endPublication(p.publisher)
			p.relay.setRoutes(p.relay.ResolveRoute(broadcastName), Route{HasPublisherLeft: true})
		}, true},
		"publisher moves": {func(_ *testing.T, p *replaceablePublisher) {
			p.publisher.sessions[p.relay].MarkReplaced()
			p.replacePublication()
		}, false},
		"return before the notice":        {restoreAfter(teardownDelay / 2), false},
		"return while the producer runs":  {restoreAfter(3 * teardownDelay / 2), false},
		"return after the producer's end": {restoreAfter(4 * teardownDelay), true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				p := startReplaceablePublisher(t)
				testCase.runScenario(t, p)
				advanceTime(time.Minute)
				require.Equal(t, testCase.expectsError, p.hasError.Load())
			})
		})
	}
}

// The takeover reaches the viewer first, and the track is idle from before it reaches the origin.
func TestPublisherLearnsOfLastFramesThatPassItsOriginJustBeforeATakeover(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		p := startReplaceablePublisher(t)
		p.recorder.Close()
		advanceTime(2 * frameInterval)
		p.pauseSource()
		p.relay.showSecondPublication(p.successor)
		advanceTime(time.Minute)
		if missedCount := int(p.source.frameCount.Load()) - len(p.recorder.getFrames()); missedCount > 0 && !p.hasError.Load() {
			violation = fmt.Errorf("%d frames have reached no viewer, and the publisher has no error", missedCount)
		}
	})
	testsupport.ExpectFailure(t, violation)
}

// The origin gets the same FIN as after an ordinary departure, and has no subscriber when it learns of the takeover.
func TestTakeoverFailsAPublisherWhoseViewerHasAlreadyFollowedIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		p, edge := startReplaceablePublisher(t), newRelay(t)
		buildRoute(p.relay, edge)
		connectNodes(p.successor, edge)
		recorder := startViewer(t, edge)
		p.recorder.Close()
		advanceTime(time.Second)
		edge.showSecondPublication(p.successor)
		recorder.Close()
		advanceTime(3 * teardownDelay / 2)
		p.relay.showSecondPublication(p.successor)
		advanceTime(time.Minute)
		require.True(t, p.hasError.Load())
	})
}

func TestTakeoverAfterTheLastViewerHasLeftIsNoLoss(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		p := startReplaceablePublisher(t)
		p.recorder.Close()
		advanceTime(teardownDelay / 2)
		p.relay.showSecondPublication(p.successor)
		advanceTime(time.Minute)
		if p.hasError.Load() {
			violation = fmt.Errorf("OnUndelivered was called for a takeover %v after the last viewer's departure", teardownDelay/2)
		}
	})
	testsupport.ExpectFailure(t, violation)
}
