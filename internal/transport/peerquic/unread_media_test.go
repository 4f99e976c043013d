package peerquic

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// quic-go sends streams in the order of their priority, but lets media use all of the connection's credit.
func TestUnreadMediaOfLibraryDoesNotBlockItsHeartbeats(t *testing.T) {
	const mediaStreamCount = 8 // Their windows total 64 MiB.
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		own, connection := peer.connectEndpoint(t, path.startEndpoint(t, ownHost), isLibraryDialer)
		library := clientquic.NewSession(connection)
		heartbeats, err := library.OpenSendStream(t.Context())
		require.NoError(t, err)
		heartbeats.SetPriority(transport.PriorityControl)
		for range mediaStreamCount {
			media, err := library.OpenSendStream(t.Context())
			require.NoError(t, err)
			media.SetPriority(transport.PriorityMedia)
			go writeUntilError(media)
		}
		received, err := own.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		for index := range 160 {
			time.Sleep(250 * millisecond)
			_, err = heartbeats.Write(make([]byte, 100))
			require.NoError(t, err)
			require.NoError(t, received.SetReadDeadline(time.Now().Add(500*millisecond)))
			_, err = io.ReadFull(received, make([]byte, 100))
			require.NoError(t, err, "heartbeat %d", index)
		}
		require.Greater(t, own.GetStatistics().BytesReceived, uint64(32<<20))
	})
}
