package forward

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// limitTaskRate replaces the workers of n by a processor that starts getTaskCount tasks every 10 ms.
func (n *node) limitTaskRate(getTaskCount func() int) {
	e := &n.executor
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isWorkerStarting = true
	go func() {
		for ; n.t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			e.mutex.Lock()
			for range getTaskCount() {
				if e.hasTasksLocked() {
					go e.takeTaskLocked().task.runTask()
				}
			}
			e.mutex.Unlock()
		}
		e.runWorker()
	}()
}

// startRecorders subscribes subscriptionCount times on one new session, and waits for a second.
func startRecorders(t *testing.T, relay *node, subscriptionCount int) (recorders []*recorder) {
	viewer := newNode(t, false)
	buildRoute(relay, viewer)
	for range subscriptionCount {
		recorders = append(recorders, viewer.startRecorder())
	}
	advanceTime(time.Second)
	return recorders
}

func countResets(t *testing.T, recorders []*recorder, expected transport.ErrorCode) (resetCount int) {
	t.Helper()
	for _, r := range recorders {
		for _, err := range r.getResults() {
			requireResetCode(t, expected, err)
			resetCount++
		}
	}
	return resetCount
}

// A frame costs 8 units, and the processor writes it to 150 subscribers in a frame interval.
func TestShortageOfCPUTimeShedsOnlyTheNewestSubscribers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := &counterSource{frameBytes: 15_000}
		buildRoute(newPublisher(t, source.produceFrames), relay)
		var addedTaskCount atomic.Int64
		relay.limitTaskRate(func() int { return 15 + int(addedTaskCount.Load()) })
		established := startRecorders(t, relay, 20)
		excess := startRecorders(t, relay, 400)
		advanceTime(5 * time.Second)
		addedTaskCount.Store(10_000) // The reset of the last subscriber that was shed may still wait for the processor.
		advanceTime(100 * time.Millisecond)
		shedCount := countResets(t, excess, transport.CodeOverloaded)
		assert.InDelta(t, 320, shedCount, 60)
		advanceTime(time.Second) // The relay counts a reset at once, and a viewer can report it teardownDelay later.
		shedCount = countResets(t, excess, transport.CodeOverloaded)
		assert.InDelta(t, 320, shedCount, 60)
		assert.EqualValues(t, shedCount, relay.GetStatistics().Refusals["cpu_shed"])
		requireEveryFrame(t, source, 0, established...)
	})
}

// The processor makes 150 writes per frame interval, for 200 subscribers.
func TestSlightShortageOfCPUTimeCombinesFramesAndShedsNoSubscriber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, source := newRelay(t), &counterSource{}
		buildRoute(newPublisher(t, source.produceFrames), relay)
		recorders := startRecorders(t, relay, 200)
		relay.limitTaskRate(func() int { return 15 })
		advanceTime(10 * time.Second)
		for _, r := range recorders {
			require.GreaterOrEqual(t, len(r.getFrames()), int(source.frameCount.Load())-5)
		}
		requireEveryFrame(t, source, 0, recorders...)
	})
}

func TestPauseShedsNoSubscriber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, source := newRelay(t), &counterSource{}
		buildRoute(newPublisher(t, source.produceFrames), relay)
		var taskCount atomic.Int64
		taskCount.Store(100)
		relay.limitTaskRate(func() int { return int(taskCount.Load()) })
		recorders := startRecorders(t, relay, 100)
		taskCount.Store(0)
		advanceTime(2 * maxQueueDuration)
		taskCount.Store(100)
		requireEveryFrame(t, source, 0, recorders...)
	})
}

// After a reroute many groups arrive together. The sum of their waits exceeds maxQueueDuration long before the subscription's wait does.
func TestGroupsThatWaitTogetherShedNoSubscriber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const groupCount, frameCount = 60, 3
		relay := newRelay(t)
		buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
			time.Sleep(2 * time.Second)
			for index := range groupCount {
				for range frameCount {
					assert.NoError(t, track.WriteFrame(make([]byte, 15_000)))
				}
				track.FinishGroup()
				if index >= groupCount/2 {
					time.Sleep(20 * time.Millisecond)
				}
			}
			<-ctx.Done()
			return nil
		}), relay)
		relay.limitTaskRate(func() int { return 300 })
		recorders := startRecorders(t, relay, 15)
		advanceTime(10 * time.Second)
		const writeCost = groupCount * frameCount * 15_000 / bytesPerCost
		assert.Less(t, int(relay.executor.clientCost.Load())/len(recorders), 10*writeCost, "writers that are held back must not all poll")
		for _, r := range recorders {
			require.Empty(t, r.getResults())
			require.Equal(t, groupCount*frameCount, len(r.getFrames()))
		}
	})
}

