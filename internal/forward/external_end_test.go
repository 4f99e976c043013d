package forward

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalViewer is a viewer that has had the first frame of an open group through an external relay.
type externalViewer struct {
	*recorder
	relay, viewer *node
	source        *scriptedSource
	group         transport.SendStream
}

func startExternalViewer(t *testing.T) externalViewer {
	v := externalViewer{relay: newRelay(t), viewer: newNode(t, false)}
	v.source = routeToScriptedSource(t, v.relay, externalConfig)
	buildRoute(v.relay, v.viewer)
	v.recorder = v.viewer.startRecorder()
	v.source.acceptRequest()
	v.group = v.source.openGroup(0)
	advanceTime(time.Second)
	return v
}

// sendLastFrames completes the group with three further frames in 3 s.
func (v externalViewer) sendLastFrames() {
	for range 3 {
		advanceTime(time.Second)
		_, _ = v.group.Write([]byte("\x04last"))
	}
	_ = v.group.Close()
	advanceTime(2 * time.Second)
}

func TestLastFramesOfAnExternalRelayFollowTheEnd(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		endPublication(v.relay, v.viewer)
		v.sendLastFrames()
		require.Len(t, v.getFrames(), 4)
		require.Equal(t, []error{ErrBroadcastEnded}, v.getResults())
	})
}

func TestLastFramesOfAForeignPublisherOutlastItsLease(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		v.relay.endForeignPublication()
		v.viewer.setRoute(Route{})
		v.sendLastFrames()
		require.Len(t, v.getFrames(), 4)
		require.Equal(t, []error{ErrBroadcastEnded}, v.getResults())
	})
}

func TestForeignEndIsAnErrorOnlyIfItCutsABacklog(t *testing.T) {
	for lastBytes, expected := range map[string]error{"\x04last": ErrBroadcastEnded, "\x04la": ErrUnconfirmedEnd} {
		runInVirtualTime(t, func(t *testing.T) {
			v := startExternalViewer(t)
			writeBytes(t, v.group, []byte(lastBytes))
			advanceTime(2 * linkDelay)
			v.group.CancelWrite(54)
			v.source.stream.CancelWrite(54)
			advanceTime(2 * linkDelay)
			v.relay.endForeignPublication()
			v.viewer.setRoute(Route{})
			advanceTime(time.Second)
			require.Equal(t, []error{expected}, v.getResults())
		})
	}
}

func TestGroupThatIsOpenAtAForeignEndPrecedesAGap(t *testing.T) {
	for _, isOpen := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			const lastSequence = 3
			relay, edge, viewer := newRelay(t), newRelay(t), newNode(t, false)
			source := routeToScriptedSource(t, relay, externalConfig)
			buildRoute(relay, edge, viewer)
			recorder := viewer.startRecorder()
			source.acceptRequest()
			if group := source.openGroup(lastSequence); !isOpen {
				require.NoError(t, group.Close())
			}
			advanceTime(4 * time.Second)
			relay.endForeignPublication()
			edge.setRoute(Route{})
			viewer.setRoute(Route{})
			advanceTime(time.Second)
			require.Equal(t, []error{ErrBroadcastEnded}, recorder.getResults())
			for nextSequence, expected := range map[uint64]bool{0: false, lastSequence: false, lastSequence + 1: isOpen, lastSequence + 2: true} {
				start := Position{publicationID: secondPublication, startGroup: nextSequence + 1}
				require.Equal(t, expected, recorder.GetPosition().MayPrecedeGap(start), "next group %d, isOpen %t", nextSequence, isOpen)
			}
		})
	}
}

func TestLastGroupThatAnExternalRelayDiscardsIsReported(t *testing.T) {
	const groupTooLargeCode = 50
	for _, code := range []transport.ErrorCode{0, groupTooLargeCode, 54} {
		runInVirtualTime(t, func(t *testing.T) {
			v := startExternalViewer(t)
			endPublication(v.relay, v.viewer)
			v.group.CancelWrite(code)
			advanceTime(3 * time.Second)
			v.requireError(t, ErrFramesMissing)
			require.Equal(t, code == groupTooLargeCode, errors.Is(v.getResults()[0], errIncomplete))
		})
	}
}

func TestResetOfAnExternalRelayAfterItsLastGroupIsNoLoss(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		require.NoError(t, v.group.Close())
		endPublication(v.relay, v.viewer)
		v.source.stream.CancelWrite(54)
		advanceTime(3 * time.Second)
		require.Equal(t, []error{ErrBroadcastEnded}, v.getResults())
	})
}

// runForEachExternalSubscriber gives test the session of an external relay with a relay, and with a publisher.
func runForEachExternalSubscriber(t *testing.T, produce Producer, test func(t *testing.T, session transport.Session, nodes []*node)) {
	for name, config := range map[string]SessionConfig{"relay": externalConfig, "publisher": {IsRelay: true}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				nodes := []*node{newPublisher(t, produce)}
				if config.IsExternal {
					nodes = append(nodes, newRelay(t))
					buildRoute(nodes...)
				}
				_, session := nodes[len(nodes)-1].connectScriptedClient(config, transporttest.Options{})
				test(t, session, nodes)
			})
		})
	}
}

