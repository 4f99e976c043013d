package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/cpuload"
)

func TestLeaseReportDoesNotVisitTheLaggingPublicationsOfOtherPrefixes(t *testing.T) {
	const reportCount = 10_000
	m := nodetest.NewPath(t, 1, false)
	origin, large := m.Relays[0], m.Relays[0].AddPublisher()
	origin.Publish("watched/live")
	large.Publish(append(nodetest.GenerateNames(0, 100_000), "watched/silent")...)
	watcher := origin.AddWatcher("watched")
	require.Len(t, watcher.ReadEvents(), 2)
	large.IsSilent = true
	m.AdvanceTime(3 * time.Second)

	reporter, sources := &leaseReporter{relay: &Relay{node: origin.Node}, heardAt: map[uint64]timing.Time{}}, []*announce.Watcher{watcher.Watcher}
	startCPUTime := cpuload.ReadCPUTime()
	for range reportCount {
		leases := reporter.appendOriginLeasesLocked(nil, origin.ID, sources, m.Now)
		require.Len(t, leases, 2)
		require.Equal(t, origin.FindAnnounced("watched/silent").ID, leases[0].PublicationID)
	}
	require.Less(t, cpuload.ReadCPUTime()-startCPUTime, 2*time.Second, "%d reports", reportCount)
}
