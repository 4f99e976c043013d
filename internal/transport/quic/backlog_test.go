package quic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// lendShortStream opens a stream with 600 bytes, and finishes it unless they remain borrowed.
func lendShortStream(t *testing.T, connection *Connection, priority transport.Priority) *Stream {
	stream := requireValue(connection.OpenStream(Unidirectional))
	stream.SetPriority(priority)
	require.NoError(t, stream.Lend(make([]byte, 600)))
	if stream.GetBorrowedBytes() == 0 {
		stream.Finish()
	}
	return stream
}

func TestShortMediaStreamsWaitOnlyDuringABacklog(t *testing.T) {
	p := connectPair(t, 100*time.Millisecond)
	for range 5000 {
		require.Zero(t, lendShortStream(t, p.dialer, transport.PriorityMedia).GetBorrowedBytes(), "a burst is copied")
	}
	p.advanceTime(300 * time.Millisecond)
	waiting := lendShortStream(t, p.dialer, transport.PriorityMedia)
	assert.Equal(t, 600, waiting.GetBorrowedBytes())
	assert.Zero(t, lendShortStream(t, p.dialer, transport.PriorityAnnounce).GetBorrowedBytes())
	p.advanceTime(10 * time.Second)
	assert.Zero(t, waiting.GetUnsentBytes())
	assert.Zero(t, lendShortStream(t, p.dialer, transport.PriorityMedia).GetBorrowedBytes())
}

func TestBacklogOfShortStreamsLeavesAtMostOnePartlySent(t *testing.T) {
	p := connectPair(t, 100*time.Millisecond)
	var streams []*Stream
	for range 5000 {
		streams = append(streams, lendShortStream(t, p.dialer, transport.PriorityMedia))
	}
	p.advanceTime(300 * time.Millisecond)
	countByState := map[string]int{}
	for _, stream := range streams {
		switch stream.GetUnsentBytes() {
		case 0:
			countByState["sent"]++
		case 600:
			countByState["unsent"]++
		default:
			countByState["partly sent"]++
		}
	}
	assert.Greater(t, min(countByState["sent"], countByState["unsent"]), 10)
	assert.LessOrEqual(t, countByState["partly sent"], 1)
}
