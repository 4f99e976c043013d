package claims_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestLargeTableExpiresInConsecutiveRounds(t *testing.T) {
	const nameCount, maxRoundEndCount = 140_000, 70_000
	m := nodetest.NewMesh(t, 1)
	r := m.Relays[0]
	r.Publish(nodetest.GenerateNames(0, nameCount)...)
	r.IsSilent = true
	var previousCount uint64
	endTimes := map[timing.Time]bool{}
	r.OnRound = func() {
		if count := r.Announcer.GetStatistics().FaultEndCount; count > previousCount {
			require.Less(t, count-previousCount, uint64(maxRoundEndCount))
			previousCount, endTimes[m.Now] = count, true
		}
	}
	m.AdvanceTime(timing.Lease + timing.Tick)
	require.Zero(t, r.CountAnnounced())
	require.Len(t, endTimes, 1, "no round waits for a timeout")
}
