package claims

import (
	"maps"
	"slices"
)

// The memory guard refuses clients while the heap is large, so a table that has become small returns its memory.

// emptyPage replaces each page without publications. It is never written.
var emptyPage = make([]Publication, pageSize)

// allocatePublication returns free memory, with its Index set.
func (s *store) allocatePublication() *Publication {
	index := takeIndex(&s.freeIndexes, s.indexLimit)
	pageIndex := index / pageSize
	if s.indexLimit = max(s.indexLimit, index+1); int(pageIndex) == len(s.pages) {
		s.pages, s.pageUseCounts = append(s.pages, nil), append(s.pageUseCounts, 0)
	}
	if s.pageUseCounts[pageIndex]++; s.pageUseCounts[pageIndex] == 1 {
		s.pages[pageIndex] = make([]Publication, pageSize)
	}
	p := s.getByHandle(index + 1)
	p.Index = index
	return p
}

func (s *store) releasePublication(p *Publication) {
	pageIndex := p.Index / pageSize
	s.freeIndexes, *p = append(s.freeIndexes, p.Index), Publication{}
	if s.pageUseCounts[pageIndex]--; s.pageUseCounts[pageIndex] == 0 {
		s.pages[pageIndex] = emptyPage
	}
}

// trimIndexes removes the free indexes that directly precede limit, and returns the new limit. takeIndex then returns the lowest first.
func trimIndexes(freeIndexes *[]uint32, limit uint32) uint32 {
	isFree := make([]bool, limit)
	for _, index := range *freeIndexes {
		isFree[index] = true
	}
	for limit > 0 && isFree[limit-1] {
		limit--
	}
	*freeIndexes = nil
	for index := limit; index > 0; index-- {
		if isFree[index-1] {
			*freeIndexes = append(*freeIndexes, index-1)
		}
	}
	return limit
}

// releaseMemory rebuilds the origin's lists and maps once they have fallen to a quarter of their peak. A Go map never shrinks.
func (o *origin) releaseMemory() {
	t := o.table
	if o.peakCount < 4*o.countPublications()+pageSize {
		return
	}
	if o.peakCount >= int(t.indexLimit)/16 { // This bounds the cost per publication that was freed.
		t.indexLimit = trimIndexes(&t.freeIndexes, t.indexLimit)
	}
	o.slots = slices.Concat(o.slots[:trimIndexes(&o.freeSlots, uint32(len(o.slots)))])
	o.peakCount, o.byID = o.countPublications(), maps.Collect(maps.All(o.byID))
}
