package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProofsAreLateOnlyBeyondTheHeartbeatsOfTheirChain(t *testing.T) {
	longHops := []uint64{testOriginID, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 2}
	for name, test := range map[string]struct {
		hops     []uint64
		proofAge time.Duration // 0 if a reroute reaches the chain before any proof.
		expected bool
	}{
		"short chain":    {[]uint64{testOriginID, 2}, 2 * time.Second, true},
		"long chain":     {longHops, 2 * time.Second, false},
		"long and later": {longHops, 3 * time.Second, true},
		"no proof yet":   {[]uint64{testOriginID, 2}, 0, false},
	} {
		table := newTestTable(1)
		upstream := addTestPeer(table, 2)
		for table.now < leaseDuration {
			table.SetTime(table.now + 2*lateTickDelay)
			advanceTick(table)
		}
		claimWithProof(upstream, testOriginID, 3, 2)
		path := upstream.CheckPath(test.hops)
		if provenAt := table.now - test.proofAge; test.proofAge > 0 {
			upstream.HandleProof(Proof{Key: path.chain.upstreamKey, ProvenAt: provenAt, HeardAt: provenAt})
		}
		upstream.HandleClaim(table.FindName([]byte("x")), path, false)
		advanceTick(table)
		require.True(t, table.IsShortOfCPU())
		require.Equal(t, test.expected, table.AreProofsLate(), name)
	}
}
