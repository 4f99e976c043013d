//go:build linux

package faults_test

import (
	"context"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestCompletionJustBeforeShutdownCrossesThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		origin := startRelay(t, "origin")
		transit := newRelay("transit", "--peer", origin.peerAddress)
		transit.executablePath = releasePath
		transit.startProcess(t)
		edge := startRelay(t, "edge", "--peer", transit.peerAddress)

		firstFrameContext, markFrameReceived := context.WithCancel(t.Context())
		defer markFrameReceived()
		publisher, productions := dialClient(t, origin.clientAddress), make(chan context.Context, 1)
		require.NoError(t, publisher.Publish(func(ctx context.Context, track client.TrackWriter) error {
			productions <- ctx
			err := track.WriteFrame([]byte("frame"))
			<-firstFrameContext.Done()
			return err
		}, "live/a"))
		viewer, result := dialClient(t, edge.clientAddress), make(chan error, 1)
		go func() {
			result <- viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) { markFrameReceived() })
		}()
		require.Eventually(t, func() bool { return firstFrameContext.Err() != nil }, setupTimeout, pollInterval)
		<-(<-productions).Done() // The Producer has returned.
		require.NoError(t, publisher.Shutdown(t.Context()))

		hasResult := hostStalls.WaitUntil(time.Now(), 5*time.Second, func() bool { return len(result) > 0 })
		require.True(t, hasResult, "the subscription to a completed track is open 5 s after Shutdown")
		require.NoError(t, <-result)
	})
}

func TestGroupIsResumedAndTrackCompletedThroughThePreviousRelease(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		const expectedFrameCount = 100
		origin := newRelay("origin")
		origin.executablePath = releasePath
		origin.startProcess(t)
		transit := startRelay(t, "transit", "--peer", origin.peerAddress)
		detour := startPath(t, origin.peerAddress, netem.Properties{Delay: 100 * time.Millisecond})
		edge := startRelay(t, "edge", "--peer", transit.peerAddress, "--peer", detour.address)
		transit.waitForLinks(t, 2)
		edge.waitForLinks(t, 2)
		require.NoError(t, dialClient(t, origin.clientAddress).Publish(func(_ context.Context, track client.TrackWriter) (err error) {
			for number := 0; number < expectedFrameCount && err == nil; number++ {
				time.Sleep(50 * time.Millisecond)
				err = track.WriteFrame([]byte(strconv.Itoa(number)))
			}
			return err
		}, "live/a"))
		ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
		defer cancel()
		frameCount := 0
		require.NoError(t, dialClient(t, edge.clientAddress).Subscribe(ctx, "live/a", "data", func(frame client.Frame) {
			assert.Equal(t, strconv.Itoa(frameCount), string(frame.Payload))
			if frameCount++; frameCount == 30 {
				assert.NoError(t, transit.Signal(syscall.SIGKILL))
			}
		}))
		require.Equal(t, expectedFrameCount, frameCount)
	})
}

func TestInputThatEndsAtThePreviousReleaseDuringARestartOfTheEdgeReachesItsViewer(t *testing.T) {
	testsupport.RunWithEachRelease(t, true, func(t *testing.T, releasePath string) {
		origin := newRelay("origin")
		origin.executablePath = releasePath
		origin.startProcess(t)
		edge := startRelay(t, "edge", "--peer", startRelay(t, "transit", "--peer", origin.peerAddress).peerAddress)
		pipeline := startLinePipeline(t, edge.clientAddress, origin.clientAddress)
		pipeline.finishInputDuringRestart(t, edge, syscall.SIGKILL)
		require.NoError(t, pipeline.checkLinesAfterRetention())
	})
}
