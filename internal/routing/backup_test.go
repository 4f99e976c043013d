package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverdueProbeRequestsBackupsUnlessShortOfCPU(t *testing.T) {
	for tickDelay, expected := range map[time.Duration]bool{0: true, 2 * lateTickDelay: false} {
		table := newTestTable(1)
		upstream, other := addTestPeer(table, 2), addTestPeer(table, 3)
		upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
		claimWithProof(upstream, testOriginID, 2)
		takeRequest := func() bool {
			return slices.ContainsFunc(other.TakeDistances(nil, true), func(distance Distance) bool { return distance.NeedsBackups })
		}
		for table.now < leaseDuration {
			table.SetTime(table.now + tickDelay)
			advanceTick(table)
		}
		require.Equal(t, expected, takeRequest(), "tickDelay %v", tickDelay)

		claimWithProof(upstream, testOriginID, 2)
		advanceTick(table)
		require.False(t, takeRequest(), "the probe has been answered")
		require.Empty(t, table.backupTrees)
	}
}

func TestBackupRequestReleasesWithheldClaimUnlessShortOfCPU(t *testing.T) {
	for tickDelay, expected := range map[time.Duration]bool{0: true, 2 * lateTickDelay: false} {
		table := newTestTable(1)
		upstream, other := addTestPeer(table, 2), addTestPeer(table, 3)
		upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
		other.HandleDistance(Distance{OriginID: testOriginID, Cost: 20, Depth: 2})
		claimWithProof(upstream, testOriginID, 2)
		claimWithProof(other, testOriginID, 3)
		for range 2 {
			table.SetTime(table.now + tickDelay)
			advanceTick(table)
		}
		require.False(t, other.TakeUpdate(new(Update), ScopeAll))

		other.HandleDistance(Distance{OriginID: testOriginID, Cost: 20, Depth: 2, NeedsBackups: true})
		table.Review()
		require.Equal(t, expected, other.TakeUpdate(new(Update), queueClaims), "tickDelay %v", tickDelay)
	}
}

func TestAnswerThatDriftDatesEarlyDisplacesAStaleRoute(t *testing.T) {
	table := newTestTable(1)
	upstream, other := addTestPeer(table, 2), addTestPeer(table, 3)
	stale, backup := claimWithProof(upstream, testOriginID, 2), claimWithProof(other, testOriginID, 4, 3)
	for !stale.isStale {
		advanceTick(table)
	}
	probes := other.TakeProbes(nil)
	require.Len(t, probes, 1)
	provenAt := stale.provenAt + proofTimeout - driftTolerance/2
	other.HandleProof(Proof{Key: probes[0].Key, ProvenAt: provenAt, HeardAt: provenAt})
	require.Equal(t, backup.hops, table.GetHops(table.FindName([]byte("x"))))
}
