//go:build interop

package moqrelay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Both borders lose their routes and then repeat their announcements, so M moves its subscriptions between them.
func TestRerouteBeforeTwoBordersEndsNothingAndLosesNoGroup(t *testing.T) {
	t.Parallel()
	m := startMesh(t, meshOptions{oneWayDelay: 10 * time.Millisecond}, "a-g-b-M-c", "a-x-g-d-M")
	observers := m.startObservers("M", "c")
	require.Zero(t, m.countGroupsLostAtCut(m.openPublisher("a"), "g-a"))
	if !restartsOnRouteChange {
		observers.requireNoFurtherEvent(1, 0, "x")
	}
	observers.subscribeTrack("x")()
}
