//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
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

// linePipeline is `publish` and `subscribe` of one name.
type linePipeline struct {
	publisher, viewer testsupport.Process
	input             io.WriteCloser
	output            testsupport.OutputBuffer
	inputCount        int
}

// startLinePipeline returns when a first line has passed.
func startLinePipeline(t *testing.T, viewerAddress string, publisherAddresses ...string) *linePipeline {
	t.Helper()
	pipeline, publish := &linePipeline{}, exec.Command(binaryPath, "publish", "live/log", "--dev")
	for _, address := range publisherAddresses {
		publish.Args = append(publish.Args, "--relay", address)
	}
	var err error
	pipeline.input, err = publish.StdinPipe()
	require.NoError(t, err)
	pipeline.publisher = testsupport.StartProcess(t, publish, nil)
	subscribe := exec.Command(binaryPath, "subscribe", "live/log", "--dev", "--relay", viewerAddress)
	subscribe.Stdout = &pipeline.output
	pipeline.viewer = testsupport.StartProcess(t, subscribe, nil)
	pipeline.writeLines(t, 1)
	pipeline.waitForEveryLine(t)
	return pipeline
}

func (p *linePipeline) writeLines(t *testing.T, lineCount int) {
	t.Helper()
	var lines []byte
	for range lineCount {
		p.inputCount++
		lines = fmt.Appendf(lines, "%099d\n", p.inputCount)
	}
	_, err := p.input.Write(lines)
	require.NoError(t, err)
}

func (p *linePipeline) closeInput(t *testing.T, expectedExitCode int) {
	t.Helper()
	require.NoError(t, p.input.Close())
	state, err := p.publisher.Wait()
	require.NoError(t, err)
	require.Equal(t, expectedExitCode, state.ExitCode())
}

// waitForEveryLine requires each line once.
func (p *linePipeline) waitForEveryLine(t *testing.T) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		distinctCount := len(slices.Compact(slices.Sorted(strings.Lines(p.output.String()))))
		assert.Equal(collect, p.inputCount, distinctCount)
	}, setupTimeout, 10*pollInterval)
	require.Equal(t, p.inputCount, strings.Count(p.output.String(), "\n"))
}

func TestPublishDeliversItsWholeInputOverASlowLink(t *testing.T) {
	t.Parallel()
	for slowIndex, name := range []string{"publisher's link", "peer link", "viewer's link"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var properties [3]netem.Properties
			properties[slowIndex] = netem.Properties{Delay: 20 * time.Millisecond, MbitPerSecond: 4}
			origin := startRelay(t, "origin")
			edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, properties[1]).address)
			pipeline := startLinePipeline(t, startPath(t, edge.clientAddress, properties[2]).address, startPath(t, origin.clientAddress, properties[0]).address)
			pipeline.writeLines(t, 10_000)
			pipeline.closeInput(t, 0)
			pipeline.waitForEveryLine(t)
		})
	}
}

func TestPublishFailsIfItsRelayNeverGetsTheLastLines(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	path := startPath(t, relay.clientAddress, netem.Properties{})
	pipeline := startLinePipeline(t, relay.clientAddress, path.address)
	path.setProperties(netem.Properties{IsCut: true})
	pipeline.writeLines(t, 2)
	pipeline.closeInput(t, 1)
	pipeline.publisher.WaitForLog(t, "incomplete delivery")
}

func TestPublishFailsOnlyIfLinesFollowATakeover(t *testing.T) {
	t.Parallel()
	for lineCount, expectedExitCode := range map[int]int{0: 0, 3: 1} {
		t.Run(fmt.Sprint(lineCount, " lines"), func(t *testing.T) {
			t.Parallel()
			origin := startRelay(t, "origin")
			edge := startRelay(t, "edge", "--peer", origin.peerAddress)
			pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
			successor := dialClient(t, origin.clientAddress)
			require.NoError(t, successor.Publish(newPeriodicProducer([]byte("successor")), "live/log"))
			require.Eventually(t, func() bool { return strings.Contains(pipeline.output.String(), "successor") }, setupTimeout, pollInterval)
			pipeline.writeLines(t, lineCount)
			pipeline.closeInput(t, expectedExitCode)
		})
	}
}

