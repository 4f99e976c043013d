package routing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingStartLeavesADrainingRouteBeforeItsGate(t *testing.T) {
	table := newTestTable(1)
	draining, other := addTestPeer(table, 2), addTestPeer(table, 3)
	claimWithProof(draining, testOriginID, 2)
	detour := claimWithProof(other, testOriginID, 4, 3)
	newer := addContender(table, 1)
	advanceWithProofs(table, takeoverDelay, newer)
	claimWithProof(other, testOriginID, 4, 3)
	table.SetTime(table.now + 1)
	newer.peer.HandleEnd(newer.index)
	standby := table.FindSibling(newer.index, 1<<52)

	draining.HandleDistance(Distance{OriginID: 2, Depth: 1, IsDraining: true})
	table.Review()
	require.Equal(t, detour.hops, table.GetHops(standby))
	require.False(t, table.IsShown(standby))
}

// The peer uses none of the claims, but withholds its own until they are withdrawn.
func TestWithdrawalsForADrainNeedNoCredit(t *testing.T) {
	const nameCount = 2 * maxSpareCredit
	table := newTestTable(1)
	draining, other := addTestPeer(table, 2), addTestPeer(table, 3)
	other.SetIgnoresDrains(true)
	draining.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
	held := claimWithProof(draining, testOriginID, 2)
	for index := range nameCount - 1 {
		draining.HandleClaim(table.Insert(fmt.Append(nil, index), 1<<52), Path{chain: held}, false)
	}
	require.Len(t, takeUpdatedNames(other, ScopeAll), nameCount)
	other.HandleDistance(Distance{OriginID: testOriginID, Cost: 20, Depth: 2})
	other.HandleSubscription(ProofSubscription{Key: held.key})

	draining.HandleDistance(Distance{OriginID: 2, Depth: 1, IsDraining: true})
	table.Review()
	require.Len(t, takeUpdatedNames(other, queueClaims), nameCount)
}
