package lease_test

import (
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The live set changes early in the cut, so each relay of the line needs a snapshot. A request for it would triple each link's delay.
func TestSnapshotCrossesALineWithoutARoundTripPerLink(t *testing.T) {
	const relayCount, linkDelay = 12, 100 * time.Millisecond
	m := nodetest.NewPath(t, relayCount, false)
	for index := 2; index < relayCount; index++ {
		m.Relays[index].GetEndpoint(m.Relays[index-1]).SetDelay(linkDelay)
	}
	origin, far, link := m.Relays[0], m.Relays[relayCount-1], m.Relays[0].GetEndpoint(m.Relays[1])
	origin.Publish("kept", "ended")
	m.AdvanceTime(timing.Lease)
	link.Disconnect()
	origin.Unpublish("ended")
	m.AdvanceTime(12 * time.Second)
	link.Reconnect()
	m.AdvanceUntil(2*time.Second, "the name has returned", func() bool { return far.FindAnnounced("kept") != nil })
}
