//go:build interop

package moqrelay

import (
	"context"
	"crypto/tls"
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

func TestMoveOfAPublisherMarksRepeatedFramesBehindAnExternalRelay(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "a-B-c", "a-b-B")
	options := client.Options{TLS: &tls.Config{InsecureSkipVerify: true}, FallbackAddresses: []string{m.relays["b"].clientAddress}}
	source, err := client.Dial(t.Context(), m.relays["a"].clientAddress, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = source.Shutdown(context.Background()) })
	require.NoError(t, source.Publish(func(_ context.Context, track client.TrackWriter) (err error) {
		for number := 0; err == nil; number++ {
			err = track.WriteFrame([]byte(strconv.Itoa(number)))
			time.Sleep(50 * time.Millisecond)
		}
		return err
	}, "x"))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var first, moved client.Frame // The first frames of the two publications.
	_ = m.dialClient("c").Subscribe(ctx, "x", "data", func(frame client.Frame) {
		if first.PublicationID == 0 {
			first = frame
			m.sendSignal("a", syscall.SIGTERM)
		} else if frame.PublicationID != first.PublicationID && moved.PublicationID == 0 {
			moved = frame
			cancel()
		}
	})
	require.NotZero(t, moved.PublicationID)
	var violation error
	if moved.Group == first.Group && moved.Index == 0 && !moved.IsRepeated {
		violation = fmt.Errorf("frame %q has arrived twice without IsRepeated", moved.Payload)
	}
	require.NoError(t, violation)
}
