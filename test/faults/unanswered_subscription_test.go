//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

func TestCutBeforeSubscribeOKLosesNoFrameSilently(t *testing.T) {
	t.Parallel()
	const frameCount = 10
	origin, properties := startRelay(t, "origin"), netem.Properties{Delay: 50 * time.Millisecond}
	path := startPath(t, origin.peerAddress, properties)
	edge := startRelay(t, "edge", "--peer", path.address)
	ctx, cancel := context.WithTimeout(t.Context(), setupTimeout)
	defer cancel()
	firstFrame, reportFrame := context.WithCancel(ctx)
	defer reportFrame()
	cutLink := sync.OnceFunc(func() { path.setProperties(netem.Properties{IsCut: true}) })
	require.NoError(t, dialClient(t, origin.clientAddress).Publish(func(_ context.Context, track client.TrackWriter) error {
		cutLink()
		for number := range byte(frameCount) {
			if err := track.WriteFrame([]byte{number}); err != nil {
				return err
			}
			track.FinishGroup()
		}
		time.Sleep(6 * time.Second)
		path.setProperties(properties)
		<-firstFrame.Done()
		return nil
	}, "live/a"))

	receivedCount := 0
	err := dialClient(t, edge.clientAddress).Subscribe(ctx, "live/a", "data", func(client.Frame) {
		receivedCount++
		reportFrame()
	})
	var violation error
	if err != nil {
		require.ErrorIs(t, err, client.ErrFramesMissing)
	} else if receivedCount < frameCount {
		violation = fmt.Errorf("Subscribe returned nil after %d of %d frames", receivedCount, frameCount)
	}
	require.NoError(t, violation)
}
