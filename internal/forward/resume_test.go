package forward

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A transit relay that resumes from a pause ends the broadcast and cancels its subscription.
func TestOriginKeepsTheTrackAfterATransitRelayCancels(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		d.transit.setRoute(Route{})
		d.edge.enterGrace()
		advanceTime(2400 * time.Millisecond)
		require.Zero(t, d.origin.CountPeerSubscriptions())
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

// A relay in a cycle gets SUBSCRIBE_OK from its own downstream, and so releases the only real source.
func TestOriginKeepsTheTrackDuringARoutingCycle(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, origin, viewer := &counterSource{}, newRelay(t), newNode(t, false)
		first, second, third := newRelay(t), newRelay(t), newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), origin, first, second, third, viewer)
		connectNodes(third, first)
		recorder := viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		first.routeThrough(third, firstPublication)
		advanceTime(2 * time.Second)
		require.Zero(t, origin.CountPeerSubscriptions())
		first.routeThrough(origin, firstPublication)
		requireEveryFrame(t, source, 0, recorder)
	})
}

func TestDepartureOfTheLastSubscriberStopsTheProducerPromptly(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		recorder.Close()
		advanceTime(4 * (teardownDelay + 2*linkDelay))
		frameCount := d.source.frameCount.Load()
		advanceTime(time.Second)
		require.Equal(t, frameCount, d.source.frameCount.Load())
		d.origin.requireIdle()
	})
}

// Each route delivers a proof, which keeps the broadcast announced, and fails before it delivers a frame.
func TestSuccessiveFailuresLoseNoFrame(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(2500 * time.Millisecond)
		d.transitUpstreamLink.Close()
		d.transit.enterGrace()
		for range 3 {
			d.edge.enterGrace()
			advanceTime(2 * time.Second)
			d.edge.routeThrough(d.transit, firstPublication)
			advanceTime(2 * time.Second)
		}
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

func TestLongRefusalOnAStandingRouteLosesNoFrame(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		_, client := d.edge.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		sendSubscribe(t, client, 0, v1.Options{})
		advanceTime(1500 * time.Millisecond)
		d.transit.setRoute(Route{})
		advanceTime(11 * time.Second)
		d.transit.routeThrough(d.origin, firstPublication)
		advanceTime(2 * time.Second)
		var sequences []uint64
		for range 14 {
			_, header, err := acceptGroup(t, client)
			require.NoError(t, err)
			sequences = append(sequences, header.Sequence)
		}
		require.Subset(t, sequences, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
	})
}

func TestQuietTrackSurvivesAnyNumberOfUpstreamFailures(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		_, client := d.edge.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		sendSubscribe(t, client, 0, v1.Options{})
		advanceTime(1500 * time.Millisecond)
		d.source.isPaused.Store(true)
		for range 30 {
			d.transit.setRoute(Route{})
			advanceTime(100 * time.Millisecond)
			d.transit.routeThrough(d.origin, firstPublication)
			advanceTime(5 * time.Second)
		}
		require.Equal(t, 1, d.transit.CountPeerSubscriptions())
	})
}

func TestRerouteBeforeTheFirstGroupLosesNoFrame(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		d.source.isPaused.Store(true)
		recorder := d.viewer.startRecorder()
		advanceTime(time.Second)
		d.transitDownstreamLink.Cut()
		d.source.isPaused.Store(false)
		advanceTime(2500 * time.Millisecond)
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

func TestTrackThatCompletesDuringAnOutageDeliversItsLastFrames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		var expected []uint64
		publisher := newPublisher(t, func(_ context.Context, track *TrackWriter) error {
			for number := range uint64(4) {
				expected = append(expected, number)
				track.FinishGroup()
				if err := track.WriteFrame(binary.BigEndian.AppendUint64(nil, number)); err != nil {
					return err
				}
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		})
		buildRoute(publisher, d.origin)
		recorder := d.viewer.startRecorder()
		advanceTime(500 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		advanceTime(3500 * time.Millisecond)
		d.edge.routeThrough(d.standby, firstPublication)
		advanceTime(5 * time.Second)
		require.Len(t, expected, 4, "the track is produced once")
		require.Equal(t, expected, recorder.getSortedNumbers())
		require.Equal(t, []error{nil}, recorder.getResults())

		// A subscriber that resumes nothing starts the track again.
		d.viewer.startRecorder()
		advanceTime(time.Minute)
		require.Len(t, expected, 8)
		d.origin.requireIdle()
	})
}

