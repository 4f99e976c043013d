package names_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/names"
)

func TestSpansFollowTheirEntriesThroughCompactions(t *testing.T) {
	random, expectedIDs := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	var log names.Log
	var spans names.Spans
	compactionCount := 0
	for id := uint64(1); id < 20_000; id++ {
		log.AppendEntry(names.Entry{ID: id, Handle: uint32(id)})
		start := random.Uint32N(log.GetLength())
		end := min(start+random.Uint32N(4), log.GetLength())
		spans.AddRange(start, end)
		for _, e := range log.Entries[start:end] {
			expectedIDs[e.ID] = true
		}
		for range 3 {
			if position := random.Uint32N(log.GetLength()); log.Entries[position].Handle != 0 && log.CountEntries() > 200 {
				delete(expectedIDs, log.Entries[position].ID)
				log.RemoveEntry(position)
			}
		}
		remapping := log.Compact()
		if remapping == nil {
			continue
		}
		compactionCount++
		spans.ApplyRemapping(remapping)
		delete(expectedIDs, 0)
		require.Len(t, log.Entries, log.CountEntries())
		require.Len(t, expectedIDs, spans.CountPositions())
		for position, e := range log.Entries {
			require.Equal(t, expectedIDs[e.ID], spans.HasPosition(uint32(position)))
		}
		for position := range spans.TakePositions() {
			if position > 100 {
				break
			}
			require.Equal(t, slices.Min(slices.Collect(maps.Keys(expectedIDs))), log.Entries[position].ID)
			delete(expectedIDs, log.Entries[position].ID)
		}
	}
	require.Greater(t, compactionCount, 50)
}

func TestPoolTakesTheLowestIndexAndShrinks(t *testing.T) {
	var pool names.Pool[int]
	for expected := range uint32(1000) {
		require.Equal(t, expected, pool.AllocateValue())
		*pool.GetValue(expected) = 1
	}
	for index := uint32(3); index < 1000; index++ {
		pool.ReleaseValue(index)
	}
	require.Less(t, pool.GetIndexLimit(), uint32(300))
	require.Equal(t, []bool{true, false, false}, []bool{pool.IsAllocated(2), pool.IsAllocated(3), pool.IsAllocated(999)})
	require.Equal(t, uint32(3), pool.AllocateValue())
	require.Zero(t, *pool.GetValue(3))
}

func TestIndexFindsCollidingHashesAfterRemovals(t *testing.T) {
	index, random, hashes := names.NewIndex(), rand.New(rand.NewPCG(1, 1)), make([]uint32, 5000)
	for position := range hashes {
		hashes[position] = -random.Uint32N(4000) // The probe sequences wrap around.
		index.AddHandle(hashes[position], uint32(position)+1)
	}
	for _, position := range random.Perm(len(hashes)) {
		require.Contains(t, slices.Collect(index.IterateHandles(hashes[position])), uint32(position)+1)
		index.RemoveHandle(hashes[position], uint32(position)+1)
		require.NotContains(t, slices.Collect(index.IterateHandles(hashes[position])), uint32(position)+1)
	}
}

func TestArenaKeepsNamesAndTagsThroughACompaction(t *testing.T) {
	var arena names.Arena
	formatName := func(index int) string { return strings.Repeat(string(rune('a'+index%26)), index%1025) }
	references := make([]names.Reference, 5000)
	for index := range references {
		references[index] = arena.AddName([]byte(formatName(index)), uint64(index))
	}
	releasedName := arena.GetName(references[101])
	for index, reference := range references {
		if index%10 != 0 {
			arena.ReleaseName(reference)
		}
	}
	require.True(t, arena.NeedsCompaction())
	for index := 0; index < len(references); index += 10 {
		moved := arena.CompactName(references[index])
		require.Equal(t, formatName(index), arena.GetName(moved))
		require.EqualValues(t, index, arena.GetTag(moved))
	}
	require.False(t, arena.NeedsCompaction())
	require.Equal(t, formatName(101), releasedName)
}

func TestReservedIndexDoesNotGrow(t *testing.T) {
	const handleCount = 10_000
	index := names.NewIndex()
	index.ReserveHandles(handleCount)
	for handle := range uint32(handleCount) {
		require.False(t, index.IsFull())
		index.AddHandle(handle*2654435761, handle+1)
	}
}
