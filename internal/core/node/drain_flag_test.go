package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// During a drain, a peer of the first release that reports no path gets no claims. It reports none for an origin behind an external relay.
func TestDrainFlagOfARemovedRelayExpires(t *testing.T) {
	const removedID, nameCount = 1 << 41, 2000
	m := nodetest.NewMesh(t, 2)
	output := m.AddLinkWithoutLeases(0, 1)
	output.Remote.EditFrame = func(frame *control.Frame) { frame.Capabilities, frame.Distances = 0, nil }
	m.AdvanceTime(time.Second)
	for _, depth := range []uint8{2, 20} {
		output.Link.GetPeer().HandleDistance(control.Distance{OriginID: removedID, Cost: 10 * uint16(depth), Depth: depth, IsDraining: true})
		m.AdvanceTime(time.Second)
	}
	m.AdvanceTime(timing.Retention)

	m.Relays[0].Publish(nodetest.GenerateNames(0, nameCount)...)
	m.AdvanceTime(time.Second)
	require.Equal(t, nameCount, output.Link.GetPeer().CountClaims().Exported)
}
