package forward

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/liveness"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// finiteSource produces numbered frames in its first call, and completes the track at once in later calls.
type finiteSource struct {
	frameCount, groupFrameCount, frameBytes int
	interval                                time.Duration
	callCount                               atomic.Int64
}

func (s *finiteSource) produceFrames(_ context.Context, track *TrackWriter) error {
	if s.callCount.Add(1) > 1 {
		return nil
	}
	for number := range s.frameCount {
		if time.Sleep(s.interval); number%s.groupFrameCount == 0 {
			track.FinishGroup()
		}
		payload := make([]byte, max(s.frameBytes, 8))
		binary.BigEndian.PutUint64(payload, uint64(number))
		if err := track.WriteFrame(payload); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) requireCompletion(t *testing.T, expectedFrameCount int) {
	t.Helper()
	actualFrameCount := len(r.getFrames())
	require.Len(t, r.getResults(), 1)
	require.NoError(t, r.getResults()[0], "after %d of %d frames", actualFrameCount, expectedFrameCount)
	require.Equal(t, expectedFrameCount, actualFrameCount)
}

// connectSlowly connects two nodes by a link that carries bytesPerSecond of groups.
func connectSlowly(upstream, downstream *node, bytesPerSecond int) {
	link := transporttest.NewLink(upstream.t, transporttest.Options{Delay: linkDelay})
	upstream.sessions[downstream] = upstream.serveSession(slowSession{link.Listener, bytesPerSecond, make(chan struct{}, 1)}, upstream.getSessionConfig(downstream))
	downstream.sessions[upstream] = downstream.serveSession(link.Dialer, downstream.getSessionConfig(upstream))
}

var linkNames = []string{"publisher's link", "peer link", "viewer's link"}

// buildSlowRoute returns a publisher, two relays and a viewer. slowLinkIndex is an index of linkNames.
func buildSlowRoute(t *testing.T, produce Producer, slowLinkIndex, bytesPerSecond int) []*node {
	nodes := []*node{newPublisher(t, produce), newRelay(t), newRelay(t), newNode(t, false)}
	for index, n := range nodes[1:] {
		if index == slowLinkIndex {
			connectSlowly(nodes[index], n, bytesPerSecond)
		} else {
			connectNodes(nodes[index], n)
		}
		n.routeThrough(nodes[index], firstPublication)
	}
	return nodes
}

func runForEachLink(t *testing.T, test func(t *testing.T, linkIndex int)) {
	for linkIndex, linkName := range linkNames {
		t.Run(linkName, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { test(t, linkIndex) })
		})
	}
}

func TestCompletionWaitsForTheBacklogOfASlowLink(t *testing.T) {
	runForEachLink(t, func(t *testing.T, linkIndex int) {
		source := &finiteSource{frameCount: 200, groupFrameCount: 1, frameBytes: 1000}
		nodes := buildSlowRoute(t, source.produceFrames, linkIndex, 10_000)
		recorder := nodes[3].startRecorder()
		advanceTime(time.Minute)
		recorder.requireCompletion(t, source.frameCount)
		for _, n := range nodes {
			n.requireIdle()
		}
	})
}

func TestCompletionWaitsForTheGroupsThatACutHasDelayed(t *testing.T) {
	runForEachLink(t, func(t *testing.T, linkIndex int) {
		source, viewer := &finiteSource{frameCount: 30, groupFrameCount: 1, frameBytes: 500, interval: 50 * time.Millisecond}, newNode(t, false)
		links := buildRoute(newPublisher(t, source.produceFrames), newRelay(t), newRelay(t), viewer)
		recorder := viewer.startRecorder()
		advanceTime(1300 * time.Millisecond)
		links[linkIndex].Cut()
		advanceTime(3 * time.Second)
		links[linkIndex].Heal()
		advanceTime(10 * time.Second)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestCompletionFailsAfterALossToTheCacheLimits(t *testing.T) {
	for name, source := range map[string]*finiteSource{
		"group count": {frameCount: maxTrackGroupCount + 200, groupFrameCount: 1},
		"byte count":  {frameCount: 40, groupFrameCount: 40, frameBytes: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				recorder := buildSlowRoute(t, source.produceFrames, 0, 1_000_000)[3].startRecorder()
				advanceTime(10 * time.Second)
				require.Len(t, recorder.getResults(), 1)
				require.ErrorContains(t, recorder.getResults()[0], "incomplete delivery")
			})
		})
	}
}

