package announce_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The second publisher is cut off in the gap of its takeover. The claim of the third arrives just as the standby starts.
func TestTakeoverDoesNotHideTheStartOfAStandbyAtItsTimeout(t *testing.T) {
	m := nodetest.NewPath(t, 3, false)
	second, edge, third := m.Relays[0], m.Relays[1], m.Relays[2]
	edge.GetEndpoint(second).SetDelay(50 * time.Millisecond)
	edge.Publish("live")
	watcher := edge.AddWatcher("")
	require.Equal(t, []string{"+live"}, readEventsFor(m, watcher, 5*time.Second))
	second.Publish("live")
	m.AdvanceUntil(time.Second, "the gap", func() bool { return edge.FindAnnounced("live") == nil })
	require.Equal(t, []string{"-live"}, watcher.ReadEvents())
	edge.GetEndpoint(second).IsCut, edge.GetEndpoint(third).ReadBytesPerSecond = true, 1
	m.AdvanceTime(timing.Tick)
	third.Publish("live")
	m.AdvanceUntil(timing.StandbyTimeout, "the standby", func() bool { return edge.FindAnnounced("live") != nil })
	edge.GetEndpoint(third).ReadBytesPerSecond = 0
	edge.GetEndpoint(third).Link.HandleAnnounceReadable()
	m.RunUntilIdle()
	require.Equal(t, []string{"+live"}, watcher.ReadEvents())
	require.Equal(t, []string{"-live", "+live"}, readEventsFor(m, watcher, 2*time.Second))
	require.Equal(t, third.ID, edge.FindAnnounced("live").GetOriginID())
}