func TestDuplicateSubscriptionsBeyondTheLimitAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		publisher := newPublisher(t, produceOneFrame(1))
		recorders := startRecorders(t, publisher, MaxDuplicateSubscriptions+10)
		require.Equal(t, 10, countResets(t, recorders, transport.CodeLimitExceeded))
		require.Len(t, startRecorders(t, publisher, 1)[0].getFrames(), 1)
	})
}

func produceOneFrame(frameBytes int) Producer {
	return func(ctx context.Context, track *TrackWriter) error {
		err := track.WriteFrame(make([]byte, frameBytes))
		<-ctx.Done()
		return err
	}
}

// Each added track gets one large frame and then no write, and its subscriber reads it or not.
func TestIdleTracksStayWithinTheMemoryLimitAndSpareALiveTrack(t *testing.T) {
	for _, isRead := range []bool{true, false} {
		runInVirtualTime(t, func(t *testing.T) {
			const maxMemoryBytes, trackCount = 4 << 20, 120
			relay, source := newRelay(t), &counterSource{frameBytes: 5000}
			relay.MaxMemoryBytes = maxMemoryBytes
			buildRoute(newPublisher(t, func(ctx context.Context, track *TrackWriter) error {
				if track.GetTrackName() == trackName {
					return source.produceFrames(ctx, track)
				}
				return produceOneFrame(100_000)(ctx, track)
			}), relay)
			live := startRecorders(t, relay, 1)
			_, client := relay.connectScriptedClient(SessionConfig{}, transporttest.Options{})
			if isRead {
				go discardGroups(client)
			}
			refusedCount := 0
			for index := range uint64(trackCount) {
				stream, err := client.OpenStream(t.Context())
				require.NoError(t, err)
				writeBytes(t, stream, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{ID: index, Broadcast: broadcastName, Track: fmt.Sprint(index)}))
				require.NoError(t, stream.SetReadDeadline(time.Now().Add(200*time.Millisecond))) // Unread groups hold back SUBSCRIBE_OK.
				if _, err := v1.ReadSubscribeResponse(stream); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
					requireResetCode(t, transport.CodeOverloaded, err)
					refusedCount++
				}
				advanceTime(200 * time.Millisecond)
				require.LessOrEqual(t, relay.GetStatistics().MemoryBytes, int64(maxMemoryBytes+trackOverheadBytes+subscriptionOverheadBytes))
			}
			require.InDelta(t, trackCount-maxMemoryBytes*3/4/(trackOverheadBytes+subscriptionOverheadBytes), refusedCount, 2)
			require.EqualValues(t, refusedCount, relay.GetStatistics().Refusals["memory"])
			requireEveryFrame(t, source, 0, live...)
			live[0].Close()
			client.Close(transport.CodeCancelled, "")
			advanceTime(time.Minute)
			relay.requireIdle()
		})
	}
}

func TestSubscriptionBeyondTheUpstreamsStreamLimitIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, viewer := newRelay(t), newNode(t, false)
		link := transporttest.NewLink(t, transporttest.Options{})
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: NewSession(sessionWithoutCredit{link.Dialer}, SessionConfig{IsRelay: true})})
		buildRoute(relay, viewer)
		recorder := viewer.startRecorder()
		advanceTime(streamCreditTimeout + 3*linkDelay)
		require.Len(t, recorder.getResults(), 1)
		requireResetCode(t, transport.CodeLimitExceeded, recorder.getResults()[0])
		require.EqualValues(t, 1, relay.GetStatistics().Refusals["upstream_limit"])
	})
}

type sessionWithoutCredit struct{ transport.Session }

func (sessionWithoutCredit) OpenStream(ctx context.Context) (transport.Stream, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestEstablishedTrackOutlastsTheRefusalsOfAFullPeer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(time.Second)
		d.standby.overheadBytes.Add(d.standby.getOverheadLimit())
		d.transitDownstreamLink.Cut()
		d.edge.routeThrough(d.standby, firstPublication)
		advanceTime(2 * time.Second)
		require.Positive(t, d.standby.GetStatistics().Refusals["memory"])
		d.standby.overheadBytes.Add(-d.standby.getOverheadLimit())
		requireEveryFrame(t, d.source, 0, recorder)
	})
}
