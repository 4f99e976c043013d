package forward

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// diamond routes publisher, origin, transit, edge, viewer. The standby route is origin, two relays, edge.
type diamond struct {
	source                                     *counterSource
	origin, transit, standby, edge, viewer     *node
	transitUpstreamLink, transitDownstreamLink *transporttest.Link
}

func newDiamond(t *testing.T, frameBytes int) *diamond { return buildDiamond(t, frameBytes, false) }

func buildDiamond(t *testing.T, frameBytes int, edgeOmitsPublicationID bool) *diamond {
	d := &diamond{source: &counterSource{frameBytes: frameBytes}}
	d.origin, d.transit, d.standby, d.edge, d.viewer = newRelay(t), newRelay(t), newRelay(t), newRelay(t), newNode(t, false)
	d.edge.omitsPublicationID = edgeOmitsPublicationID
	links := buildRoute(newPublisher(t, d.source.produceFrames), d.origin, d.transit, d.edge, d.viewer)
	d.transitUpstreamLink, d.transitDownstreamLink = links[1], links[2]
	buildRoute(d.origin, newRelay(t), d.standby)
	connectNodes(d.standby, d.edge)
	return d
}

func TestRerouteAfterSilentFailureLosesNoFrame(t *testing.T) {
	for _, frameBytes := range []int{8, 30_000} { // The cut splits a large frame.
		for _, failureTime := range []time.Duration{130, 1950, 2130, 2170, 7480} {
			t.Run(fmt.Sprintf("%d bytes at %d ms", frameBytes, failureTime), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T) {
					d := newDiamond(t, frameBytes)
					recorder := d.viewer.startRecorder()
					advanceTime(failureTime * time.Millisecond)
					d.transitDownstreamLink.Cut()
					d.transitUpstreamLink.Cut()
					advanceTime(1250 * time.Millisecond)
					d.edge.enterGrace()
					advanceTime(1400 * time.Millisecond)
					d.edge.routeThrough(d.standby, firstPublication)
					advanceTime(3 * time.Second)
					requireEveryFrame(t, d.source, 0, recorder)
				})
			})
		}
	}
}

func TestTrackOutlivesTheClosedSessionOfItsLastSubscriber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		d.transitUpstreamLink.Close()
		d.transitDownstreamLink.Close()
		d.edge.enterGrace()
		advanceTime(1400 * time.Millisecond)
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

func TestRerouteContinuesTheDownstreamGroupStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		_, client := d.edge.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		sendSubscribe(t, client, 7, v1.Options{})
		stream, header, err := acceptGroup(t, client)
		require.NoError(t, err)
		require.Equal(t, v1.Group{SubscribeID: 7}, header)
		for number := range groupFrameCount {
			if number == 4 {
				d.transitDownstreamLink.Close()
				d.edge.routeThrough(d.standby, firstPublication)
			}
			payload, err := v1.ReadFrame(stream, 8)
			require.NoError(t, err)
			require.EqualValues(t, number, payload[7])
		}
		_, err = v1.ReadFrame(stream, 8)
		require.Equal(t, io.EOF, err)
	})
}

func TestDrainingRelayForwardsUntilTheNewRouteDelivers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1550 * time.Millisecond)
		d.edge.enterGrace()
		d.standby.enterGrace()
		advanceTime(time.Second)
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
		require.Equal(t, 1, d.transit.CountPeerSubscriptions())

		for nextHop := range d.standby.sessions {
			if nextHop != d.edge {
				d.standby.routeThrough(nextHop, firstPublication)
			}
		}
		advanceTime(250 * time.Millisecond)
		require.Zero(t, d.transit.CountPeerSubscriptions())
		requireEveryFrame(t, d.source, 0, recorder)
		d.transit.requireIdle()
	})
}

func TestPreviousRouteDeliversUntilTheNewOneHasCaughtUp(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1550 * time.Millisecond)
		session, busyRelay := d.edge.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
		d.edge.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: session})
		stream, _ := acceptSubscribe(t, busyRelay)
		writeBytes(t, stream, v1.AppendSubscribeOK(nil, v1.Options{}))
		requireSteadyFrames(t, recorder, 4)
		advanceTime(100 * time.Millisecond)
		require.Zero(t, d.transit.CountPeerSubscriptions(), "subscriptions after catchUpTimeout")
	})
}

// The transit relay's new next hop is its subscriber, whose own new route takes 2 s to accept.
func TestReversalOfALinkDoesNotPauseFrames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		edgeRecorder, transitRecorder := d.viewer.startRecorder(), startViewer(t, d.transit)
		advanceTime(1550 * time.Millisecond)
		standbyRoute := d.standby.ResolveRoute(broadcastName)
		d.standby.enterGrace()
		d.edge.routeThrough(d.standby, firstPublication)
		d.transit.routeThrough(d.edge, firstPublication)
		requireSteadyFrames(t, edgeRecorder, 17)
		d.standby.setRoute(standbyRoute)
		requireEveryFrame(t, d.source, 0, edgeRecorder, transitRecorder)
		require.Equal(t, 1, d.origin.CountPeerSubscriptions())
		require.Zero(t, d.transit.CountPeerSubscriptions())

		edgeRecorder.Close()
		transitRecorder.Close()
		advanceTime(cacheDuration + 5*time.Second)
		d.edge.requireIdle()
		d.transit.requireIdle()
	})
}

