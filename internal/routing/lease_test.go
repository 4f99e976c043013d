package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseExpiresBetweenTicks(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		table := newTestTable(1)
		upstream := addTestPeer(table, 2)
		claimWithProof(upstream, testOriginID, 2)
		index := table.FindName([]byte("x"))
		for table.now+TickInterval < leaseDuration {
			if advanceTick(table); isWithdrawn && table.now == leaseDuration.Truncate(time.Second) {
				upstream.HandleWithdrawal(index)
			}
		}
		require.Equal(t, leaseDuration, table.GetNextExpiry(), "isWithdrawn %v", isWithdrawn)

		for _, now := range []Time{leaseDuration - 1, leaseDuration} {
			table.SetTime(now)
			table.ExpireLeases()
			require.Equal(t, now < leaseDuration, table.IsShown(index), "isWithdrawn %v, now %v", isWithdrawn, now)
		}
		require.Greater(t, table.GetNextExpiry(), table.now+TickInterval)
	}
}
