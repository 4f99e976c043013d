//go:build linux

package faults_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// manualTrack is the track "data" of "live/a", whose frames the test writes.
type manualTrack struct {
	publisher  *client.Client
	writer     atomic.Pointer[client.TrackWriter] // That of the first call of the Producer.
	completion chan context.Context               // Completes a call of the Producer, and passes its context.
	frameCount int
}

func publishManualTrack(t *testing.T, address string, fallbackAddresses ...string) *manualTrack {
	m := &manualTrack{publisher: dialClient(t, address, fallbackAddresses...), completion: make(chan context.Context)}
	require.NoError(t, m.publisher.Publish(func(ctx context.Context, track client.TrackWriter) error {
		m.writer.CompareAndSwap(nil, &track)
		select {
		case m.completion <- ctx:
		case <-ctx.Done():
		}
		return ctx.Err()
	}, "live/a"))
	return m
}

// writeGroups waits for a subscriber, and writes groups of one frame.
func (m *manualTrack) writeGroups(t *testing.T, groupCount int) {
	t.Helper()
	require.Eventually(t, func() bool { return m.writer.Load() != nil }, setupTimeout, pollInterval)
	for range groupCount {
		track := *m.writer.Load()
		require.NoError(t, track.WriteFrame([]byte("frame")))
		track.FinishGroup()
		m.frameCount++
	}
}

// completeTrack returns the result of Shutdown.
func (m *manualTrack) completeTrack(t *testing.T) error {
	<-(<-m.completion).Done() // Before the Producer has returned, Shutdown would be a departure.
	return m.publisher.Shutdown(t.Context())
}

// countingViewer counts the frames of "live/a" that are not marked as repeated.
type countingViewer struct {
	frameCount atomic.Int64
	cancel     context.CancelFunc
	isDone     chan struct{}
	result     client.Result
	err        error
}

func startCountingViewer(t *testing.T, address string, fallbackAddresses ...string) *countingViewer {
	connection := dialClient(t, address, fallbackAddresses...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*setupTimeout)
	v := &countingViewer{cancel: cancel, isDone: make(chan struct{})}
	go func() {
		defer close(v.isDone)
		v.result, v.err = connection.SubscribeWithOptions(ctx, "live/a", "data", client.SubscribeOptions{}, func(frame client.Frame) {
			if !frame.IsRepeated {
				v.frameCount.Add(1)
			}
		})
	}()
	return v
}

func (v *countingViewer) waitForFrames(t *testing.T, expectedCount int) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.EqualValues(collect, expectedCount, v.frameCount.Load())
	}, setupTimeout, pollInterval)
}

func (v *countingViewer) receiveFirstFrame(t *testing.T, track *manualTrack) {
	t.Helper()
	track.writeGroups(t, 1)
	v.waitForFrames(t, 1)
}

func (v *countingViewer) requireCompletion(t *testing.T, expectedCount int) {
	t.Helper()
	<-v.isDone
	require.NoError(t, v.err)
	assert.Equal(t, client.ResultComplete, v.result)
	assert.EqualValues(t, expectedCount, v.frameCount.Load())
}

// startLinkedRelays returns two relays, and the path of their link.
func startLinkedRelays(t *testing.T, properties netem.Properties) (origin, edge *relayProcess, path *emulatedPath) {
	origin = startRelay(t, "origin")
	path = startPath(t, origin.peerAddress, properties)
	edge = startRelay(t, "edge", "--peer", path.address)
	edge.waitForLinks(t, 1)
	return origin, edge, path
}

func TestCompletionDuringACutReachesItsViewerDespiteASuccessor(t *testing.T) {
	t.Parallel()
	origin, edge, path := startLinkedRelays(t, netem.Properties{})
	track, viewer := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
	viewer.receiveFirstFrame(t, track)
	path.setProperties(netem.Properties{IsCut: true})
	track.writeGroups(t, 10)
	require.NoError(t, track.completeTrack(t))
	publishManualTrack(t, origin.clientAddress)
	time.Sleep(6 * time.Second)
	path.setProperties(netem.Properties{})
	viewer.requireCompletion(t, track.frameCount)
}