func TestRerouteBackfillsAYoungerTrackOnTheNewRoute(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder, standbyViewer := d.viewer.startRecorder(), newNode(t, false)
		buildRoute(d.standby, standbyViewer)
		advanceTime(1500 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		advanceTime(2 * time.Second)
		lateRecorder := standbyViewer.startRecorder()
		advanceTime(500 * time.Millisecond)
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
		requireEveryFrame(t, d.source, 30, lateRecorder)
	})
}

func TestRefusalOnAStandingRouteIsRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		d.transit.setRoute(Route{})
		recorder := d.viewer.startRecorder()
		advanceTime(2 * time.Second)
		d.transit.routeThrough(d.origin, firstPublication)
		advanceTime(2 * time.Second)
		requireEveryFrame(t, d.source, 0, recorder)

		d.transit.setRoute(Route{})
		advanceTime(2 * time.Minute)
		require.Len(t, recorder.getResults(), 1)
		requireResetCode(t, transport.CodeNoRoute, recorder.getResults()[0])
		d.edge.requireIdle()
	})
}

func TestPublicationsNeverMix(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := buildDiamond(t, 8, true) // Only a SUBSCRIBE that names no publication can get the wrong one.
		secondSource := &counterSource{firstNumber: 1000}
		secondPublisher := newPublisher(t, secondSource.produceFrames)
		connectNodes(secondPublisher, d.transit)
		firstRecorder := d.viewer.startRecorder()
		advanceTime(500 * time.Millisecond)

		// The edge relay retries while it has not heard of the second publication.
		d.transit.routeThrough(secondPublisher, secondPublication)
		advanceTime(4 * time.Second)
		require.Positive(t, secondSource.frameCount.Load())
		d.edge.routeThrough(d.transit, secondPublication)
		d.viewer.routeThrough(d.edge, secondPublication)
		secondRecorder := d.viewer.startRecorder()
		advanceTime(2 * time.Second)

		assert.Equal(t, []error{ErrBroadcastEnded}, firstRecorder.getResults())
		firstNumbers := firstRecorder.getSortedNumbers()
		assert.Less(t, firstNumbers[len(firstNumbers)-1], uint64(1000))
		assert.GreaterOrEqual(t, secondRecorder.getSortedNumbers()[0], uint64(1000))
		assert.EqualValues(t, secondPublication, secondRecorder.getFrames()[0].PublicationID)
	})
}

func TestTransientCycleHoldsOneSubscriptionPerLink(t *testing.T) {
	for _, cycleLength := range []int{2, 3} {
		runInVirtualTime(t, func(t *testing.T) {
			source := &counterSource{}
			origin := newRelay(t)
			buildRoute(newPublisher(t, source.produceFrames), origin)
			relays := []*node{newRelay(t), newRelay(t), newRelay(t)}[:cycleLength]
			buildRoute(relays...)
			connectNodes(origin, relays[0])
			if cycleLength > 2 {
				connectNodes(relays[cycleLength-1], relays[0])
			}
			relays[0].routeThrough(relays[cycleLength-1], firstPublication)
			var recorders []*recorder
			for _, relay := range relays {
				viewer := newNode(t, false)
				buildRoute(relay, viewer)
				recorders = append(recorders, viewer.startRecorder())
			}
			advanceTime(time.Second)
			for _, relay := range relays {
				require.Equal(t, cycleLength-2, relay.CountPeerSubscriptions())
			}
			relays[0].routeThrough(origin, firstPublication)
			advanceTime(2 * time.Second)
			requireEveryFrame(t, source, 0, recorders...)
		})
	}
}

// Routes change at random among lossy links, with cycles and silent failures.
func TestRandomReroutesLoseNoFrame(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { runRandomReroutes(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRandomReroutes(t *testing.T, random *rand.Rand) {
	source := &counterSource{frameBytes: 1 + random.IntN(2000)}
	relays := []*node{newRelay(t), newRelay(t), newRelay(t), newRelay(t), newRelay(t)}
	buildRoute(newPublisher(t, source.produceFrames), relays[0])
	var links []*transporttest.Link
	for index, relay := range relays {
		for _, other := range relays[:index] {
			options := transporttest.Options{Delay: time.Duration(1+random.IntN(40)) * time.Millisecond, DropEveryPacket: 53}
			links = append(links, connectWithOptions(other, relay, options))
		}
	}
	routeAlongRandomTree := func() {
		order := append([]int{-1}, random.Perm(len(relays)-1)...)
		for _, position := range random.Perm(len(relays) - 1) {
			relays[order[position+1]+1].routeThrough(relays[order[random.IntN(position+1)]+1], firstPublication)
			advanceTime(time.Duration(random.IntN(100)) * time.Millisecond)
		}
	}
	routeAlongRandomTree()
	var recorders []*recorder
	for _, relay := range []*node{relays[0], relays[3], relays[4]} {
		viewer := newNode(t, false)
		buildRoute(relay, viewer)
		recorders = append(recorders, viewer.startRecorder())
	}
	advanceTime(2 * time.Second)
	for range 10 {
		link := links[random.IntN(len(links))]
		link.Cut()
		advanceTime(time.Duration(random.IntN(1200)) * time.Millisecond)
		link.Heal()
		relays[1+random.IntN(len(relays)-1)].enterGrace()
		routeAlongRandomTree()
		advanceTime(time.Duration(1500+random.IntN(1000)) * time.Millisecond)
	}
	requireEveryFrame(t, source, 0, recorders...)
	for _, r := range recorders {
		r.Close()
	}
	advanceTime(cacheDuration + 5*time.Second)
	for _, relay := range relays {
		relay.requireIdle()
	}
}
