package peerquic

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// The handler queues all streams in one iteration, so a host with several cores builds their packets in parallel.
func TestOutputToManyPeersAtOnceArrivesIntact(t *testing.T) {
	t.Parallel()
	authority, payload := createAuthority(t), make([]byte, 1<<20)
	_, _ = rand.Read(payload) // It never fails.
	gateway := startEndpoint(t, createOptions(t, authority, "gateway"))
	var streams []transport.QueuedStream
	var children []transport.PeerSession
	for index := range 12 {
		child, parent := connectEndpoints(t, startEndpoint(t, createOptions(t, authority, fmt.Sprint("child-", index))), gateway)
		stream, err := parent.OpenSendStream(t.Context())
		require.NoError(t, err)
		streams, children = append(streams, parent.QueueStream(stream, len(payload)/2, func() {})), append(children, child)
	}
	gateway.AddHandler(func() (next time.Time) {
		for _, stream := range streams {
			_ = stream.Queue(payload) // A failure shows in the read.
		}
		return time.Time{}
	})()
	for index, child := range children {
		stream, err := child.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		actual, err := io.ReadAll(io.LimitReader(stream, int64(len(payload))))
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, actual), "child %d has other bytes", index)
	}
}