func TestCompletionThatTheEndOfTheBroadcastOvertakesIsDelivered(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &finiteSource{frameCount: 10, groupFrameCount: 10}
		nodes := buildSlowRoute(t, source.produceFrames, 0, 1_000_000)
		recorder := nodes[3].startRecorder()
		advanceTime(200 * time.Millisecond)
		endPublication(nodes...)
		advanceTime(2 * time.Second)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestLastFramesOfAPublisherThatHasLeftCrossASlowLink(t *testing.T) {
	runForEachLink(t, func(t *testing.T, linkIndex int) {
		source := &finiteSource{frameCount: 100, groupFrameCount: 50, frameBytes: 1000}
		nodes := buildSlowRoute(t, func(ctx context.Context, track *TrackWriter) error {
			defer func() { <-ctx.Done() }()
			return source.produceFrames(ctx, track)
		}, linkIndex, 10_000)
		recorder := nodes[3].startRecorder()
		advanceTime(200 * time.Millisecond)
		endPublication(nodes...)
		advanceTime(13 * time.Second)
		require.Equal(t, []error{ErrBroadcastEnded}, recorder.getResults())
		require.Len(t, recorder.getSortedNumbers(), source.frameCount)
		for _, n := range nodes {
			n.requireIdle()
		}
	})
}

func TestResumptionFindsTheCompletedTrackAfterALaterSubscriber(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d, source := newDiamond(t, 8), &finiteSource{frameCount: 20, groupFrameCount: 5, interval: 50 * time.Millisecond}
		buildRoute(newPublisher(t, source.produceFrames), d.origin)
		recorder := d.viewer.startRecorder()
		advanceTime(700 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		advanceTime(2 * time.Second)
		laterRecorder := startViewer(t, d.origin)
		advanceTime(2 * time.Second)
		d.edge.routeThrough(d.standby, firstPublication)
		advanceTime(5 * time.Second)
		recorder.requireCompletion(t, source.frameCount)
		laterRecorder.requireCompletion(t, 0)
	})
}

func TestResumptionAfterTheOriginHasReleasedTheCompletedTrackFails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d, source := newDiamond(t, 8), &finiteSource{frameCount: 20, groupFrameCount: 1, interval: 50 * time.Millisecond}
		buildRoute(newPublisher(t, source.produceFrames), d.origin)
		recorder := d.viewer.startRecorder()
		advanceTime(700 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		advanceTime(2 * cacheDuration)
		d.edge.routeThrough(d.standby, firstPublication)
		advanceTime(5 * time.Second)
		require.Len(t, recorder.getResults(), 1)
		require.ErrorContains(t, recorder.getResults()[0], "incomplete delivery")
	})
}

func TestRerouteBackfillsATrackThatIsOlderThanTheGapTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d := newDiamond(t, 8)
		recorder := d.viewer.startRecorder()
		advanceTime(1500 * time.Millisecond)
		d.transitDownstreamLink.Cut()
		advanceTime(2 * time.Second)
		startViewer(t, d.standby)
		advanceTime(2 * gapTimeout)
		d.edge.routeThrough(d.standby, firstPublication)
		requireEveryFrame(t, d.source, 0, recorder)
	})
}

func TestMoveToAnotherRelayDoesNotRepeatTheCurrentGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := &finiteSource{frameCount: 150, groupFrameCount: 150, frameBytes: 5000, interval: frameInterval}
		origin, fallback, viewer := newRelay(t), newRelay(t), newNode(t, false)
		buildRoute(newPublisher(t, source.produceFrames), origin, fallback)
		firstLink := buildRoute(origin, viewer)[0]
		connectSlowly(fallback, viewer, 100_000)
		recorder := viewer.startRecorder()
		advanceTime(8 * time.Second)
		firstLink.Close()
		viewer.routeThrough(fallback, firstPublication)
		advanceTime(time.Second)
		require.Greater(t, len(recorder.getFrames()), 85)
		advanceTime(10 * time.Second)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestPreviousPeerDeliversWhileTheNewOneRepeatsALongGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d, source := newDiamond(t, 8), &finiteSource{frameCount: 150, groupFrameCount: 150, frameBytes: 5000, interval: frameInterval}
		buildRoute(newPublisher(t, source.produceFrames), d.origin)
		connectSlowly(d.origin, d.edge, 150_000)
		d.origin.sessions[d.edge].config.IsPeer = false // It then ignores the request for a delivery report, as an earlier release does.
		recorder := d.viewer.startRecorder()
		advanceTime(8 * time.Second)
		d.edge.routeThrough(d.origin, firstPublication)
		advanceTime(2 * time.Second)
		require.Greater(t, len(recorder.getFrames()), 95)
		advanceTime(4 * time.Second)
		require.Zero(t, d.transit.CountPeerSubscriptions())
	})
}

