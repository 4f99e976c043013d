package bitset_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/bitset"
)

const memberLimit = 200

// model is the reference implementation.
type model [memberLimit]bool

func (m model) listMembers(first uint32) (members []uint32) {
	for member := first; member < memberLimit; member++ {
		if m[member] {
			members = append(members, member)
		}
	}
	return members
}

func combineModels(a, b model, operator func(a, b bool) bool) (result model) {
	for member := range result {
		result[member] = operator(a[member], b[member])
	}
	return result
}

// generateSet varies the number of words and the density, and may leave trailing words empty.
func generateSet(random *rand.Rand) (set bitset.Set, expected model) {
	limit := 1 + random.Uint32N(memberLimit)
	for range random.IntN(1 << random.IntN(9)) {
		member := random.Uint32N(limit)
		if set.Add(member); random.IntN(3) == 0 {
			set.Remove(member)
			expected[member] = false
		} else {
			expected[member] = true
		}
	}
	return set, expected
}

func TestOperationsMatchTheModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	and, andNot := func(a, b bool) bool { return a && b }, func(a, b bool) bool { return a && !b }
	for range 2000 {
		a, modelA := generateSet(random)
		b, modelB := generateSet(random)
		requireResult := func(apply func(*bitset.Set, bitset.Set), operator func(a, b bool) bool) {
			t.Helper()
			result := bitset.Set{1, 2, 3, 4, 5} // Its words must not return when the set grows again.
			result.Assign(a)
			apply(&result, b)
			require.Equal(t, combineModels(modelA, modelB, operator).listMembers(0), slices.Collect(result.IterateMembers()))
		}
		requireResult((*bitset.Set).AddAll, func(a, b bool) bool { return a || b })
		requireResult((*bitset.Set).ToggleAll, func(a, b bool) bool { return a != b })
		requireResult((*bitset.Set).RemoveAll, andNot)
		requireResult((*bitset.Set).RetainAll, and)
		require.Equal(t, combineModels(modelA, modelB, and) != model{}, a.Intersects(b))
		require.Equal(t, combineModels(modelA, modelB, andNot) == model{}, a.IsSubsetOf(b))
		require.Equal(t, modelA == model{}, a.IsEmpty())
		require.Len(t, modelA.listMembers(0), a.CountMembers())

		member := random.Uint32N(memberLimit)
		require.Equal(t, modelA.listMembers(member), slices.Collect(a.IterateFrom(member)))
		require.Equal(t, modelA[member], a.Contains(member))
		require.Equal(t, modelA[member], a.Remove(member))
	}
}

func TestIterationAllowsRemovalOfTheYieldedMember(t *testing.T) {
	var set bitset.Set
	expected := []uint32{0, 1, 63, 64, 191}
	for _, member := range expected {
		set.Add(member)
	}
	var actual []uint32
	for member := range set.IterateMembers() {
		actual = append(actual, member)
		set.Remove(member)
	}
	require.Equal(t, expected, actual)
	require.True(t, set.IsEmpty())
}
