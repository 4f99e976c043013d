package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// While a mesh starts, the first path from an origin can be long and deep, and only ever improves.
func TestDeepPathOfAnOriginWithoutNamesCausesNoEarlyRequestForFewestHops(t *testing.T) {
	m := nodetest.NewPath(t, 2, true)
	endpoint := m.Relays[0].GetEndpoint(m.Relays[1])
	endpoint.EditFrame = func(frame *control.Frame) {
		for _, distance := range frame.Distances {
			require.False(t, distance.NeedsShortest)
		}
	}
	for _, depth := range []uint8{chain.MaxHops + 1, 5} {
		for index := range uint64(chain.MaxHops + 1) {
			endpoint.Link.GetPeer().HandleDistance(control.Distance{OriginID: 1<<41 + index, Cost: 30 * uint32(depth), Depth: depth})
		}
		m.AdvanceTime(2 * time.Second)
	}
}