func TestRerouteToAnotherPeerDoesNotRepeatTheCurrentGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		d, source := newDiamond(t, 8), &finiteSource{frameCount: 150, groupFrameCount: 150, frameBytes: 5000, interval: frameInterval}
		buildRoute(newPublisher(t, source.produceFrames), d.origin)
		connectSlowly(d.origin, d.edge, 100_000)
		recorder := d.viewer.startRecorder()
		advanceTime(8 * time.Second)
		d.transitDownstreamLink.Close()
		d.edge.routeThrough(d.origin, firstPublication)
		advanceTime(time.Second)
		require.Greater(t, len(recorder.getFrames()), 85)
		advanceTime(10 * time.Second)
		recorder.requireCompletion(t, source.frameCount)
	})
}

func TestAnswerOfAPublisherThatHasPublishedAgainIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		recorder := startViewer(t, relay)
		source.stream, source.request = acceptSubscribe(t, source.session)
		route := relay.ResolveRoute(broadcastName)
		route.PublicationID = secondPublication
		relay.setRoute(route)
		writeBytes(t, source.stream, v1.AppendSubscribeOK(nil, v1.Options{}))
		source.sendGroups(time.Second, 0)
		require.Empty(t, recorder.getFrames())
		recorder.Close()
	})
}

// subscribeSlowly subscribes with a handler that takes frameDuration.
func (n *node) subscribeSlowly(name string, frameDuration time.Duration) (frameCount *atomic.Int64, result chan error) {
	frameCount, result = &atomic.Int64{}, make(chan error, 1)
	subscription, err := n.Subscribe(broadcastName, name, Handler{
		OnFrame: func(Frame) {
			time.Sleep(frameDuration)
			frameCount.Add(1)
		},
		OnEnd: func(err error) { result <- err },
	})
	require.NoError(n.t, err)
	n.t.Cleanup(subscription.Close)
	return frameCount, result
}

func TestSlowHandlerSkipsOldGroupsWithoutAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, viewer := &finiteSource{frameCount: 300, groupFrameCount: 10, interval: frameInterval}, newNode(t, false)
		buildRoute(newPublisher(t, source.produceFrames), newRelay(t), viewer)
		frameCount, result := viewer.subscribeSlowly(trackName, 3*frameInterval)
		require.NoError(t, <-result)
		require.InDelta(t, 160, frameCount.Load(), 20, "a third of the frames, and the backlog at the end")
	})
}

func TestLinkWithThreeQuartersOfTheRateDeliversMostSingleFrameGroups(t *testing.T) {
	runForEachLink(t, func(t *testing.T, linkIndex int) {
		source := &finiteSource{frameCount: 200, groupFrameCount: 1, frameBytes: 50_000, interval: 250 * time.Millisecond}
		recorder := buildSlowRoute(t, source.produceFrames, linkIndex, 150_000)[3].startRecorder()
		advanceTime(35 * time.Second)
		earlierCount := len(recorder.getFrames())
		advanceTime(10 * time.Second)
		require.GreaterOrEqual(t, len(recorder.getFrames())-earlierCount, 27, "of 40 frames")
		recorder.Close()
	})
}

// The track completes at a random time during reroutes and cuts, while other viewers join at random relays.
func TestCompletionDuringRandomOutagesDeliversEveryFrame(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { runRandomCompletion(t, rand.New(rand.NewPCG(seed, 2))) })
		})
	}
}

func runRandomCompletion(t *testing.T, random *rand.Rand) {
	source := &finiteSource{frameCount: 20 + random.IntN(60), groupFrameCount: 1 + random.IntN(12), frameBytes: random.IntN(4000), interval: frameInterval}
	mesh := newRandomMesh(t, random, source.produceFrames)
	recorder := mesh.viewer.startRecorder()
	advanceTime(2 * time.Second)
	for range 12 {
		if mesh.injectFault(); random.IntN(6) == 0 {
			defer startViewer(t, mesh.relays[random.IntN(len(mesh.relays))]).Close()
		}
	}
	mesh.convergeRoutes()
	recorder.requireCompletion(t, source.frameCount)
}

