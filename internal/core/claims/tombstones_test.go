package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// The churn would leave 12,000 tombstones at each relay.
func TestChurnLosesOnlyTheTombstonesOfItsOriginAtTheMemoryLimit(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const batchSize, maxTombstoneCount, tombstoneBytes = 200, 1500, 300
		m := nodetest.NewMesh(t, 0)
		for index := range 3 {
			if m.AddRelay(node.Config{MaxTombstoneBytes: maxTombstoneCount * tombstoneBytes}); index > 0 {
				m.AddLink(index-1, index, isV1)
			}
		}
		churning, transit, quiet := m.Relays[0], m.Relays[1], m.Relays[2]
		m.AdvanceTime(2 * time.Second)
		watcher, batchCount, eventCount := quiet.AddWatcher("events"), 0, 0
		runChurn := func(duration time.Duration) (peakCount int) {
			for range duration / timing.Tick {
				names := nodetest.GenerateNames(batchCount*batchSize, batchSize)
				churning.Publish(names...)
				m.AdvanceTime(timing.Tick)
				eventCount += len(watcher.ReadEvents())
				churning.Unpublish(names...)
				batchCount, eventCount = batchCount+1, eventCount+len(watcher.ReadEvents())
				for _, r := range m.Relays {
					peakCount = max(peakCount, r.Table.GetStatistics().TombstoneCount)
				}
			}
			return peakCount
		}
		runChurn(5 * time.Second)
		transit.Announcer.SetSubscribed("subscribed", true)
		churning.Publish("subscribed")
		quiet.Publish("quiet")
		churning.Unpublish("subscribed")
		quiet.Unpublish("quiet")
		require.Less(t, runChurn(timing.Retention-time.Second), maxTombstoneCount+3*batchSize)
		require.Equal(t, 2*batchCount*batchSize, eventCount)
		for _, name := range []string{"subscribed", "quiet"} {
			require.True(t, transit.Table.FindName([]byte(name)).IsEnded(), name)
		}
	})
}

func TestNameThatRestartsInALoopDelaysNoOtherStart(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	for range 44 {
		m.Relays[0].Publish("restarting")
		m.AdvanceTime(timing.Tick + nodetest.Step)
		m.Relays[0].Unpublish("restarting")
	}
	m.Relays[0].Publish("restarting", "other")
	for _, r := range m.Relays {
		require.NotNil(t, r.FindAnnounced("other"))
	}
}
