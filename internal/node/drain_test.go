package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// removeDetails rewrites control frames as a build without the drain flag sends and understands them.
func removeDetails(tb testing.TB, frames []byte) (rewritten []byte) {
	for len(frames) > 0 {
		var payload []byte
		var frame control.Frame
		byteCount, err := v1.ParseFrame(frames, &payload)
		require.NoError(tb, err)
		require.NoError(tb, control.ParsePayload(payload, &frame))
		frame.LacksDetails = true
		rewritten, frames = v1.AppendFrame(rewritten, control.AppendPayload(nil, &frame)), frames[byteCount:]
	}
	return rewritten
}

// Node 1 drains on the only path from 0 over 2 to 3. A peer that ignores drains would keep its route for the whole handover.
func TestDrainWithdrawsAtOnceOnlyFromPeersThatIgnoreIt(t *testing.T) {
	for name, test := range map[string]struct {
		linkWithoutDetails int
		expectedRoutes     []bool
	}{
		"none":     {-1, []bool{true, true}},
		"neighbor": {1, []bool{false, false}},
		"behind":   {2, []bool{true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 4)
			for index := range 3 {
				m.addLink(index, index+1, true)
				for _, d := range m.directions[2*index:] {
					d.lacksDetails = index == test.linkWithoutDetails
				}
			}
			m.advanceTime(time.Second)
			m.publish(0, "live")
			m.advanceTime(time.Second)
			m.nodes[1].GetTable().Drain()
			m.advanceTime(routing.TickInterval)
			for index, isExpected := range test.expectedRoutes {
				table := m.nodes[2+index].GetTable()
				require.Equal(t, isExpected, table.IsRouted(table.FindShown([]byte("live"))), "node %d", 2+index)
			}
		})
	}
}
