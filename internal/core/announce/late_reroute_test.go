package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
)

// The stamps of the newer origin keep arriving, but the claim of its next route is later than timing.StandbyTimeout.
func TestLateRerouteInTheGapOfATakeoverCausesNoSecondRestart(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	older, edge, newer, detour := m.Relays[0], m.Relays[1], m.Relays[2], m.AddRelay(node.Config{})
	edge.GetEndpoint(newer).SetDelay(50 * time.Millisecond)
	m.AddLink(1, 3, false).SetDelay(50 * time.Millisecond)
	m.AddLink(2, 3, false).SetDelay(50 * time.Millisecond)
	older.Publish("live")
	watcher := edge.AddWatcher("")
	require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, 5*time.Second))
	newer.Publish("live")
	m.AdvanceUntil(time.Second, "the gap", func() bool { return edge.FindAnnounced("live") == nil })
	edge.GetEndpoint(detour).ReadBytesPerSecond = 1
	edge.GetEndpoint(newer).Disconnect()
	events := readEventsFor(m, watcher, 3500*time.Millisecond)
	edge.GetEndpoint(detour).ReadBytesPerSecond = 1 << 30
	events = append(events, readEventsFor(m, watcher, 5*time.Second)...)
	require.Equal(t, newer.ID, edge.FindAnnounced("live").GetOriginID())
	require.Equal(t, []string{"-live", "+live"}, events)
}
