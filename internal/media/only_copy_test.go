package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A drain polls IsSendingOnlyCopy between any two steps of the event loop, and exits at the first false.
func TestOriginIsSendingItsOnlyCopyBetweenTheLastRecordAndTheResult(t *testing.T) {
	p := newIdlePath(t)
	adapter := p.origin.AddViewer(ViewerConfig{Track: testTrack})
	adapter.SetAnnounced(p.publisher.publication)
	p.runUntilIdle()
	p.publisher.writeGroups(2, 10)
	p.publisher.completeAndExit(p.origin)
	for event := (Event{}); event.Kind != EventResult; event, _ = adapter.TakeEvent() {
		p.advanceTime(testStep)
		require.True(t, p.origin.IsSendingOnlyCopy(), "after the event %v", event)
	}
	adapter.SetSending(true)
	require.True(t, p.origin.IsSendingOnlyCopy())
	adapter.Close()
	require.False(t, p.origin.IsSendingOnlyCopy())
}
