//go:build linux

package faults_test

import (
	"context"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const burstFrameBytes = 5000

// slowLink carries 25 frames of a burst per second.
var slowLink = netem.Properties{Delay: 10 * time.Millisecond, MbitPerSecond: 1}

// startBurstTransfer returns when the Producer has completed its track. waitForResult returns the outcome of Subscribe.
func startBurstTransfer(t *testing.T, publisher, viewer *client.Client, frameCount int) (waitForResult func() (receivedCount int, err error)) {
	t.Helper()
	completion, result := make(chan error, 1), make(chan error, 1)
	require.NoError(t, publisher.Publish(func(ctx context.Context, track client.TrackWriter) (err error) {
		for number := 1; number <= frameCount && err == nil; number++ {
			if err = track.WriteFrame(make([]byte, burstFrameBytes)); number%10 == 0 {
				track.FinishGroup()
			}
		}
		context.AfterFunc(ctx, func() { completion <- err }) // Before the Producer has returned, Shutdown would be a departure.
		return err
	}, "live/a"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*setupTimeout)
	t.Cleanup(cancel)
	receivedCount := 0
	go func() { result <- viewer.Subscribe(ctx, "live/a", "data", func(client.Frame) { receivedCount++ }) }()
	select {
	case err := <-completion:
		require.NoError(t, err)
	case err := <-result:
		t.Fatalf("Subscribe returned %v before the Producer", err)
	}
	return func() (int, error) {
		err := <-result
		return receivedCount, err
	}
}

func TestLastFramesOnASlowLinkSurviveTheExitOfARelay(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		role                 string
		signal               syscall.Signal
		peerLink, viewerLink netem.Properties
		isStillPublished     bool
	}{
		"origin drains":   {role: "origin", signal: syscall.SIGTERM, peerLink: slowLink, isStillPublished: true},
		"transit drains":  {role: "transit", signal: syscall.SIGTERM, peerLink: slowLink},
		"transit crashes": {role: "transit", signal: syscall.SIGKILL, peerLink: slowLink},
		"edge drains":     {role: "edge", signal: syscall.SIGTERM, viewerLink: slowLink},
		"edge crashes":    {role: "edge", signal: syscall.SIGKILL, viewerLink: slowLink},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const frameCount = 160
			origin := startRelay(t, "origin")
			transit := startRelay(t, "transit", "--peer", origin.peerAddress)
			edge := startRelay(t, "edge", "--peer", startPath(t, transit.peerAddress, testCase.peerLink).address, "--peer", origin.peerAddress, "--backup-peer", "origin")
			transit.waitForLinks(t, 2)
			edge.waitForLinks(t, 2)
			time.Sleep(time.Second) // The edge relay selects its parent.
			publisher := dialClient(t, origin.clientAddress)
			waitForResult := startBurstTransfer(t, publisher, dialClient(t, startPath(t, edge.clientAddress, testCase.viewerLink).address, transit.clientAddress), frameCount)
			if !testCase.isStillPublished {
				require.NoError(t, publisher.Shutdown(t.Context()))
			}
			require.NoError(t, map[string]*relayProcess{"origin": origin, "transit": transit, "edge": edge}[testCase.role].Signal(testCase.signal))
			receivedCount, err := waitForResult()
			require.NoError(t, err, "after %d frames", receivedCount)
			require.Equal(t, frameCount, receivedCount)
		})
	}
}

func TestDrainingOriginDeliversItsBacklogOrFailsTheViewer(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		frameCount    int
		flags         []string
		expectedError error
	}{
		"2 s":                  {50, nil, nil},
		"12 s":                 {300, nil, nil},
		"12 s without a drain": {300, []string{"--drain-timeout=0s"}, client.ErrFramesMissing},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startRelay(t, "origin", testCase.flags...)
			edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, slowLink).address)
			publisher := dialClient(t, origin.clientAddress)
			waitForResult := startBurstTransfer(t, publisher, dialClient(t, edge.clientAddress), testCase.frameCount)
			require.NoError(t, publisher.Shutdown(t.Context()))
			origin.stopProcess(t, syscall.SIGTERM)
			receivedCount, err := waitForResult()
			require.ErrorIs(t, err, testCase.expectedError)
			require.Equal(t, err == nil, receivedCount == testCase.frameCount)
		})
	}
}

func TestConsecutivePublishCommandsDeliverBothInputsOverASlowLink(t *testing.T) {
	t.Parallel()
	relay := startRelay(t, "a")
	var output testsupport.OutputBuffer
	subscribe := exec.Command(binaryPath, "subscribe", "live/log", "--dev", "--relay", startPath(t, relay.clientAddress, slowLink).address)
	subscribe.Stdout = &output
	testsupport.StartProcess(t, subscribe, nil)
	expected := ""
	for _, character := range []string{"a", "b"} {
		input := strings.Repeat(strings.Repeat(character, 999)+"\n", 250)
		publish := exec.Command(binaryPath, "publish", "live/log", "--dev", "--relay", relay.clientAddress)
		publish.Stdin, expected = strings.NewReader(input), expected+input
		testsupport.RunCommand(t, publish, 0)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Equal(collect, strings.Count(expected, "\n"), strings.Count(output.String(), "\n"))
	}, setupTimeout, 10*pollInterval)
	require.NotContains(t, output.String(), "b\na")
}

// The viewer is several groups behind when the publisher moves.
func TestMoveOfPublishRepeatsAndSkipsNoLineOfASlowViewer(t *testing.T) {
	t.Parallel()
	edge := startRelay(t, "edge")
	first, fallback := startRelay(t, "first", "--peer", edge.peerAddress), startRelay(t, "fallback", "--peer", edge.peerAddress)
	edge.waitForLinks(t, 2)
	pipeline := startLinePipeline(t, startPath(t, edge.clientAddress, slowLink).address, first.clientAddress, fallback.clientAddress)
	pipeline.writeLines(t, 2500)
	for index := range 150 {
		if pipeline.writeLines(t, 1); index == 60 {
			require.NoError(t, first.Signal(syscall.SIGTERM))
		}
		time.Sleep(20 * time.Millisecond)
	}
	pipeline.closeInput(t, 0)
	pipeline.waitForEveryLine(t)
}

func TestTrackOfAPublisherThatLeavesDuringALongCutIsCompleted(t *testing.T) {
	t.Parallel()
	const cutDuration = 6 * time.Second
	origin := startRelay(t, "origin")
	path := startPath(t, origin.peerAddress, netem.Properties{})
	edge := startRelay(t, "edge", "--peer", path.address)
	publisher := dialClient(t, origin.clientAddress)
	var fault sync.WaitGroup
	defer fault.Wait()
	requireCompletionDespiteFault(t, publisher, dialClient(t, edge.clientAddress), func() {
		path.setProperties(netem.Properties{IsCut: true})
		fault.Go(func() {
			time.Sleep(cutDuration / 2)
			assert.NoError(t, publisher.Shutdown(t.Context()))
			time.Sleep(cutDuration / 2)
			path.setProperties(netem.Properties{})
		})
	})
}
