package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestSubscribersShareOneUpstreamUntilTheLastLeaves(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{}
		publisher, origin, edge, viewer := newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), newNode(t, false)
		buildRoute(publisher, origin, edge, viewer)
		first := viewer.startRecorder()
		advanceTime(2500 * time.Millisecond)
		second := viewer.startRecorder()
		requireEveryFrame(t, source, 0, first)
		assert.Equal(t, 2, edge.sessions[viewer].CountSubscriptions())
		assert.Equal(t, 1, origin.CountPeerSubscriptions())
		assert.Zero(t, edge.CountPeerSubscriptions())

		first.Close()
		advanceTime(2 * time.Second)
		requireEveryFrame(t, source, 20, second)
		assert.Equal(t, []error{context.Canceled}, first.getResults())
		second.Close()
		advanceTime(2 * time.Second)
		for _, n := range []*node{publisher, origin, edge, viewer} {
			n.requireIdle()
		}

		third := viewer.startRecorder()
		advanceTime(time.Second)
		frames := second.getFrames()
		assert.Greater(t, third.getFrames()[0].Group, frames[len(frames)-1].Group, "a track that is produced again reuses no group number")
	})
}

func TestEndOfTrackFollowsItsLastFrames(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		expected := [][]byte{{}, bytes.Repeat([]byte("0123456789"), 100_000), []byte("last")}
		viewer := newNode(t, false)
		buildRoute(newPublisher(t, func(_ context.Context, track *TrackWriter) error {
			assert.ErrorContains(t, track.WriteFrame(make([]byte, MaxFrameBytes+1)), "the limit is")
			for _, payload := range expected {
				assert.NoError(t, track.WriteFrame(payload))
			}
			return nil
		}), newRelay(t), newRelay(t), viewer)
		recorder := viewer.startRecorder()
		advanceTime(5 * time.Second)
		assert.Equal(t, []error{nil}, recorder.getResults())
		require.Len(t, recorder.getFrames(), len(expected))
		for index, frame := range recorder.getFrames() {
			assert.Equal(t, index, frame.Index)
			assert.True(t, bytes.Equal(expected[index], frame.Payload))
		}
	})
}

func TestPublisherRefusalIsPassedOn(t *testing.T) {
	for expected, err := range map[transport.ErrorCode]error{
		transport.CodeNotFound:  ErrTrackNotFound,
		transport.CodeCancelled: errors.New("camera failed"),
	} {
		runInVirtualTime(t, func(t *testing.T) {
			viewer := newNode(t, false)
			buildRoute(newPublisher(t, func(context.Context, *TrackWriter) error { return err }), newRelay(t), newRelay(t), viewer)
			recorder := viewer.startRecorder()
			advanceTime(7 * linkDelay)
			require.Len(t, recorder.getResults(), 1)
			requireResetCode(t, expected, recorder.getResults()[0])
		})
	}
}

func TestEndOfBroadcastDefersTeardown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, relay := &counterSource{}, newRelay(t)
		buildRoute(newPublisher(t, source.produceFrames), relay)
		_, client := relay.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		stream := sendSubscribe(t, client, 0, v1.Options{})
		_, err := v1.ReadSubscribeResponse(stream)
		require.NoError(t, err)

		relay.setRoute(Route{})
		endTime := time.Now()
		_, err = v1.ReadSubscribeResponse(sendSubscribe(t, client, 1, v1.Options{}))
		requireResetCode(t, transport.CodeNoRoute, err)
		assert.Less(t, time.Since(endTime), teardownDelay)
		_, err = v1.ReadSubscribeResponse(stream)
		requireResetCode(t, transport.CodeNoRoute, err)
		assert.InDelta(t, teardownDelay+linkDelay, time.Since(endTime), float64(linkDelay))
		advanceTime(time.Second)
		relay.requireIdle()
	})
}

func TestFramesThatTrailTheEndOfTheBroadcastReachAWaitingSubscriber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, viewer := newRelay(t), newNode(t, false)
		buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			assert.NoError(t, track.WriteFrame([]byte("only")))
			relay.setRoute(Route{}) // The end overtakes SUBSCRIBE_OK.
			<-ctx.Done()
			return nil
		}), relay, viewer)
		recorder := viewer.startRecorder()
		advanceTime(2 * time.Second)
		assert.Len(t, recorder.getFrames(), 1)
		recorder.Close()
	})
}