func TestCompletionAfterTheFirstFramesOfASuccessorIsReported(t *testing.T) {
	t.Parallel()
	origin, edge, path := startLinkedRelays(t, netem.Properties{})
	track, viewer := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
	viewer.receiveFirstFrame(t, track)
	path.setProperties(netem.Properties{IsCut: true})
	require.NoError(t, track.completeTrack(t))
	publishManualTrack(t, edge.clientAddress).writeGroups(t, 1)
	viewer.waitForFrames(t, 2)
	path.setProperties(netem.Properties{})
	<-viewer.isDone
	require.ErrorIs(t, viewer.err, client.ErrDeliveryUnknown)
	require.ErrorContains(t, viewer.err, "has begun its next publication")
}

func TestCompletionAndDepartureDuringALongCutEndSubscribe(t *testing.T) {
	t.Parallel()
	for name, isHealed := range map[string]bool{"within the retention": true, "for good": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin, edge, path := startLinkedRelays(t, netem.Properties{})
			track, viewer := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
			viewer.receiveFirstFrame(t, track)
			path.setProperties(netem.Properties{IsCut: true})
			track.writeGroups(t, 10)
			require.NoError(t, track.completeTrack(t))
			if !isHealed {
				<-viewer.isDone
				require.ErrorIs(t, viewer.err, client.ErrDeliveryUnknown)
				return
			}
			time.Sleep(12 * time.Second)
			path.setProperties(netem.Properties{})
			viewer.requireCompletion(t, track.frameCount)
		})
	}
}

func TestPublisherThatFailsOverDeliversTheFramesOfTheOutage(t *testing.T) {
	t.Parallel()
	for name, isViewerAtOrigin := range map[string]bool{"with its viewer": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin, fallback, _ := startLinkedRelays(t, netem.Properties{})
			viewerAddress := fallback.clientAddress
			if isViewerAtOrigin {
				viewerAddress = origin.clientAddress
			}
			track := publishManualTrack(t, origin.clientAddress, fallback.clientAddress)
			viewer := startCountingViewer(t, viewerAddress, fallback.clientAddress)
			viewer.receiveFirstFrame(t, track)
			origin.stopProcess(t, syscall.SIGKILL)
			track.writeGroups(t, 20)
			require.Eventually(t, func() bool {
				status, err := fallback.admin.GetStatus(t.Context())
				return err == nil && status.Counts.LocalPublications > 0
			}, setupTimeout, pollInterval)
			require.NoError(t, track.completeTrack(t))
			viewer.requireCompletion(t, track.frameCount)
		})
	}
}

func TestShutdownDuringAnOutageOfTheOriginDeliversTheLastFrames(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			origin, edge, _ := startLinkedRelays(t, netem.Properties{})
			track, viewer := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
			viewer.receiveFirstFrame(t, track)
			origin.suspendProcess(t)
			track.writeGroups(t, 10)
			result := make(chan error, 1)
			go func() { result <- track.completeTrack(t) }()
			time.Sleep(4 * time.Second)
			if signal == syscall.SIGKILL {
				origin.stopProcess(t, signal)
				origin.startProcess(t)
			} else {
				require.NoError(t, origin.Signal(syscall.SIGCONT))
			}
			require.NoError(t, <-result)
			viewer.requireCompletion(t, track.frameCount)
		})
	}
}

func TestSubscriptionThatFirstMeetsAFailedOriginReportsNoLoss(t *testing.T) {
	t.Parallel()
	origin, fallback, _ := startLinkedRelays(t, netem.Properties{Delay: 200 * time.Millisecond})
	track := publishManualTrack(t, origin.clientAddress, fallback.clientAddress)
	recordWatch(t, dialClient(t, fallback.clientAddress), "").waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
	origin.stopProcess(t, syscall.SIGKILL)
	viewer := startCountingViewer(t, fallback.clientAddress)
	viewer.receiveFirstFrame(t, track)
	require.NoError(t, track.completeTrack(t))
	viewer.requireCompletion(t, 1)
}

func TestNewSubscriptionThatCrossesTheEndGetsNoEarlierCompletion(t *testing.T) {
	t.Parallel()
	origin, edge, _ := startLinkedRelays(t, netem.Properties{Delay: 300 * time.Millisecond})
	first, earlier := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
	earlier.receiveFirstFrame(t, first)
	<-first.completion
	earlier.requireCompletion(t, 1)
	time.Sleep(time.Second) // A viewer cannot tell that an end has preceded its call by less than the delay of the answer.
	first.publisher.Close()
	later := startCountingViewer(t, edge.clientAddress)
	time.Sleep(time.Second)
	second := publishManualTrack(t, origin.clientAddress)
	second.writeGroups(t, 3)
	require.NoError(t, second.completeTrack(t))
	later.requireCompletion(t, second.frameCount)
}

