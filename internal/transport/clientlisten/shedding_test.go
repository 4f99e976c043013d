package clientlisten

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// makeCandidates gives the sessions of later arguments later start times.
func makeCandidates(groups ...[]candidate) []candidate {
	candidates := slices.Concat(groups...)
	for index := range candidates {
		candidates[index].startTime = time.Unix(int64(index), 0)
	}
	return candidates
}

func makeSessions(tenant any, count int, heldBytes int64) []candidate {
	return slices.Repeat([]candidate{{tenant: tenant, heldBytes: heldBytes, admittedBytes: connectionBytes}}, count)
}

func countByTenant(candidates []candidate) map[any]int {
	counts := map[any]int{}
	for _, c := range candidates {
		counts[c.tenant]++
	}
	return counts
}

func TestSheddingSelectsTheCredentialWithTheMostMemory(t *testing.T) {
	candidates := makeCandidates(makeSessions("cause", 20, 200<<10), makeSessions("shop", 40, watcherBytes))
	require.Equal(t, map[any]int{"cause": 7}, countByTenant(selectNewestSessions(candidates, 1.0/4, 0)))
}

func TestSheddingSelectsConnectionsWithoutASessionAndThenTheNewestOfSmallTenants(t *testing.T) {
	candidates := makeCandidates(makeSessions(nil, 1, 0), makeSessions("old", 1, 60<<10), makeSessions("new", 1, 0), makeSessions("newest", 1, 0))
	require.Equal(t, map[any]int{nil: 1, "newest": 1}, countByTenant(selectNewestSessions(candidates, 1.0/4, 0)))
}

func TestSheddingSparesSessionsThatHoldLittleOfTheExcess(t *testing.T) {
	require.Empty(t, selectNewestSessions(makeCandidates(makeSessions("shop", 40, watcherBytes)), 1.0/4, 64<<20))
}

func TestHeavySessionOfASmallTenantOutlastsThoseOfTheCause(t *testing.T) {
	candidates := makeCandidates(makeSessions("cause", 4, 8<<20), makeSessions("video", 1, 1<<20))
	require.Equal(t, map[any]int{"cause": 4}, countByTenant(selectHeavySessions(candidates, 64<<20)))
}
