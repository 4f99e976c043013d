//go:build linux

package faults_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestCompletionJustBeforeShutdownCrossesThePreviousRelease(t *testing.T) {
	releasePath := testsupport.BuildRelease(t) // Before the parallel tests, whose relays the compiler would starve.
	t.Parallel()
	origin := startRelay(t, "origin")
	transit := newRelay("transit", "--peer", origin.peerAddress)
	transit.executablePath = releasePath
	transit.startProcess(t)
	edge := startRelay(t, "edge", "--peer", transit.peerAddress)

	firstFrameContext, markFrameReceived := context.WithCancel(t.Context())
	defer markFrameReceived()
	publisher := dialClient(t, origin.clientAddress)
	require.NoError(t, publisher.Publish(func(_ context.Context, track client.TrackWriter) error {
		err := track.WriteFrame([]byte("frame"))
		<-firstFrameContext.Done()
		return err
	}, "live/a"))
	viewer, result := dialClient(t, edge.clientAddress), make(chan error, 1)
	go func() {
		result <- viewer.Subscribe(t.Context(), "live/a", "data", func(client.Frame) { markFrameReceived() })
	}()
	require.Eventually(t, func() bool { return firstFrameContext.Err() != nil }, setupTimeout, pollInterval)
	time.Sleep(50 * time.Millisecond) // The Producer returns.
	require.NoError(t, publisher.Shutdown(t.Context()))

	var violation error
	select {
	case violation = <-result:
	case <-time.After(5 * time.Second):
		violation = errors.New("the subscription to a completed track is open 5 s after Shutdown")
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
