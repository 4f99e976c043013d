//go:build interop

package moqrelay

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

func TestGroupThatOutlastsAnOutageOfAForeignPublisherIsNotRepeated(t *testing.T) {
	t.Parallel()
	m := startMesh(t, lan, "O-c")
	source, uplink := m.dialClientThroughLink("O")
	var productionCount atomic.Int64
	require.NoError(t, source.Publish(func(ctx context.Context, track client.TrackWriter) error {
		err := track.WriteFrame(strconv.AppendInt(nil, productionCount.Add(1), 10))
		<-ctx.Done()
		return err
	}, "x"))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var violation error
	seenPayloads := map[string]bool{}
	_ = m.dialClient("c").Subscribe(ctx, "x", "data", func(frame client.Frame) {
		if len(seenPayloads) == 0 {
			uplink.isCut.Store(true)
			time.AfterFunc(5*time.Second, func() { uplink.isCut.Store(false) })
		}
		if seenPayloads[string(frame.Payload)] && !frame.IsRepeated {
			violation = errors.New("the frame has arrived twice without IsRepeated")
			cancel()
		}
		seenPayloads[string(frame.Payload)] = true
	})
	require.NotEmpty(t, seenPayloads)
	require.NoError(t, violation)
}
