package quic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCancelledMessageIsNotRetransmitted(t *testing.T) {
	p := connectPair(t, time.Millisecond)
	var received []string
	p.listener.SetMessagePrefix([]byte("m"), func(data []byte) { received = append(received, string(data)) })
	require.NoError(t, p.dialer.SendMessage([]byte("m1")))
	require.NotEmpty(t, takeDatagrams(p.dialer, p.now))
	p.dialer.CancelMessages()
	require.NoError(t, p.dialer.SendMessage([]byte("m2")))
	p.advanceTime(5 * time.Second)
	require.Equal(t, []string{"m2"}, received)
	require.Zero(t, p.dialer.streams.messages.openCount)
	require.Empty(t, p.listener.streams.streams)
}
