package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Each standby of a route requests evidence in the same review, so a request that visits the route's members makes that review quadratic.
func TestCostOfAnEvidenceRequestDoesNotGrowWithTheRoute(t *testing.T) {
	measureRequests := func(nameCount int) time.Duration {
		m, names := nodetest.NewPath(t, 2, false), nodetest.GenerateNames(0, nameCount)
		m.Relays[0].Publish(names...)
		m.AdvanceUntil(10*time.Second, "the table", func() bool { return m.Relays[1].CountAnnounced() == nameCount })
		m.AdvanceTime(time.Second)
		publication, minDuration := m.Relays[1].FindAnnounced(names[0]), time.Hour
		for range 50 {
			startTime := time.Now()
			for range 1000 {
				publication.RequestEvidence(timing.Never)
			}
			minDuration = min(minDuration, time.Since(startTime))
		}
		return minDuration
	}
	require.Less(t, measureRequests(50_000), 8*measureRequests(1))
}