func TestSubscriptionOfAnExternalRelayOutlastsThePublisher(t *testing.T) {
	produce := func(ctx context.Context, track *TrackWriter) error {
		err := track.WriteFrame([]byte("frame"))
		<-ctx.Done()
		return err
	}
	runForEachExternalSubscriber(t, produce, func(t *testing.T, session transport.Session, nodes []*node) {
		stream := sendSubscribe(t, session, 0, v1.Options{})
		advanceTime(time.Second)
		endPublication(nodes...)
		endTime := time.Now()
		_, err := io.ReadAll(stream)
		require.Equal(t, transport.CodeNoRoute, getResetCode(err))
		require.WithinRange(t, time.Now(), endTime.Add(4*time.Second), endTime.Add(11*time.Second))
	})
}

func TestResubscriptionOfAnExternalRelayDoesNotRestartAFailedProducer(t *testing.T) {
	var productionCount atomic.Int64
	produce := func(_ context.Context, track *TrackWriter) error {
		productionCount.Add(1)
		return errors.Join(track.WriteFrame([]byte("frame")), errors.New("the encoder has failed"))
	}
	runForEachExternalSubscriber(t, produce, func(t *testing.T, session transport.Session, _ []*node) {
		productionCount.Store(0)
		for id, expected := range []transport.ErrorCode{transport.CodeCancelled, transport.CodeTrackFailed, transport.CodeTrackFailed} {
			_, err := io.ReadAll(sendSubscribe(t, session, uint64(id), v1.Options{}))
			requireResetCode(t, expected, err)
		}
		require.EqualValues(t, 1, productionCount.Load())

		advanceTime(3 * time.Second)
		_, _ = io.ReadAll(sendSubscribe(t, session, 3, v1.Options{}))
		require.EqualValues(t, 2, productionCount.Load())
	})
}

func TestFailureOfAProducerBehindAnExternalRelayIsNotRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		v.source.stream.CancelWrite(transport.CodeTrackFailed)
		advanceTime(2 * time.Second)
		require.Len(t, v.getResults(), 1)
		requireResetCode(t, transport.CodeCancelled, v.getResults()[0])
	})
}

func TestResetOfAnExternalRelayDuringItsBacklogIsReported(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		v := startExternalViewer(t)
		v.source.sendGroups(linkDelay, 2)
		endPublication(v.relay, v.viewer)
		advanceTime(endedTrackRetention)
		writeBytes(t, v.group, []byte("\x04last"))
		advanceTime(2 * linkDelay)
		v.group.CancelWrite(54)
		v.source.stream.CancelWrite(54)
		advanceTime(3 * time.Second)
		v.requireError(t, ErrFramesMissing)
	})
}

// restartedLink is an ExternalLink whose first subscription follows a restart.
type restartedLink struct{ isRefreshed atomic.Bool }

func (*restartedLink) ReserveStream(context.Context, func()) bool { return true }

func (*restartedLink) WatchRestart(string) context.Context { return nil }

func (*restartedLink) WaitForAnnouncements(context.Context) bool { return true }

func (*restartedLink) ConfirmPublication(context.Context, string, uint64) error { return nil }

func (l *restartedLink) RefreshTrack(context.Context, string, string) bool {
	if l.isRefreshed.Swap(true) {
		return false
	}
	time.Sleep(time.Second)
	return true
}

func TestOnlyTheFirstGroupAfterAForeignRestartIsSkipped(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := newRelay(t)
		source := routeToScriptedSource(t, relay, SessionConfig{IsRelay: true, IsExternal: true, ExternalLink: &restartedLink{}})
		startViewer(t, relay)
		source.acceptRequest()
		source.sendGroups(linkDelay, 7, 8, 9)
		source.acceptRequest()
		require.EqualValues(t, 8+1, source.request.Options.StartGroup)
	})
}

func TestPublisherAwaitsTheUnsubscriptionOnlyOfAnExternalRelay(t *testing.T) {
	for maxLatency, expectedCount := range map[uint64]int{5000: 1, earlierReleaseLatencyMilliseconds: 0} {
		runInVirtualTime(t, func(t *testing.T) {
			publisher := newPublisher(t, func(_ context.Context, track *TrackWriter) error { return track.WriteFrame([]byte("frame")) })
			local, remote := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
			_, err := io.ReadAll(sendSubscribe(t, remote, 0, v1.Options{MaxLatencyMilliseconds: maxLatency}))
			require.NoError(t, err)
			advanceTime(time.Second)
			require.Equal(t, expectedCount, local.CountSubscriptions())
		})
	}
}

// endForeignPublication tells the relay that the lease has expired after an external relay's Ended.
func (n *node) endForeignPublication() { n.setRoutes(Route{}, Route{ForeignEndTime: time.Now()}) }