// The new next hop's newest group is one that the edge relay has evicted already.
func TestRerouteToALaggingRelayIsNotTakenForRenumbering(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		lagging, laggingViewer := newRelay(t), newNode(t, false)
		links := buildRoute(d.origin, lagging, laggingViewer)
		connectNodes(lagging, d.edge)
		connectNodes(d.standby, lagging)
		recorder := d.viewer.startRecorder()
		laggingViewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		links[0].Cut()
		advanceTime(cacheDuration + 3*time.Second)
		d.edge.routeThrough(lagging, firstPublication)
		advanceTime(time.Second)
		lagging.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

func TestRenumberingBelowTheCacheEndsTheSubscription(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		viewer := newNode(t, false)
		session, relay := viewer.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
		viewer.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: session})
		recorder := viewer.startRecorder()
		for _, sequences := range [][]uint64{{100, 101, 102}, {0}} {
			stream, request := acceptSubscribe(t, relay)
			writeBytes(t, stream, v1.AppendSubscribeOK(nil, v1.Options{}))
			for _, sequence := range sequences {
				require.NoError(t, sendGroup(t, relay, v1.Group{SubscribeID: request.ID, Sequence: sequence}, "\x05frame").Close())
				advanceTime(cacheDuration + time.Second)
			}
			stream.CancelWrite(getResetCode(ErrBroadcastEnded))
		}
		require.Equal(t, []error{errRenumbered}, recorder.getResults())
	})
}

// One viewer is the track's only subscriber, so nothing else keeps the track at the origin.
// Transit relays lose and regain their routes in any order, and their links fail.
func TestRandomOutagesLoseNoFrame(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { runRandomOutages(t, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

// randomMesh is a publisher, five fully linked relays and a viewer.
type randomMesh struct {
	random *rand.Rand
	viewer *node
	relays []*node // From the origin to the viewer's relay.
	links  []*transporttest.Link
}

func newRandomMesh(t *testing.T, random *rand.Rand, produce Producer) *randomMesh {
	m := &randomMesh{random: random, viewer: newNode(t, false), relays: []*node{newRelay(t), newRelay(t), newRelay(t), newRelay(t), newRelay(t)}}
	buildRoute(newPublisher(t, produce), m.relays[0])
	buildRoute(m.relays[len(m.relays)-1], m.viewer)
	for index, relay := range m.relays {
		for _, other := range m.relays[:index] {
			m.links = append(m.links, connectWithOptions(other, relay, transporttest.Options{Delay: time.Duration(1+random.IntN(80)) * time.Millisecond}))
		}
	}
	m.convergeRoutes()
	return m
}

func (m *randomMesh) convergeRoutes() {
	for _, link := range m.links {
		link.Heal()
	}
	for index, relay := range m.relays[1:] {
		relay.routeThrough(m.relays[m.random.IntN(index+1)], firstPublication)
	}
	advanceTime(8 * time.Second)
}

func (m *randomMesh) injectFault() {
	random, relays := m.random, m.relays
	relay, nextHop := relays[1+random.IntN(len(relays)-1)], relays[random.IntN(len(relays))]
	switch fault := random.IntN(5); {
	case fault == 0 && relay != relays[len(relays)-1]:
		relay.setRoute(Route{})
	case fault == 1:
		relay.enterGrace()
	case fault == 2:
		link := m.links[random.IntN(len(m.links))]
		link.Cut()
		time.AfterFunc(time.Duration(random.IntN(2200))*time.Millisecond, link.Heal)
	case nextHop != relay:
		relay.routeThrough(nextHop, firstPublication)
	}
	advanceTime(time.Duration(random.IntN(1000)) * time.Millisecond)
}

func runRandomOutages(t *testing.T, random *rand.Rand) {
	source := &counterSource{}
	mesh := newRandomMesh(t, random, source.produceFrames)
	recorder := mesh.viewer.startRecorder()
	advanceTime(2 * time.Second)
	for range 6 {
		for range 12 {
			mesh.injectFault()
		}
		mesh.convergeRoutes()
	}
	requireEveryFrame(t, source, 0, recorder)
	recorder.Close()
	advanceTime(time.Minute)
	for _, relay := range mesh.relays {
		relay.requireIdle()
	}
}
