package forward

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestFramesInFlightAtTheDrainOfTheFirstReleaseAreSentAgainOrReported(t *testing.T) {
	for name, test := range map[string]struct{ closesSession, hasNextRelay, expectsError bool }{
		"next relay":      {closesSession: true, hasNextRelay: true},
		"no next relay":   {closesSession: true, expectsError: true},
		"subscriber left": {},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source := &counterSource{}
				var writer atomic.Pointer[TrackWriter]
				publisher := newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
					writer.Store(track)
					return source.produceFrames(ctx, track)
				})
				var hasError atomic.Bool
				publisher.OnUndelivered = func(error) { hasError.Store(true) }
				draining := resetUnreportedSubscription(t, publisher)
				if advanceTime(3 * time.Second); test.closesSession {
					draining.Close(transport.CodeClosed, "")
				}
				if test.hasNextRelay {
					relay := newRelay(t)
					buildRoute(publisher, relay)
					recorder := startViewer(t, relay)
					advanceTime(time.Second)
					require.True(t, writer.Load().HasResentWithin(2*time.Second))
					requireEveryFrame(t, source, 20, recorder)
					recorder.Close()
				}
				advanceTime(time.Minute)
				require.Equal(t, test.expectsError, hasError.Load())
			})
		})
	}
}

// resetUnreportedSubscription resets a relay's subscription just after the first frame of group 3, and returns the relay's session.
func resetUnreportedSubscription(t *testing.T, publisher *node) transport.Session {
	_, relay := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
	go discardGroups(relay)
	stream := sendSubscribe(t, relay, 0, v1.Options{})
	advanceTime(3050 * time.Millisecond)
	transport.ResetStream(stream, transport.CodeCancelled)
	return relay
}

// moveAfterDrain returns the publisher's next relay, whose first viewer has had the resent groups.
func moveAfterDrain(t *testing.T) (relay *node) {
	publisher, relay := newPublisher(t, (&counterSource{}).produceFrames), newRelay(t)
	draining := resetUnreportedSubscription(t, publisher)
	advanceTime(frameInterval)
	draining.Close(transport.CodeClosed, "")
	buildRoute(publisher, relay)
	getFirstNumber(t, relay)
	return relay
}

// getFirstNumber returns the number of the frame at which a new viewer of relay starts.
func getFirstNumber(t *testing.T, relay *node) uint64 {
	recorder := startViewer(t, relay)
	t.Cleanup(recorder.Close)
	advanceTime(2 * frameInterval)
	return recorder.getSortedNumbers()[0]
}

func TestResentGroupsReachAViewerThatSubscribesLater(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, edge := moveAfterDrain(t), newRelay(t)
		buildRoute(relay, edge)
		for _, relay := range []*node{relay, edge, edge} {
			require.LessOrEqual(t, getFirstNumber(t, relay), uint64(29), "frame 29 may have been in flight at the reset")
		}
		advanceTime(resendOfferDuration)
		require.EqualValues(t, 70, getFirstNumber(t, edge), "the start of the newest group")
	})
}

func TestResentGroupsReachALaterViewerBehindAnEarlierRelease(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, edge := moveAfterDrain(t), newRelay(t)
		connectEarlierRelease(relay, edge)
		edge.routeThrough(relay, firstPublication)
		getFirstNumber(t, edge)
		viewer := newNode(t, false)
		buildRoute(edge, viewer)
		recorder := viewer.startRecorder()
		defer recorder.Close()
		recorder.ContinueProduction(Position{publicationID: firstPublication - 1, startGroup: 3, endTime: time.Now(), HasPublisherLeft: true})
		advanceTime(2 * frameInterval)
		require.LessOrEqual(t, recorder.getSortedNumbers()[0], uint64(29), "frame 29 may have been in flight at the reset")
	})
}

func TestResentGroupsReachALaterViewerWithoutAPositionBehindAnEarlierRelease(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		relay, edge := moveAfterDrain(t), newRelay(t)
		connectEarlierRelease(relay, edge)
		edge.routeThrough(relay, firstPublication)
		getFirstNumber(t, edge)
		if firstNumber := getFirstNumber(t, edge); firstNumber > 29 {
			violation = fmt.Errorf("the viewer starts at frame %d, but frame 29 may have been in flight at the reset", firstNumber)
		}
	})
	testsupport.ExpectFailure(t, violation)
}

func TestProductionThatMovesFromARelayWithoutReportsIsMarkedAsResent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher, relay := newPublisher(t, (&counterSource{}).produceFrames), newRelay(t)
		_, previous := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
		go discardGroups(previous)
		sendSubscribe(t, previous, 0, v1.Options{})
		advanceTime(time.Second)
		buildRoute(publisher, relay)
		recorder := startViewer(t, relay)
		defer recorder.Close()
		advanceTime(time.Second)
		require.True(t, recorder.getFrames()[0].IsResent)
	})
}

func TestNextRelayWithoutReportsIsSentTheGroupsSinceTheMove(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher, relay := newPublisher(t, (&counterSource{}).produceFrames), newRelay(t)
		buildRoute(publisher, relay)
		defer startViewer(t, relay).Close()
		advanceTime(3500 * time.Millisecond)
		_, next := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
		go discardGroups(next)
		advanceTime(2 * time.Second)
		response, err := v1.ReadSubscribeResponse(sendSubscribe(t, next, 0, v1.Options{}))
		require.NoError(t, err)
		require.EqualValues(t, 3, response.Options.StartGroup, "group 2 was open resendWindow before the move")
	})
}

func TestFramesThatAreUnsentAtTheDrainOfTheFirstReleaseAreSentAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{}
		publisher, relay := newPublisher(t, source.produceFrames), newRelay(t)
		_, draining := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{MaxGroupStreams: 1})
		stream := sendSubscribe(t, draining, 0, v1.Options{})
		advanceTime(3500 * time.Millisecond)
		transport.ResetStream(stream, transport.CodeCancelled)
		advanceTime(time.Second)
		draining.Close(transport.CodeClosed, "")
		buildRoute(publisher, relay)
		recorder := startViewer(t, relay)
		defer recorder.Close()
		requireEveryFrame(t, source, groupFrameCount, recorder) // Only group 0 has had a stream.
	})
}
