package names

import "math/bits"

const pageSize = 256

// Pool allocates values in pages, so that they are adjacent and growth copies nothing. It
// takes the lowest free index, so the last pages empty when the pool shrinks. The zero value is empty.
type Pool[Value any] struct {
	pages [][]Value // Nil for an empty page. A pointer to an array would cost a load of its first byte at each use.
	usage []pageUsage
	spare []Value // The last page that was emptied.
	// firstFreePage is at most the index of the first page that is not full.
	firstFreePage int
	valueCount    int
}

type pageUsage [pageSize / 64]uint64

// CountValues returns the number of allocated values.
func (p *Pool[Value]) CountValues() int { return p.valueCount }

// GetIndexLimit returns a number above each allocated index.
func (p *Pool[Value]) GetIndexLimit() uint32 { return uint32(len(p.pages) * pageSize) }

// GetValue returns an allocated value.
func (p *Pool[Value]) GetValue(index uint32) *Value { return &p.pages[index/pageSize][index%pageSize] }

// IsAllocated accepts any index.
func (p *Pool[Value]) IsAllocated(index uint32) bool {
	return index < p.GetIndexLimit() && p.usage[index/pageSize][index%pageSize/64]>>(index%64)&1 != 0
}

// AllocateValue returns the index of a zero value.
func (p *Pool[Value]) AllocateValue() uint32 {
	for p.valueCount++; ; p.firstFreePage++ {
		pageIndex := p.firstFreePage
		if pageIndex == len(p.pages) {
			p.pages, p.usage = append(p.pages, nil), append(p.usage, pageUsage{})
		}
		if p.pages[pageIndex] == nil {
			if p.pages[pageIndex], p.spare = p.spare, nil; p.pages[pageIndex] == nil {
				p.pages[pageIndex] = make([]Value, pageSize)
			}
		}
		for wordIndex, word := range &p.usage[pageIndex] {
			if bit := bits.TrailingZeros64(^word); bit < 64 {
				p.usage[pageIndex][wordIndex] |= 1 << bit
				return uint32(pageIndex*pageSize + wordIndex*64 + bit)
			}
		}
	}
}

// ReleaseValue reverses AllocateValue.
func (p *Pool[Value]) ReleaseValue(index uint32) {
	var zero Value
	pageIndex := int(index / pageSize)
	*p.GetValue(index), p.firstFreePage, p.valueCount = zero, min(p.firstFreePage, pageIndex), p.valueCount-1
	if p.usage[pageIndex][index%pageSize/64] &^= 1 << (index % 64); p.usage[pageIndex] == (pageUsage{}) {
		p.spare, p.pages[pageIndex] = p.pages[pageIndex], nil
	}
	for last := len(p.pages) - 1; last >= 0 && p.pages[last] == nil; last-- {
		p.pages, p.usage = p.pages[:last], p.usage[:last]
	}
}
