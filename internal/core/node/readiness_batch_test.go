package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A peer binds each leased set at once, but sends its snapshot only to a child, and none once the lease is over.
func TestTableIsCompleteWithoutASetWhoseLeaseEndsBeforeItsSnapshot(t *testing.T) {
	for downtime := timing.FreshAge; downtime <= timing.Lease; downtime += nodetest.Step {
		m := nodetest.NewMesh(t, 3)
		exited, hub, restarted := m.Relays[0], m.Relays[1], m.Relays[2]
		m.AddLink(0, 1, false)
		hub.Publish("live")
		for index := range 8 { // A set with few versions is sent without the delay.
			exited.Publish(fmt.Sprint("exited", index))
			m.AdvanceTime(time.Second)
		}
		exited.GetEndpoint(hub).Disconnect()
		exited.Restart() // Its origin stays reachable.
		m.AddLink(0, 1, false)
		m.AdvanceTime(downtime)
		restarted.Restart()
		m.AddLink(2, 1, false).SetDelay(100 * time.Millisecond)
		m.AdvanceTime(timing.Lease + time.Second)
		require.NotNil(t, restarted.FindAnnounced("live"))
		require.True(t, restarted.HasTable(), "downtime is %v", downtime)
	}
}