// startMovingPipeline returns when the publisher has moved from a draining relay, and its subscriber has not.
func startMovingPipeline(t *testing.T, viewerDelay time.Duration) *linePipeline {
	t.Helper()
	edge := startRelay(t, "edge")
	first := startRelay(t, "first", "--peer", edge.peerAddress, "--drain-timeout", "10s")
	fallback := startRelay(t, "fallback", "--peer", edge.peerAddress)
	edge.waitForLinks(t, 2)
	pipeline := startLinePipeline(t, startMultiFlowPath(t, edge.clientAddress, netem.Properties{Delay: viewerDelay}).address,
		startMultiFlowPath(t, first.clientAddress, netem.Properties{Delay: 100 * time.Millisecond}).address,
		startMultiFlowPath(t, fallback.clientAddress, netem.Properties{Delay: 100 * time.Millisecond}).address)
	require.NoError(t, first.Signal(syscall.SIGTERM))
	pipeline.publisher.WaitForLog(t, "moved to another relay")
	return pipeline
}

func TestPublishDeliversAnInputThatEndsDuringAMove(t *testing.T) {
	t.Parallel()
	pipeline := startMovingPipeline(t, 0)
	pipeline.writeLines(t, 1000)
	pipeline.closeInput(t, 0)
	pipeline.waitForEveryLine(t)
}

// The draining relay sends a takeover notice, and the next relay never subscribes.
func TestShutdownSucceedsIfTheViewerLeavesDuringAMove(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fallback := startRelay(t, "fallback")
		first := startRelay(t, "first", "--peer", fallback.peerAddress, "--drain-timeout", "10s")
		fallback.waitForLinks(t, 1)
		publisher := dialClient(t, first.clientAddress, fallback.clientAddress)
		productionContext, endProduction := context.WithTimeout(t.Context(), setupTimeout)
		defer endProduction()
		require.NoError(t, publisher.Publish(func(ctx context.Context, track client.TrackWriter) error {
			defer endProduction()
			return newPeriodicProducer([]byte("frame"))(ctx, track)
		}, "live/a"))
		viewer := dialClient(t, startMultiFlowPath(t, fallback.clientAddress, netem.Properties{Delay: 200 * time.Millisecond}).address)
		ctx, cancel := context.WithCancel(productionContext)
		defer cancel()
		require.ErrorIs(t, viewer.Subscribe(ctx, "live/a", "data", func(client.Frame) { cancel() }), context.Canceled)
		require.NoError(t, first.Signal(syscall.SIGTERM))
		<-productionContext.Done()
		require.NoError(t, publisher.Shutdown(t.Context()))
	})
}

// The viewer's round trip exceeds the duration of a group, so one would end between its two subscriptions.
func TestPublishSkipsNoLineDuringAMove(t *testing.T) {
	t.Parallel()
	pipeline := startMovingPipeline(t, 550*time.Millisecond)
	for range 150 {
		pipeline.writeLines(t, 1)
		time.Sleep(20 * time.Millisecond)
	}
	pipeline.closeInput(t, 0)
	pipeline.waitForEveryLine(t)
}

func TestPublishSucceedsAcrossADrainAndRestartOfItsOnlyRelay(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	pipeline := startLinePipeline(t, relay.clientAddress, relay.clientAddress)
	require.NoError(t, relay.Signal(syscall.SIGTERM))
	for range 100 {
		pipeline.writeLines(t, 1)
		time.Sleep(20 * time.Millisecond)
	}
	_, err := relay.Wait()
	require.NoError(t, err)
	relay.startProcess(t)
	pipeline.writeLines(t, 1)
	pipeline.closeInput(t, 0)
	pipeline.waitForEveryLine(t)
}

