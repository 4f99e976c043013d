package v1

import (
	"cmp"
	"iter"
	"slices"
)

// StreamLeasedIDs is a private stream type: a StreamLeasedAnnounce whose Actives are lists of publication IDs without names.
const StreamLeasedIDs = 0x24

// OriginAndID identifies a publication that is in a live set.
type OriginAndID struct{ OriginID, ID uint64 }

// AppendIDLists sorts started, and appends Actives whose hop lists are an origin, an ID and the differences to the next IDs.
func AppendIDLists(buffer []byte, started []OriginAndID) []byte {
	slices.SortFunc(started, func(a, b OriginAndID) int {
		return cmp.Or(cmp.Compare(a.OriginID, b.OriginID), cmp.Compare(a.ID, b.ID))
	})
	for hops := make([]uint64, 0, MaxHopCount); len(started) > 0; {
		hops = append(hops[:0], started[0].OriginID)
		for previousID := uint64(0); len(started) > 0 && started[0].OriginID == hops[0] && len(hops) < MaxHopCount; started = started[1:] {
			hops, previousID = append(hops, started[0].ID-previousID), started[0].ID
		}
		buffer = AppendAnnounce(buffer, true, nil, hops)
	}
	return buffer
}

// IterateIDList yields the publications in the hop list of such an Active.
func IterateIDList(hops []uint64) iter.Seq[OriginAndID] {
	return func(yield func(OriginAndID) bool) {
		var id uint64
		for index := 1; index < len(hops); index++ {
			if id += hops[index]; !yield(OriginAndID{hops[0], id}) {
				return
			}
		}
	}
}
