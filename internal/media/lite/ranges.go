package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
)

func makeOpenRange(firstGroup uint64) media.RangeSet {
	return media.RangeSet{{Start: media.Position{Group: firstGroup}, End: media.Infinity}}
}

// makeGroupRange returns the positions of the groups from first to last, inclusive.
func makeGroupRange(first, last uint64) media.Range {
	return media.Range{Start: media.Position{Group: first}, End: media.Position{Group: last + 1}}
}

// limitRanges returns a superset of ranges that has at most maxCount of them.
func limitRanges(ranges media.RangeSet, maxCount int) media.RangeSet {
	limited := slices.Clone(ranges[:min(len(ranges), maxCount)])
	limited[len(limited)-1].End = ranges[len(ranges)-1].End
	return limited
}

func keepNewestRanges(ranges media.RangeSet) media.RangeSet {
	return ranges[max(len(ranges)-media.MaxRanges, 0):]
}
