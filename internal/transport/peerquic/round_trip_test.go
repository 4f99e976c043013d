package peerquic

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestIdleLinkMeasuresItsRoundTripWithoutTheAcknowledgementDelay(t *testing.T) {
	const roundTrip = 2 * millisecond
	for slowDuration, timeout := range map[time.Duration]time.Duration{
		time.Second: time.Second, 10 * time.Second: 3 * time.Second, 10 * time.Minute: time.Minute + time.Second,
	} {
		runLink(t, 0, pathProperties{roundTrip: 22 * millisecond}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
			time.Sleep(slowDuration)
			link.setProperties(pathProperties{roundTrip: roundTrip})
			time.Sleep(timeout)
			assert.InDelta(t, roundTrip, link.sender.GetStatistics().MinRoundTrip, float64(millisecond), "slow for %v", slowDuration)
		})
	}
}

// countHeartbeatPackets returns the packets sent during an hour of heartbeats, which must arrive intact.
func countHeartbeatPackets(t *testing.T, priority transport.Priority) (packetCount uint64) {
	runSessionPair(t, func(t *testing.T, _ *simulatedPath, sender, receiver transport.PeerSession) {
		const heartbeatCount = 4 * 3600
		heartbeat := []byte("heartbeat")
		stream, err := sender.OpenSendStream(t.Context())
		require.NoError(t, err)
		stream.SetPriority(priority)
		for range heartbeatCount {
			byteCount, err := stream.Write(heartbeat)
			require.NoError(t, err)
			require.Equal(t, len(heartbeat), byteCount)
			time.Sleep(250 * millisecond)
		}
		require.NoError(t, stream.Close())
		packetCount = sender.GetStatistics().PacketsSent

		received, err := receiver.AcceptReceiveStream(t.Context())
		require.NoError(t, err)
		actual, err := io.ReadAll(received)
		require.NoError(t, err)
		assert.Equal(t, bytes.Repeat(heartbeat, heartbeatCount), actual)
	})
	return packetCount
}

func TestRoundTripProbesKeepTheDataAndAddFewPackets(t *testing.T) {
	assert.InEpsilon(t, countHeartbeatPackets(t, transport.PriorityAnnounce), countHeartbeatPackets(t, transport.PriorityControl), 0.01)
}