func TestPublishSucceedsAcrossADrainWithATimeoutOfZero(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a", "--drain-timeout", "0s")
	pipeline := startLinePipeline(t, relay.clientAddress, relay.clientAddress)
	time.Sleep(1100 * time.Millisecond) // The next line ends the first group, which is not sent again.
	pipeline.writeLines(t, 1)
	pipeline.waitForEveryLine(t)
	relay.stopProcess(t, syscall.SIGTERM)
	relay.startProcess(t)
	pipeline.writeLines(t, 1)
	pipeline.waitForEveryLine(t)
	require.NoError(t, pipeline.input.Close())
	state, err := pipeline.publisher.Wait()
	require.NoError(t, err)
	var violation error
	if !state.Success() {
		violation = fmt.Errorf("publish exited with %d although every line has arrived", state.ExitCode())
	}
	require.NoError(t, violation)
}

func TestCommandsFailForANameOutsideTheGrant(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand := func(t *testing.T, expectedExitCode int, arguments ...string) string {
		ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
		defer cancel()
		command := exec.CommandContext(ctx, binaryPath, arguments...)
		command.Dir = directory
		return testsupport.RunCommand(t, command, expectedExitCode)
	}
	runCommand(t, 0, "token", "key")
	token := runCommand(t, 0, "token", "issue", "--get", "granted", "--put", "granted")
	relay := startRelay(t, "a", "--token-key", filepath.Join(directory, "token.pub.jwk"))
	connection := []string{"--dev", "--relay", "https://" + relay.clientAddress, "--token", token}
	for _, command := range []string{"publish", "subscribe", "watch"} {
		t.Run(command, func(t *testing.T) {
			assert.Contains(t, runCommand(t, 1, append([]string{command, "live/a"}, connection...)...), "unauthorized")
		})
	}
	runCommand(t, 0, append([]string{"publish", "granted/a"}, connection...)...)
}

// newPeriodicProducer writes payload every 20 ms, in groups of 25 frames.
func newPeriodicProducer(payload []byte) client.Producer {
	return func(_ context.Context, track client.TrackWriter) error {
		for frameCount := 1; ; frameCount++ {
			if err := track.WriteFrame(payload); err != nil {
				return err
			}
			if time.Sleep(20 * time.Millisecond); frameCount%25 == 0 {
				track.FinishGroup()
			}
		}
	}
}

func TestBlockedHandlerDoesNotStopAnotherSubscription(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		relay := startRelay(t, "a")
		publisher, viewer := dialClient(t, relay.clientAddress), dialClient(t, relay.clientAddress)
		require.NoError(t, publisher.Publish(newPeriodicProducer(make([]byte, 100_000)), "live/video"))
		require.NoError(t, publisher.Publish(newPeriodicProducer([]byte("text")), "live/chat"))
		events := recordWatch(t, viewer, "live")
		events.waitForCounts(t, eventCounts{2, 0}, setupTimeout)
		frameTimes := make(chan time.Time, 10_000)
		go func() {
			_ = viewer.Subscribe(t.Context(), "live/video", "data", func(client.Frame) { <-t.Context().Done() })
		}()
		go func() {
			_ = viewer.Subscribe(t.Context(), "live/chat", "data", func(client.Frame) { frameTimes <- time.Now() })
		}()
		for startTime := time.Now(); hostStalls.MeasureRunTime(startTime, time.Now()) < 8*time.Second; <-frameTimes {
			require.True(t, hostStalls.WaitUntil(time.Now(), 2*time.Second, func() bool { return len(frameTimes) > 0 }), "live/chat had no frame for 2 s")
		}
		assert.Equal(t, eventCounts{2, 0}, events.getCounts())
	})
}

