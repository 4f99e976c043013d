package publisher

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedIDsNeverRepeatInBoundedMemory(t *testing.T) {
	var reserved reservedIDs
	random, isUsed := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for range 20 * maxReservedRanges {
		minID := minPublicationID + random.Uint64N(1<<22)
		id := reserved.reserveID(minID, 1+random.Uint64N(64), random)
		if isUsed[id] || id <= minID || id%idStride != reservedIDBit {
			t.Fatalf("reserveID(%d) returned %d, which was returned before: %t", minID, id, isUsed[id])
		}
		isUsed[id] = true
		require.LessOrEqual(t, len(reserved), maxReservedRanges)
	}
}
