package forward

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestFailoverDoesNotJoinTwoProductionsOfACompletedTrack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const frameCount = 50
		origin, fallback, viewer := newRelay(t), newRelay(t), newNode(t, false)
		links := buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			return (&finiteSource{frameCount: frameCount, groupFrameCount: 10, interval: frameInterval}).produceFrames(ctx, track)
		}), origin, newRelay(t), viewer)
		buildRoute(origin, newRelay(t), fallback)
		recorder := viewer.startRecorder()
		advanceTime(4850 * time.Millisecond)
		links[1].Cut()
		links[2].Cut()
		advanceTime(time.Second)
		laterRecorder := startViewer(t, fallback)
		advanceTime(time.Second)
		buildRoute(fallback, viewer)
		advanceTime(time.Minute)
		recorder.requireCompletion(t, frameCount)
		laterRecorder.requireCompletion(t, frameCount)
	})
}

func TestRequestForAnEarlierProductionDoesNotEndOtherSubscriptions(t *testing.T) {
	const frameCount = 30
	for _, joinOffset := range []time.Duration{-500, -30, 10, 30, 70, 110, 150, 190} {
		t.Run(fmt.Sprint(int(joinOffset), " ms"), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				origin, edge := newRelay(t), newRelay(t)
				buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
					return (&finiteSource{frameCount: frameCount, groupFrameCount: 10, interval: frameInterval}).produceFrames(ctx, track)
				}), origin, newRelay(t), edge)
				startViewer(t, origin)
				advanceTime(5 * time.Second)
				_, rangeClient := edge.connectScriptedClient(SessionConfig{}, transporttest.Options{})
				time.AfterFunc(time.Second, func() { sendSubscribe(t, rangeClient, 0, v1.Options{StartGroup: startAtOldestGroup}) })
				advanceTime(time.Second + joinOffset*time.Millisecond)
				recorder := startViewer(t, edge)
				_, header, err := acceptGroup(t, rangeClient)
				require.NoError(t, err)
				require.Less(t, header.Sequence, uint64(3))
				advanceTime(time.Minute)
				recorder.requireCompletion(t, frameCount)
				edge.requireIdle()
			})
		})
	}
}

// The viewer is several groups behind when the publisher moves.
func TestNextPublicationOfAProductionDeliversTheGroupsThatTheViewerMissed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &finiteSource{frameCount: 80, groupFrameCount: 5, interval: frameInterval}
		publisher, nextOrigin, edge, viewer := newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), newNode(t, false)
		links := buildRoute(publisher, newRelay(t), edge, viewer)
		connectNodes(publisher, nextOrigin)
		connectNodes(nextOrigin, edge)
		first := viewer.startRecorder()
		advanceTime(2 * time.Second)
		links[1].Cut()
		advanceTime(3 * time.Second)
		nextOrigin.routeThrough(publisher, secondPublication)
		edge.routeThrough(nextOrigin, secondPublication)
		viewer.routeThrough(edge, secondPublication)
		first.Close()
		second := viewer.startRecorder()
		require.True(t, second.ContinueProduction(first.GetPosition()))
		advanceTime(10 * time.Second)
		require.Equal(t, []error{nil}, second.getResults())
		numbers := slices.Sorted(slices.Values(append(first.getSortedNumbers(), second.getSortedNumbers()...)))
		require.Less(t, len(numbers), source.frameCount+source.groupFrameCount)
		require.Len(t, slices.Compact(numbers), source.frameCount)
	})
}

func TestPublisherRefusesARequestForAReplacedPublication(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, relay := &counterSource{}, newRelay(t)
		publisher, link := newPublisher(t, source.produceFrames), transporttest.NewLink(t, transporttest.Options{Delay: linkDelay})
		publisher.OnUndelivered = func(err error) { assert.NoError(t, err) }
		var activeNumber atomic.Uint64
		publisher.serveSession(link.Listener, SessionConfig{IsRelay: true, GetActiveNumber: func(string) uint64 { return activeNumber.Load() }})
		session := relay.serveSession(link.Dialer, SessionConfig{})
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: session, ActiveCount: activeNumber.Add(1)})
		defer startViewer(t, relay).Close()
		advanceTime(3 * linkDelay / 2) // The relay's SUBSCRIBE is in flight.
		activeNumber.Add(1)
		advanceTime(time.Second)
		require.Zero(t, source.startCount.Load())
	})
}
