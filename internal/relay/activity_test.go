package relay_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
)

func (r *testRelay) getAudience(name string) activity.Group {
	audience, err := r.GetAudience(r.t.Context(), activity.AudienceQuery{Prefix: name})
	assert.NoError(r.t, err)
	return audience.Total
}

func TestEachVersionIsCountedAndBlocked(t *testing.T) {
	runVirtualCases(t, clientVersions, func(t *testing.T, version clientVersion) {
		r, watcher := startRelay(t, "relay"), newObserver(t)
		completed, completedViewer, blockedViewer := &numberedTrack{}, &numberedViewer{}, &numberedViewer{}
		version.publish(t, r.GetClientAddress(), "completed", completed)
		version.publish(t, r.GetClientAddress(), "blocked", &numberedTrack{})
		subscribe := version.connectViewer(t, r.GetClientAddress(), watcher)
		watcher.waitForActiveCount(2)
		subscribe("completed", completedViewer)
		subscribe("blocked", blockedViewer)
		completedViewer.waitForNumber(t, 12)
		blockedViewer.waitForNumber(t, 12)
		waitUntilEqual(t, []int{1, 1}, func() []int { return []int{r.getAudience("completed").Viewers, r.getAudience("blocked").Viewers} })
		waitUntil(t, "the history has the publisher", func() bool {
			entries := r.getRoute("blocked").HistoryEntries
			return len(entries) > 0 && entries[len(entries)-1].Outcome == admin.OutcomeLive && entries[len(entries)-1].Publisher != nil
		})

		completed.isCompleted.Store(true)
		waitUntil(t, "the subscription ends", func() bool { return completedViewer.getEnd() != nil })
		var receivedBytes uint64
		for _, number := range completedViewer.listNumbers() {
			receivedBytes += uint64(len(strconv.Itoa(number)))
		}
		assert.Equal(t, receivedBytes, r.getAudience("completed").Bytes)

		r.setBlockedNames("blocked")
		watcher.waitForActiveCount(1)
		waitUntilEqual(t, 0, func() int { return r.getAudience("blocked").Viewers })
		require.Equal(t, 1, r.getStatus().Counts.LocalPublications)
		require.EqualValues(t, 1, r.getStatus().Counters.RefusedClaims["client_blocked_name"])
	})
}