func TestGraceHoldsNewSubscriptions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{}
		publisher, relay, viewer := newPublisher(t, source.produceFrames), newRelay(t), newNode(t, false)
		buildRoute(publisher, relay, viewer)
		relay.enterGrace()
		recorder := viewer.startRecorder()
		advanceTime(time.Second)
		assert.Zero(t, source.startCount.Load())
		relay.routeThrough(publisher, firstPublication)
		advanceTime(time.Second)
		requireEveryFrame(t, source, 0, recorder)
	})
}

func TestSubscriptionThatIsAcceptedDuringGraceStartsAtTheFirstGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &counterSource{}
		publisher, origin, edge, viewer := newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), newNode(t, false)
		buildRoute(publisher, origin, edge, viewer)
		recorder := viewer.startRecorder()
		advanceTime(linkDelay * 5 / 2) // SUBSCRIBE has left the origin.
		origin.enterGrace()
		edge.enterGrace()
		advanceTime(3 * groupFrameCount * frameInterval)
		origin.routeThrough(publisher, firstPublication)
		edge.routeThrough(origin, firstPublication)
		advanceTime(time.Second)
		requireEveryFrame(t, source, 0, recorder)
	})
}

func TestSubscriberThatNeverReadsDelaysNobody(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const frameBytes = 20_000
		source, relay, viewer := &counterSource{frameBytes: frameBytes}, newRelay(t), newNode(t, false)
		buildRoute(newPublisher(t, source.produceFrames), relay, viewer)
		_, client := relay.connectScriptedClient(SessionConfig{}, transporttest.Options{MaxGroupStreams: 6})
		sendSubscribe(t, client, 0, v1.Options{})
		recorder := viewer.startRecorder()
		advanceTime(20 * time.Second)
		const allocatedFrameBytes = frameBytes + maxChunkBytes/groupFrameCount
		assert.Less(t, relay.cachedBytes.Load(), int64(allocatedFrameBytes*(cacheDuration+2500*time.Millisecond)/frameInterval))
		requireEveryFrame(t, source, 0, recorder)

		// Once it reads, it skips from its first groups to recent ones.
		var sequences []uint64
		for len(sequences) == 0 || sequences[len(sequences)-1] < 19 {
			stream, header, err := acceptGroup(t, client)
			if err == nil {
				sequences = append(sequences, header.Sequence)
				_, _ = io.Copy(io.Discard, stream)
			}
		}
		assert.NotContains(t, sequences, uint64(10))
	})
}

func TestEndlessGroupStaysWithinTheByteLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const frameCount, frameBytes = 80, 1 << 20
		var publisher *node
		publisher = newPublisher(t, func(_ context.Context, track *TrackWriter) error {
			for range frameCount {
				assert.NoError(t, track.WriteFrame(make([]byte, frameBytes)))
				assert.LessOrEqual(t, publisher.cachedBytes.Load(), int64(maxTrackBytes+frameBytes+4))
			}
			return nil
		})
		recorder := publisher.startRecorder()
		advanceTime(time.Second)
		assert.Len(t, recorder.getFrames(), frameCount)
		publisher.requireIdle()
	})
}

func TestFullCacheTrimsOnlyTheTracksAboveTheirShare(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const maxCacheBytes, frameBytes, smallFrameCount = 8 << 20, 64 << 10, 30
		publisher := newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			frameCount := 500
			if track.GetTrackName() == trackName {
				frameCount = smallFrameCount
			}
			for range frameCount {
				assert.NoError(t, track.WriteFrame(make([]byte, frameBytes)))
			}
			<-ctx.Done()
			return nil
		})
		publisher.MaxCacheBytes = maxCacheBytes
		for _, name := range []string{"large-1", "large-2"} {
			subscription, err := publisher.Subscribe(broadcastName, name, Handler{OnFrame: func(Frame) {}})
			require.NoError(t, err)
			defer subscription.Close()
			advanceTime(time.Second)
		}
		early, late := newNode(t, false), newNode(t, false)
		for _, viewer := range []*node{early, late} {
			buildRoute(publisher, viewer)
			recorder := viewer.startRecorder()
			advanceTime(3 * time.Second)
			assert.Len(t, recorder.getFrames(), smallFrameCount)
		}
		assert.Less(t, publisher.cachedBytes.Load(), int64(2*maxCacheBytes))
	})
}

