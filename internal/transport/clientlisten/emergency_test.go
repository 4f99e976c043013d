package clientlisten

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/memoryguard"
	"github.com/relaymesh/relaymesh/internal/quota"
)

func TestMemoryEmergencyStopsOnlyInputThatIsNotRead(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, kind string) {
		f := newFixture(t, enableDev)
		exhausted := &Listener{memoryGuard: memoryguard.New(1, nil, nil)}
		require.Eventually(t, exhausted.memoryGuard.IsInEmergency, 10*time.Second, time.Millisecond)
		client, accepted, _ := f.connectPair(kind, "/")
		session := accepted.(*Session)
		const packetBytes = 1200
		require.True(t, exhausted.mustWaitForMemory(session, packetBytes), "a viewer has no frames to send")
		require.False(t, exhausted.mustWaitForMemory(session, maxEmergencyInputBytes))

		batch := session.Quota.StartBatch(quota.TableUsage{Capacity: 1, FreeCount: 1, RelayCount: 1})
		require.Nil(t, batch.AcquireBroadcast(1))
		sendGroup := func() {
			stream, err := client.OpenSendStream(t.Context())
			require.NoError(t, err)
			go func() {
				_, _ = stream.Write(make([]byte, emergencyBacklogBytes/32))
				_ = stream.Close()
			}()
		}
		for range 64 {
			sendGroup()
			stream, err := session.AcceptReceiveStream(t.Context())
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, stream)
			require.NoError(t, err)
			require.False(t, exhausted.mustWaitForMemory(session, packetBytes))
		}
		for range emergencyBacklogBytes / streamBytes {
			sendGroup()
		}
		require.Eventually(t, func() bool { return exhausted.mustWaitForMemory(session, packetBytes) }, 10*time.Second, time.Millisecond)
	})
}