// The viewer cannot tell that the completion has preceded its call by less than the delay of the answer.
func TestSubscriptionJustAfterACompletionGetsNoEarlierTrack(t *testing.T) {
	findEarlierTrack := func(callDelay time.Duration) (violation error) {
		runInVirtualTime(t, func(t *testing.T) {
			origin, edge, _ := startLinkedRelays(t, netem.Properties{Delay: 300 * time.Millisecond})
			later := dialClient(t, startPath(t, edge.clientAddress, netem.Properties{Delay: 80 * time.Millisecond}).address)
			track, earlier := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
			earlier.receiveFirstFrame(t, track)
			<-track.completion
			earlier.requireCompletion(t, 1)
			time.Sleep(callDelay)
			track.publisher.Close()
			ctx, cancel := context.WithTimeout(t.Context(), maxEndDelay)
			defer cancel()
			if err := later.Subscribe(ctx, "live/a", "data", func(client.Frame) {}); err == nil {
				violation = errors.New("Subscribe has returned nil for a track that was completed before the call")
			} else {
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
		})
		return violation
	}
	require.NoError(t, findEarlierTrack(time.Second))
	testsupport.ExpectFailure(t, findEarlierTrack(10*time.Millisecond))
}

// The takeover reaches the viewer first, and the track is idle from before it reaches the origin.
func TestLastFramesThatPassTheOriginJustBeforeATakeoverReachTheViewer(t *testing.T) {
	t.Parallel()
	origin, edge, _ := startLinkedRelays(t, netem.Properties{Delay: 300 * time.Millisecond})
	first, viewer := publishManualTrack(t, origin.clientAddress), startCountingViewer(t, edge.clientAddress)
	events := recordWatch(t, dialClient(t, edge.clientAddress), "")
	viewer.receiveFirstFrame(t, first)
	publishManualTrack(t, edge.clientAddress)
	events.waitForCounts(t, eventCounts{startCount: 2, endCount: 1}, setupTimeout)
	first.writeGroups(t, 3)
	time.Sleep(2 * time.Second)
	if err := first.publisher.Shutdown(t.Context()); err != nil { // On a slow host the viewer has asked for the head before the frames.
		require.ErrorIs(t, err, client.ErrFramesMissing)
	} else {
		viewer.waitForFrames(t, first.frameCount)
	}
}

func TestTakeoverAfterTheLastViewerHasLeftIsNoLoss(t *testing.T) {
	t.Parallel()
	for name, hasCrashed := range map[string]bool{"departure": false, "crash": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t, "a")
			path := startPath(t, relay.clientAddress, netem.Properties{})
			first, viewer := publishManualTrack(t, relay.clientAddress), startCountingViewer(t, path.address)
			events := recordWatch(t, dialClient(t, relay.clientAddress), "")
			viewer.receiveFirstFrame(t, first)
			events.waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
			path.setProperties(netem.Properties{IsCut: hasCrashed})
			viewer.cancel()
			<-viewer.isDone
			publishManualTrack(t, relay.clientAddress)
			events.waitForCounts(t, eventCounts{startCount: 2, endCount: 1}, setupTimeout)
			_ = (*first.writer.Load()).WriteFrame([]byte("frame")) // The track may have closed by now.
			require.NoError(t, first.publisher.Shutdown(t.Context()))
		})
	}
}

func TestLinesOfManyGroupsArriveInOrderDespitePacketLoss(t *testing.T) {
	t.Parallel()
	origin, edge, _ := startLinkedRelays(t, netem.Properties{Delay: 2 * time.Millisecond, Loss: 0.01})
	pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
	pipeline.writeLines(t, 50_000)
	pipeline.closeInput(t, 0)
	pipeline.waitForEveryLine(t)
	require.True(t, slices.IsSorted(slices.Collect(strings.Lines(pipeline.output.String()))))
}

func TestShutdownDuringAnOutageSucceedsIfTheNameHadNoSubscriber(t *testing.T) {
	t.Parallel()
	origin, edge, _ := startLinkedRelays(t, netem.Properties{Delay: 200 * time.Millisecond})
	track := publishManualTrack(t, origin.clientAddress)
	recordWatch(t, dialClient(t, edge.clientAddress), "").waitForCounts(t, eventCounts{startCount: 1}, setupTimeout)
	origin.stopProcess(t, syscall.SIGKILL)
	require.NoError(t, track.publisher.Shutdown(t.Context()))
}
