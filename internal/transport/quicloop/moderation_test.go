package quicloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// receiveForAnInterval returns the deadline after datagramCount datagrams of datagramBytes.
func receiveForAnInterval(m *moderation, datagramCount, datagramBytes int) time.Duration {
	for range datagramCount {
		m.countInput(datagramBytes)
	}
	return m.finishIteration(m.startTime + moderationInterval)
}

func TestSocketIsMutedOnlyWhileManySmallDatagramsArrive(t *testing.T) {
	var m moderation
	require.Equal(t, quic.Never, receiveForAnInterval(&m, minModeratedCount-1, 40))
	require.Equal(t, quic.Never, receiveForAnInterval(&m, 100, 1200))
	require.Equal(t, 4*moderationInterval, receiveForAnInterval(&m, minModeratedCount, 40))
	require.Equal(t, 4*moderationInterval, m.finishIteration(m.startTime+1), "an earlier iteration keeps the deadline")
	require.Equal(t, quic.Never, receiveForAnInterval(&m, 0, 0))

	require.Less(t, receiveForAnInterval(&m, 100, 40), quic.Never)
	m.countTurn(2)
	require.Equal(t, quic.Never, m.finishIteration(m.startTime+1), "a transfer waits for no acknowledgement")

	for range minModeratedCount {
		m.countInput(40)
	}
	require.Equal(t, quic.Never, m.finishIteration(time.Second), "the same number of datagrams over a longer time")
}
