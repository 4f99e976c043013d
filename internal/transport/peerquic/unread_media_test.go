package peerquic

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// quic-go sends streams in the order of their priority, but lets media use all of the connection's credit.
func TestUnreadMediaOfLibraryDoesNotBlockItsHeartbeats(t *testing.T) {
	sendHeartbeatsBesideUnreadMedia(t, 160, func(t *testing.T, err error) { require.NoError(t, err) })
}

func TestMediaOfLibraryThatIsUnreadForOverAMinuteDoesNotBlockItsHeartbeats(t *testing.T) {
	var violation error
	sendHeartbeatsBesideUnreadMedia(t, 400, func(_ *testing.T, err error) { violation = errors.Join(violation, err) })
	testsupport.ExpectFailure(t, violation)
}

// sendHeartbeatsBesideUnreadMedia calls checkResult with the error of the first heartbeat that is late, or nil.
func sendHeartbeatsBesideUnreadMedia(t *testing.T, heartbeatCount int, checkResult func(*testing.T, error)) {
	const mediaStreamCount = 8 // Their windows total 64 MiB.
	runWithLibrary(t, pathProperties{roundTrip: 10 * millisecond}, func(t *testing.T, path *simulatedPath, isLibraryDialer bool) {
		peer := path.startLibraryPeer(t, libraryHost, createOptions(t, path.authority, "library"))
		own, connection := peer.connectEndpoint(t, path.startEndpoint(t, ownHost), isLibraryDialer)
		library := clientquic.NewSession(connection)
		heartbeats, err := library.OpenSendStream(t.Context())
		require.NoError(t, err)
		heartbeats.SetPriority(transport.PriorityControl)
		_, err = heartbeats.Write([]byte{0})
		require.NoError(t, err)
		received, err := own.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		_, err = received.Read(make([]byte, 1))
		require.NoError(t, err)
		for range mediaStreamCount {
			media, err := library.OpenSendStream(t.Context())
			require.NoError(t, err)
			media.SetPriority(transport.PriorityMedia)
			go writeUntilError(media)
		}
		for index := range heartbeatCount {
			time.Sleep(250 * millisecond)
			if _, err = heartbeats.Write(make([]byte, 100)); err == nil { // Without credit it can block until the idle timeout.
				require.NoError(t, received.SetReadDeadline(time.Now().Add(500*millisecond)))
				_, err = io.ReadFull(received, make([]byte, 100))
			}
			if err != nil {
				err = fmt.Errorf("heartbeat %d: %w", index, err)
				break
			}
		}
		checkResult(t, err)
		require.Greater(t, own.GetStatistics().BytesReceived, uint64(32<<20))
	})
}
