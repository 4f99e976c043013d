package media

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The reference implementation is a bit mask of 8 groups with 4 positions each.
func TestRangeSetMatchesABitMask(t *testing.T) {
	convertToMask := func(ranges ...Range) (mask uint64) {
		for _, r := range ranges {
			mask |= ^uint64(0) << (r.Start.Group*4 + r.Start.Index) &^ (^uint64(0) << (r.End.Group*4 + r.End.Index))
		}
		return mask
	}
	random := rand.New(rand.NewPCG(1, 2))
	var sets [2]RangeSet
	var masks [2]uint64
	for range 20_000 {
		drawn := Range{Position{random.Uint64N(8), random.Uint64N(4)}, Position{random.Uint64N(8), random.Uint64N(4)}}
		index, drawnMask := random.IntN(2), convertToMask(drawn)
		require.Equal(t, masks[index]&drawnMask != 0, sets[index].Overlaps(drawn))
		require.Equal(t, drawnMask&^masks[index] == 0, sets[index].Covers(drawn))
		require.Equal(t, masks[index]&convertToMask(Range{drawn.Start, drawn.Start.GetNextIndex()}) != 0, sets[index].Contains(drawn.Start))
		if random.IntN(2) == 0 {
			sets[index].Add(drawn)
			masks[index] |= drawnMask
		} else {
			sets[index].Remove(drawn)
			masks[index] &^= drawnMask
		}
		actual := []RangeSet{sets[index], sets[0].Intersect(sets[1]), sets[0].Subtract(sets[1])}
		for resultIndex, expected := range []uint64{masks[index], masks[0] & masks[1], masks[0] &^ masks[1]} {
			require.True(t, actual[resultIndex].IsValid())
			require.Equal(t, expected, convertToMask(actual[resultIndex]...))
		}
	}
}