func TestFramesOfARepublishedNameCarryItsNewPublicationID(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	publisher := dialClient(t, startPath(t, relay.clientAddress, netem.Properties{Delay: 100 * time.Millisecond}).address)
	viewer := dialClient(t, relay.clientAddress)
	events := recordWatch(t, viewer, "live")
	publishGeneration := func(generation int) {
		require.NoError(t, publisher.Publish(newPeriodicProducer([]byte(strconv.Itoa(generation))), "live/a"))
	}
	publishGeneration(1)
	events.waitForCounts(t, eventCounts{1, 0}, setupTimeout)
	publishGeneration(2)
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	require.ErrorIs(t, viewer.Subscribe(ctx, "live/a", "data", func(frame client.Frame) {
		assert.Equal(t, "2", string(frame.Payload))
		assert.NotEqual(t, events.listEvents()[0].PublicationID, frame.PublicationID)
		cancel()
	}), context.Canceled)
}

// publishSingleFrameGroups publishes live/a with a track of frameCount groups, one every 50 ms.
func publishSingleFrameGroups(t *testing.T, publisher *client.Client, frameCount, frameBytes int) {
	t.Helper()
	require.NoError(t, publisher.Publish(func(_ context.Context, track client.TrackWriter) error {
		for range frameCount {
			if err := track.WriteFrame(make([]byte, frameBytes)); err != nil {
				return err
			}
			track.FinishGroup()
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	}, "live/a"))
}

// requireCompletionDespiteFault calls injectFault five frames before the end of a track.
func requireCompletionDespiteFault(t *testing.T, publisher, viewer *client.Client, injectFault func()) {
	t.Helper()
	const expectedFrameCount = 30
	publishSingleFrameGroups(t, publisher, expectedFrameCount, 500)
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	frameCount := 0
	require.NoError(t, viewer.Subscribe(ctx, "live/a", "data", func(client.Frame) {
		if frameCount++; frameCount == expectedFrameCount-5 {
			injectFault()
		}
	}))
	require.Equal(t, expectedFrameCount, frameCount)
}

func TestTrackThatCompletesDuringAFailoverDeliversEveryFrame(t *testing.T) {
	t.Parallel()
	origin := startRelay(t, "origin")
	edge := startRelay(t, "edge", "--peer", origin.peerAddress)
	requireCompletionDespiteFault(t, dialClient(t, origin.clientAddress), dialClient(t, edge.clientAddress, origin.clientAddress), func() {
		assert.NoError(t, edge.Signal(syscall.SIGKILL))
	})
}

func TestTrackThatCompletesDuringACutDeliversEveryFrame(t *testing.T) {
	t.Parallel()
	origin, properties := startRelay(t, "origin"), netem.Properties{Delay: 20 * time.Millisecond}
	path := startPath(t, origin.peerAddress, properties)
	edge := startRelay(t, "edge", "--peer", path.address)
	requireCompletionDespiteFault(t, dialClient(t, origin.clientAddress), dialClient(t, edge.clientAddress), func() {
		path.setProperties(netem.Properties{IsCut: true})
		time.Sleep(1500 * time.Millisecond)
		path.setProperties(properties)
	})
}

func TestSlowLinkTowardsARelayDeliversWholeFrames(t *testing.T) {
	const frameBytes = 25_000
	for slowIndex, name := range []string{"publisher's link", "peer link"} {
		runVirtualSubtest(t, name, func(t *testing.T) {
			var properties [2]netem.Properties
			properties[slowIndex] = netem.Properties{Delay: 20 * time.Millisecond, MbitPerSecond: 2}
			origin := startRelay(t, "origin")
			paths := [2]*emulatedPath{startPath(t, origin.clientAddress, properties[0]), startPath(t, origin.peerAddress, properties[1])}
			edge := startRelay(t, "edge", "--peer", paths[1].address)
			edge.waitForLinks(t, 1)
			publishSingleFrameGroups(t, dialClient(t, paths[0].address), 1000, frameBytes)
			viewer, result := dialClient(t, edge.clientAddress), make(chan error, 1)
			var frameCount atomic.Int64
			go func() {
				result <- viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) { frameCount.Add(1) })
			}()
			time.Sleep(8 * time.Second)
			require.Greater(t, frameCount.Load(), int64(35), "the link has had time for 80 frames")
			require.Empty(t, result, "Subscribe has returned")
		})
	}
}