func TestSubscriptionLimitRefusesOnlyTheExcess(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher := newPublisher(t, (&counterSource{}).produceFrames)
		_, client := publisher.connectScriptedClient(SessionConfig{MaxSubscriptions: 1}, transporttest.Options{})
		first := sendSubscribe(t, client, 0, v1.Options{})
		_, err := v1.ReadSubscribeResponse(first)
		require.NoError(t, err)
		_, err = v1.ReadSubscribeResponse(sendSubscribe(t, client, 1, v1.Options{}))
		requireResetCode(t, transport.CodeLimitExceeded, err)
		require.NoError(t, first.Close())
		advanceTime(2 * linkDelay)
		_, err = v1.ReadSubscribeResponse(sendSubscribe(t, client, 2, v1.Options{}))
		require.NoError(t, err)
	})
}

func TestGroupRangeOfOneSubscriberDoesNotAffectOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, edge, viewer := &counterSource{}, newRelay(t), newNode(t, false)
		buildRoute(newPublisher(t, source.produceFrames), newRelay(t), edge, viewer)
		_, client := edge.connectScriptedClient(SessionConfig{}, transporttest.Options{})
		stream := sendSubscribe(t, client, 0, v1.Options{StartGroup: 3 + 1, EndGroup: 4 + 1})
		advanceTime(200 * time.Millisecond)
		recorder := viewer.startRecorder()
		advanceTime(6500 * time.Millisecond)
		requireResponsesAndFIN(t, stream, newOK(3+1, 4+1))
		for _, expected := range []uint64{3, 4} {
			_, header, err := acceptGroup(t, client)
			require.NoError(t, err)
			assert.Equal(t, expected, header.Sequence)
		}
		requireEveryFrame(t, source, 0, recorder)
	})
}

func TestScriptedPublisher(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, viewer := newRelay(t), newNode(t, false)
		buildRoute(relay, viewer)
		session, publisher := relay.connectScriptedClient(SessionConfig{Root: "live", FirstSubscribeID: 5}, transporttest.Options{})
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: session})
		recorder := viewer.startRecorder()
		stream, request := acceptSubscribe(t, publisher)
		require.Equal(t, "a", request.Broadcast)
		require.EqualValues(t, 5, request.ID)
		sendFrames := func(sequence uint64, encodedFrames string) transport.SendStream {
			defer advanceTime(5 * linkDelay)
			return sendGroup(t, publisher, v1.Group{SubscribeID: request.ID, Sequence: sequence}, encodedFrames)
		}
		require.NoError(t, sendFrames(0, "\x09before OK").Close())
		writeBytes(t, stream, v1.AppendSubscribeOK(nil, request.Options))
		require.NoError(t, sendFrames(0, "\x09before OK").Close())
		require.NoError(t, sendFrames(1, "\x40\x0blong prefix\x09trunc").Close())
		sendFrames(2, "\x0cbefore reset").CancelWrite(transport.CodeCancelled)
		sendFrames(3, string(v1.AppendVarint(nil, MaxFrameBytes+1)))
		sendGroup(t, publisher, v1.Group{SubscribeID: 99, Sequence: 4}, "\x0aunknown ID")
		require.NoError(t, stream.Close())
		require.NoError(t, sendFrames(5, "\x09after FIN").Close())
		advanceTime(2 * time.Second)

		var actual []string
		for _, frame := range recorder.getFrames() {
			actual = append(actual, string(frame.Payload))
		}
		assert.Equal(t, []string{"before OK", "long prefix", "before reset", "after FIN"}, actual)
		assert.Equal(t, []error{nil}, recorder.getResults())
		advanceTime(cacheDuration)
		relay.requireIdle()
	})
}

func TestReusedGroupNumberEndsTheSubscription(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		viewer := newNode(t, false)
		session, relay := viewer.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
		viewer.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: session})
		recorder := viewer.startRecorder()
		for _, encodedFrames := range []string{"\x05first", "\x05other\x05frame"} {
			stream, request := acceptSubscribe(t, relay)
			writeBytes(t, stream, v1.AppendSubscribeOK(nil, v1.Options{}))
			sendGroup(t, relay, v1.Group{SubscribeID: request.ID}, encodedFrames)
			advanceTime(5 * linkDelay)
			stream.CancelWrite(transport.CodeNoRoute)
		}
		assert.Len(t, recorder.getFrames(), 1)
		assert.Equal(t, []error{errRenumbered}, recorder.getResults())
	})
}
