//go:build linux

package faults_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestCompletionJustBeforeShutdownCrossesTheSecondRelease(t *testing.T) {
	releasePath := testsupport.BuildRelease(t, testsupport.SecondRelease) // Before the parallel tests, whose relays the compiler would starve.
	t.Parallel()
	addresses := startRelayLine(t, "", "", releasePath, releasePath, "", releasePath)
	shutDown := func(publisher *client.Client) { require.NoError(t, publisher.Shutdown(t.Context())) }
	assert.NoError(t, completeBeforeEnd(t, "live/neighbor", addresses[1], addresses[4], shutDown))
	assert.NoError(t, completeBeforeEnd(t, "live/origin", addresses[2], addresses[4], shutDown))
	assert.NoError(t, completeBeforeEnd(t, "live/distant", addresses[0], addresses[5], shutDown))
}

func TestCompletionJustBeforeADisconnectionCrossesTheSecondRelease(t *testing.T) {
	releasePath := testsupport.BuildRelease(t, testsupport.SecondRelease)
	t.Parallel()
	addresses := startRelayLine(t, "", releasePath, "")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	disconnect := func(publisher *client.Client) { require.Error(t, publisher.Shutdown(ctx)) }
	require.NoError(t, completeBeforeEnd(t, "live/local", addresses[0], addresses[0], disconnect))
	testsupport.ExpectIntermittentFailure(t, completeBeforeEnd(t, "live/remote", addresses[0], addresses[2], disconnect))
}

// startRelayLine links one relay per executable to the one before it, and returns their client addresses. An empty path is this build.
func startRelayLine(t *testing.T, executablePaths ...string) (clientAddresses []string) {
	var arguments []string
	for index, executablePath := range executablePaths {
		relay := newRelay(fmt.Sprint("relay", index), arguments...)
		if executablePath != "" {
			relay.executablePath = executablePath
		}
		relay.startProcess(t)
		arguments, clientAddresses = []string{"--peer", relay.peerAddress}, append(clientAddresses, relay.clientAddress)
	}
	return clientAddresses
}

// completeBeforeEnd returns the result of a subscription to a track that is completed 50 ms before the call of endBroadcast.
func completeBeforeEnd(t *testing.T, name, publisherAddress, viewerAddress string, endBroadcast func(publisher *client.Client)) error {
	firstFrameContext, markFrameReceived := context.WithCancel(t.Context())
	defer markFrameReceived()
	publisher := dialClient(t, publisherAddress)
	require.NoError(t, publisher.Publish(func(_ context.Context, track client.TrackWriter) error {
		err := track.WriteFrame([]byte("frame"))
		<-firstFrameContext.Done()
		return err
	}, name))
	viewer, result := dialClient(t, viewerAddress), make(chan error, 1)
	go func() {
		result <- viewer.Subscribe(t.Context(), name, "data", func(client.Frame) { markFrameReceived() })
	}()
	require.Eventually(t, func() bool { return firstFrameContext.Err() != nil }, setupTimeout, pollInterval)
	time.Sleep(50 * time.Millisecond) // The Producer returns.
	startTime := time.Now()
	endBroadcast(publisher)
	select {
	case err := <-result:
		t.Logf("the subscription to %s has returned after %v", name, time.Since(startTime))
		return err
	case <-time.After(5 * time.Second):
		return errors.New("the subscription to a completed track is open 5 s after the end of " + name)
	}
}
