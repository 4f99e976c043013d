//go:build interop

package moqrelay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

func TestCompletionJustBeforeShutdownCrossesAnExternalRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{}, "a-B-c")
	firstFrameContext, markFrameReceived := context.WithTimeout(t.Context(), waitTimeout)
	defer markFrameReceived()
	source, viewer, result := m.dialClient("a"), m.dialClient("c"), make(chan error, 1)
	require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) error {
		err := track.WriteFrame([]byte("frame"))
		<-firstFrameContext.Done()
		return err
	}, "x"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { result <- viewer.Subscribe(ctx, "x", "data", func(client.Frame) { markFrameReceived() }) }()
	<-firstFrameContext.Done()
	require.ErrorIs(t, firstFrameContext.Err(), context.Canceled)
	require.NoError(t, source.Shutdown(t.Context()))
	time.AfterFunc(5*time.Second, cancel)
	require.NoError(t, <-result)
}
