package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestStandbyDoesNotStartBetweenAnEndAndItsLateSuccessor(t *testing.T) {
	for _, hasSuccessor := range []bool{true, false} {
		m := nodetest.NewMesh(t, 2)
		origin, standby, edge := m.Relays[0], m.Relays[1], m.AddRelay(node.Config{NoTransit: true})
		m.AddLinkWithoutLeases(0, 2)
		m.AddLink(1, 2, false)
		watcher := edge.AddWatcher("")
		for _, r := range []*nodetest.Relay{standby, origin} {
			r.Publish("live")
			readEventsFor(m, watcher, 5*time.Second)
		}
		m.AdvanceTime(timing.Tick - nodetest.Step) // The standby's next ping passes its gate.
		origin.Unpublish("live")
		events, expectedID := readEventsFor(m, watcher, 150*time.Millisecond), standby.ID
		if hasSuccessor {
			origin.Publish("live")
			expectedID = origin.ID
		}
		require.Equal(t, []string{"-live", "+live"}, append(events, readEventsFor(m, watcher, time.Second)...))
		require.Equal(t, expectedID, edge.FindAnnounced("live").GetOriginID())
	}
}
