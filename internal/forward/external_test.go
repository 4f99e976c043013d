package forward

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var externalConfig = SessionConfig{IsRelay: true, IsExternal: true}

// The codes are moq-dev's for an internal error, a cancellation, a closed session, GOAWAY, a timeout and no route.
func TestSubscriptionMovesAfterARouteFailureBehindAnExternalRelay(t *testing.T) {
	for _, code := range []transport.ErrorCode{0, 1, 3, 4, 49, 54} {
		t.Run(fmt.Sprint("code ", code), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				relay := newRelay(t)
				failing := routeToScriptedSource(t, relay, externalConfig)
				recorder := startViewer(t, relay)
				failing.acceptRequest()
				group := failing.openGroup(5)
				advanceTime(time.Second)
				group.CancelWrite(code)
				failing.stream.CancelWrite(code)
				advanceTime(2 * time.Second)

				other := routeToScriptedSource(t, relay, externalConfig)
				other.acceptRequest()
				require.EqualValues(t, 5+1, other.request.Options.StartGroup)
				writeBytes(t, other.openGroup(5), []byte("\x04next"))
				advanceTime(time.Second)
				require.Empty(t, recorder.getResults())
				require.Len(t, recorder.getFrames(), 2)
			})
		})
	}
}

func TestRefusalOfAnExternalRelayIsPassedOnAtOnce(t *testing.T) {
	for code, expected := range map[transport.ErrorCode]transport.ErrorCode{
		0: transport.CodeCancelled, 13: transport.CodeNotFound, 51: transport.CodeNotFound, 59: transport.CodeUnauthorized, 64: 64,
	} {
		runInVirtualTime(t, func(t *testing.T) {
			relay := newRelay(t)
			source := routeToScriptedSource(t, relay, externalConfig)
			recorder := startViewer(t, relay)
			stream, _ := acceptSubscribe(t, source.session)
			stream.CancelWrite(code)
			advanceTime(3 * linkDelay)
			require.Len(t, recorder.getResults(), 1)
			requireResetCode(t, expected, recorder.getResults()[0])
		})
	}
}

func TestOnlyAnExternalRelayIsSentTheCurrentCodeForNoRoute(t *testing.T) {
	for expected, config := range map[transport.ErrorCode]SessionConfig{54: externalConfig, 30: {IsRelay: true, IsPeer: true}} {
		runInVirtualTime(t, func(t *testing.T) {
			_, remote := newRelay(t).connectScriptedClient(config, transporttest.Options{})
			_, err := v1.ReadSubscribeResponse(sendSubscribe(t, remote, 0, v1.Options{}))
			requireResetCode(t, expected, err)
		})
	}
}

func TestRerouteResumesAtTheFirstGroupThatMayBeMissing(t *testing.T) {
	const base = 1_800_000_000_000
	for name, test := range map[string]struct {
		interval         time.Duration
		offsets          []uint64
		expectedSequence uint64
	}{
		"regular timestamps":       {100 * time.Millisecond, []uint64{0, 1000, 2001, 3000, 4033}, 1},
		"short overtaken group":    {time.Second, []uint64{0, 1000, 2000, 3000, 4000, 5100}, 2001},
		"overtaken timestamp":      {100 * time.Millisecond, []uint64{0, 1000, 2000, 4000, 5000}, 1},
		"irregular timestamps":     {time.Second, []uint64{0, 100, 2000, 9000, 9100, 9200, 9300, 9400}, 9101},
		"overtaken number":         {100 * time.Millisecond, []uint64{0, 1, 2, 4, 5}, 3},
		"number skipped long ago":  {time.Second, []uint64{0, 1, 3, 4, 5, 6, 7}, 7},
		"one number after another": {100 * time.Millisecond, []uint64{0, 2}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				relay := newRelay(t)
				source := routeToScriptedSource(t, relay, externalConfig)
				startViewer(t, relay)
				source.acceptRequest()
				for _, offset := range test.offsets {
					source.sendGroups(test.interval, base+offset)
				}
				advanceTime(10 * time.Second)
				other := routeToScriptedSource(t, relay, externalConfig)
				other.acceptRequest()
				require.Equal(t, base+test.expectedSequence+1, other.request.Options.StartGroup)
			})
		})
	}
}

func TestSubscriptionsWaitForARouteWithoutATimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		established := d.viewer.startRecorder()
		advanceTime(time.Second)
		d.transitDownstreamLink.Close()
		advanceTime(time.Second)
		d.edge.enterGrace()
		waiting := startViewer(t, d.edge)
		advanceTime(5 * time.Minute)
		frameCount := len(established.getFrames())
		d.edge.routeThrough(d.standby, firstPublication)
		advanceTime(2 * time.Second)
		require.Empty(t, append(established.getResults(), waiting.getResults()...))
		require.Greater(t, len(established.getFrames()), frameCount)
		require.NotEmpty(t, waiting.getFrames())
	})
}

func TestPublisherLearnsOfADistantExternalRelay(t *testing.T) {
	for _, config := range []SessionConfig{externalConfig, {}} {
		runInVirtualTime(t, func(t *testing.T) {
			results, edge := make(chan bool, 1), newRelay(t)
			buildRoute(newPublisher(t, func(_ context.Context, track *TrackWriter) error {
				results <- track.MayReachExternalRelay()
				return nil
			}), newRelay(t), newRelay(t), edge)
			_, session := edge.connectScriptedClient(config, transporttest.Options{})
			sendSubscribe(t, session, 0, v1.Options{})
			require.Equal(t, config.IsExternal, <-results)
		})
	}
}

func TestPublisherLearnsOfAnExternalRelayThatSubscribesLater(t *testing.T) {
	var violation error
	runInVirtualTime(t, func(t *testing.T) {
		tracks, relay := make(chan *TrackWriter, 1), newRelay(t)
		buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			tracks <- track
			<-ctx.Done()
			return nil
		}), relay)
		for _, config := range []SessionConfig{{}, externalConfig} {
			_, session := relay.connectScriptedClient(config, transporttest.Options{})
			sendSubscribe(t, session, 0, v1.Options{})
			advanceTime(time.Second)
		}
		if !(<-tracks).MayReachExternalRelay() {
			violation = errors.New("MayReachExternalRelay is false 1 s after an external relay has subscribed")
		}
	})
	testsupport.ExpectFailure(t, violation)
}

func TestLastFramesOfAForeignPublisherReachADistantViewer(t *testing.T) {
	testsupport.ExpectFailure(t, sendLastFramesAfterLease(t, func(relay *node) {
		advanceTime(700 * time.Millisecond) // The time that the end notice takes.
		relay.endForeignPublication()
	}))
}

func TestLastFramesOfAForeignPublisherOutlastALeaseWithoutAnEnded(t *testing.T) {
	testsupport.ExpectFailure(t, sendLastFramesAfterLease(t, func(relay *node) { relay.setRoute(Route{}) }))
}

// sendLastFramesAfterLease returns an error if frames that follow the viewer's lease and endRoute are lost silently.
func sendLastFramesAfterLease(t *testing.T, endRoute func(relay *node)) (violation error) {
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		v.viewer.setRoute(Route{})
		endRoute(v.relay)
		v.sendLastFrames()
		if frameCount := len(v.getFrames()); frameCount < 4 && !errors.Is(v.getResults()[0], ErrFramesMissing) {
			violation = fmt.Errorf("%d of 4 frames have arrived, and no loss was reported", frameCount)
		}
	})
	return violation
}
