package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The intervals are those of docs/wire-control.md. Time does not advance, so no frame is a periodic heartbeat.
func TestAnnouncementsAreConfirmedAtTheNegotiatedInterval(t *testing.T) {
	for capabilities, expectedBytes := range map[uint64]int{control.CapabilityLeases: 64 << 10} {
		m := nodetest.NewMesh(t, 2)
		receiver := m.AddLink(0, 1, true)
		receiver.Remote.Link.Close() // The receiver's frames stay in the remote side's input.
		receiver.ReceiveControl(v1.AppendFrame(nil, control.AppendPayload(nil, &control.Frame{Capabilities: capabilities})))
		m.RunUntilIdle()

		message := v1.AppendAnnounce(nil, false, []byte("never/announced"), nil)
		var frame control.Frame
		for sentBytes := 0; frame.ConsumedOffset == 0; sentBytes += len(message) {
			require.Less(t, sentBytes, expectedBytes, "no confirmation with capabilities %d", capabilities)
			receiver.ReceiveAnnounce(message)
			m.RunUntilIdle()
			for len(receiver.Remote.PeekControl()) > 0 {
				var payload []byte
				frameBytes, err := v1.ParseFrame(receiver.Remote.PeekControl(), &payload)
				require.NoError(t, err)
				require.NoError(t, control.ParsePayload(payload, &frame))
				receiver.Remote.DiscardControl(frameBytes)
			}
		}
		require.GreaterOrEqual(t, frame.ConsumedOffset, uint64(expectedBytes))
	}
}
