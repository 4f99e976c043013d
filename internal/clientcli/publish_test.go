package clientcli

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
)

// movingTrack takes one frame every 50 ms, and never completes its move.
type movingTrack struct {
	client.TrackWriter
	groupBytes, maxGroupBytes int
}

func (m *movingTrack) IsMoving() bool { return true }
func (m *movingTrack) FinishGroup()   { m.groupBytes = 0 }

func (m *movingTrack) WaitForSubscribers(context.Context, int) error {
	time.Sleep(50 * time.Millisecond)
	return nil
}

func (m *movingTrack) WriteFrame(payload []byte) error {
	m.groupBytes += len(payload)
	m.maxGroupBytes = max(m.maxGroupBytes, m.groupBytes)
	return nil
}

func TestLongMoveProlongsAGroupOnlyWithinBounds(t *testing.T) {
	for lineBytes, maxGroupLineCount := range map[int]int{
		100:     12 * 20,            // The lines of 12 s.
		100_000: 16 << 20 / 100_000, // Half of the cache of a track.
	} {
		synctest.Test(t, func(t *testing.T) {
			input := bytes.Repeat(append(make([]byte, lineBytes), '\n'), 400)
			track, inputResult := &movingTrack{}, make(chan error)
			ctx, cancel := context.WithCancelCause(t.Context())
			go func() { cancel(<-inputResult) }()
			require.NoError(t, startLineProducer(bytes.NewReader(input), inputResult)(ctx, track))
			require.ErrorIs(t, context.Cause(ctx), context.Canceled)
			require.Greater(t, track.maxGroupBytes/lineBytes, 3*20, "a move of 3 s must start no group")
			require.LessOrEqual(t, track.maxGroupBytes/lineBytes, maxGroupLineCount)
		})
	}
}
