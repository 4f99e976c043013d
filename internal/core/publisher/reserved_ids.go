package publisher

import (
	"math/rand/v2"
	"slices"
	"sort"
)

// maxReservedRanges bounds the memory of reservedIDs.
const maxReservedRanges = 4096

// reservedIDs covers each ID that this process has taken outside its sequence, with ranges in ascending order.
type reservedIDs []idRange

// idRange is consecutive IDs, without bulkIDBit and reservedIDBit.
type idRange struct{ first, last uint64 }

// reserveID returns an ID above minID that it has never returned. It extends a range that begins at most
// maxOffset above minID. A new range begins at a random offset, so that another process takes other IDs.
func (r *reservedIDs) reserveID(minID, maxOffset uint64, random *rand.Rand) uint64 {
	if len(*r) == maxReservedRanges {
		r.mergeNearestRanges()
	}
	ranges := *r
	index := sort.Search(len(ranges), func(index int) bool { return getNextID(ranges[index].last) > minID })
	if index == len(ranges) || ranges[index].first > getNextID(minID+maxOffset) {
		id := getNextID(minID + random.Uint64N(maxOffset))
		*r = slices.Insert(ranges, index, idRange{id, id})
		return id | reservedIDBit
	}
	for index+1 < len(ranges) && getNextID(ranges[index].last) == ranges[index+1].first {
		index++
	}
	ranges[index].last = getNextID(ranges[index].last)
	return ranges[index].last | reservedIDBit
}

// mergeNearestRanges gives up the smaller half of the gaps, so that no ID is forgotten.
func (r *reservedIDs) mergeNearestRanges() {
	ranges := *r
	gaps := make([]uint64, len(ranges)-1)
	for index := range gaps {
		gaps[index] = ranges[index+1].first - ranges[index].last
	}
	slices.Sort(gaps)
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if previous := &merged[len(merged)-1]; next.first-previous.last <= gaps[len(gaps)/2] {
			previous.last = next.last
		} else {
			merged = append(merged, next)
		}
	}
	*r = merged
}
