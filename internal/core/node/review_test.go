package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// countReviews returns the number of full reviews of origins that the relay runs during action.
func countReviews(relay *nodetest.Relay, action func()) int {
	before := relay.Table.GetStatistics().ReviewCount
	action()
	return int(relay.Table.GetStatistics().ReviewCount - before)
}

func TestSilentPublisherCausesNoReviewPerTickOrStamp(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish(nodetest.GenerateNames(0, 100)...)
	silent := origin.AddPublisher()
	silent.Publish("silent")
	m.AdvanceTime(5 * time.Second)

	silent.IsSilent = true
	reviewCount := countReviews(edge, func() { m.AdvanceTime(timing.Lease + 3*time.Second) })
	require.Nil(t, edge.FindAnnounced("silent"))
	require.LessOrEqual(t, reviewCount, 4, "for the withdrawal, the expiry and their timers")

	silent.IsSilent = false
	m.AdvanceUntil(time.Second, "the name has started again", func() bool { return edge.FindAnnounced("silent") != nil })
}

func TestStampThatEndsAWaitCausesNoFullReview(t *testing.T) {
	m, names := nodetest.NewPath(t, 2, false), nodetest.GenerateNames(0, 10)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish("other")
	origin.Publish(names...)
	m.AdvanceTime(5 * time.Second)
	origin.Unpublish(names...)
	m.AdvanceStep()

	reviewCount := countReviews(edge, func() {
		origin.Publish(names...)
		require.Equal(t, len(names), edge.Table.GetStatistics().WaitingCount)
		m.AdvanceUntil(time.Second, "the names have passed their gates", func() bool { return edge.CountAnnounced() == 1+len(names) })
	})
	require.Zero(t, reviewCount)
}

func TestWithdrawnEntriesAreFoundAfterACompaction(t *testing.T) {
	m, names := nodetest.NewPath(t, 2, false), nodetest.GenerateNames(0, 1000)
	origin, edge := m.Relays[0], m.Relays[1]
	origin.Publish(names...)
	origin.Publish("other")
	silent := origin.AddPublisher()
	silent.Publish("silent")
	m.AdvanceTime(5 * time.Second)
	origin.Unpublish(names...)
	m.AdvanceTime(timing.Retention - 2500*time.Millisecond)

	silent.IsSilent = true
	m.AdvanceUntil(4*time.Second, "the tombstones have been freed", func() bool { return edge.Table.GetStatistics().TombstoneCount == 0 })
	require.Equal(t, 1, edge.Table.GetStatistics().UnroutedCount)
	m.AdvanceTime(timing.Lease)
	require.Equal(t, 1, edge.Table.GetStatistics().UncountedCount)

	silent.IsSilent = false
	m.AdvanceUntil(time.Second, "the name has started again", func() bool { return edge.FindAnnounced("silent") != nil })
	require.Zero(t, edge.Table.GetStatistics().UncountedCount)
}