func TestFINWithoutAReportWaitsForTheGroupsOfALongRoundTrip(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const roundTrip = 600 * time.Millisecond
		relay, link := newRelay(t), transporttest.NewLink(t, transporttest.Options{Delay: roundTrip / 2})
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: relay.serveSession(link.Listener, SessionConfig{})})
		recorder, source := startViewer(t, relay), &scriptedSource{t: t, session: link.Dialer}
		source.acceptRequest()
		require.NoError(t, source.stream.Close())
		source.sendGroups(roundTrip, 0, 1, 2, 3, 4)
		advanceTime(10 * time.Second)
		recorder.requireCompletion(t, 5)
	})
}

func TestFINWithoutAReportWaitsForGroupsBehindTheFramesOfAnotherTrack(t *testing.T) {
	receiveGroupBehindBacklog(t, 3*time.Second, largeFramePart, 1).requireCompletion(t, 2)
}

func TestFINWithoutAReportWaitsForGroupsBehindALongBacklog(t *testing.T) {
	receiveGroupBehindBacklog(t, 12*time.Second, largeFramePart, 1).requireCompletion(t, 2)
	receiveGroupBehindBacklog(t, stallTimeout+time.Second, largeFramePart, 1).requireError(t, ErrFramesMissing)
}

// The transport shows no queue, as when the script of a browser is too busy to open the group's stream.
func TestFINWithoutAReportWaitsForGroupsThatABusyPublisherWithholds(t *testing.T) {
	recorder := receiveGroupBehindBacklog(t, 3*time.Second, "\x05frame", 1)
	require.Len(t, recorder.getResults(), 1)
	var violation error
	if frameCount := len(recorder.getFrames()); frameCount < 2 && recorder.getResults()[0] == nil {
		violation = fmt.Errorf("the subscription succeeded with %d of 2 frames", frameCount)
	}
	testsupport.ExpectFailure(t, violation)
}

// measuredSession is a client's session whose packets pinger describes.
type measuredSession struct {
	transport.Session
	*liveness.Pinger
}

func (measuredSession) WaitForRetransmissions(context.Context) error { return nil }

func TestFINWithoutAReportWaitsWhileThePublisherSendsOnlyFullPackets(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const backlogDuration = 5 * time.Second
		relay, link, startTime := newRelay(t), transporttest.NewLink(t, transporttest.Options{Delay: linkDelay}), time.Now()
		pinger := &liveness.Pinger{SendProbe: func() {}, GetMeasurement: func() liveness.Measurement {
			packetCount, shortCount := time.Since(startTime).Milliseconds(), max(time.Since(startTime)-backlogDuration, 0).Milliseconds()
			return liveness.Measurement{InputCount: uint64(packetCount), Delivery: liveness.Delivery{DataPacketCount: uint64(packetCount), ShortDataPacketCount: uint64(shortCount)}}
		}}
		relay.setRoute(Route{State: RouteActive, PublicationID: firstPublication, Upstream: relay.serveSession(measuredSession{link.Listener, pinger}, SessionConfig{})})
		recorder, source := startViewer(t, relay), &scriptedSource{t: t, session: link.Dialer}
		source.acceptRequest()
		require.NoError(t, source.stream.Close())
		source.sendGroups(backlogDuration, 0, 1)
		recorder.requireCompletion(t, 2)
	})
}

// largeFramePart begins a frame of 16,383 bytes, or continues it.
const largeFramePart = "\x7f\xff"

// receiveGroupBehindBacklog records a track of which lateGroupCount groups follow its FIN by backlogDuration. Another track repeats otherData meanwhile.
func receiveGroupBehindBacklog(t *testing.T, backlogDuration time.Duration, otherData string, lateGroupCount int) (result *recorder) {
	runInVirtualTime(t, func(t *testing.T) {
		relay, viewer := newRelay(t), newNode(t, false)
		source := routeToScriptedSource(t, relay, SessionConfig{})
		buildRoute(relay, viewer)
		viewer.subscribeSlowly("other", 0)
		source.acceptRequest()
		otherGroup := sendGroup(t, source.session, v1.Group{SubscribeID: source.request.ID}, otherData)
		result = viewer.startRecorder()
		source.acceptRequest()
		source.sendGroups(frameInterval, 0)
		require.NoError(t, source.stream.Close())
		for range backlogDuration / frameInterval {
			writeBytes(t, otherGroup, []byte(otherData))
			advanceTime(frameInterval)
		}
		otherGroup.CancelWrite(transport.CodeCancelled)
		for index := range uint64(lateGroupCount) {
			source.sendGroups(frameInterval, 1+index)
		}
		advanceTime(2 * time.Second)
	})
	return result
}
