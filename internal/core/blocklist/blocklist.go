// Package blocklist matches broadcast names against the prefixes that the operator has blocked.
package blocklist

import (
	"math/bits"
	"slices"
	"strings"
)

// filterBitsPerPrefix makes the filter pass about one in 256 of the prefixes that are not blocked.
const filterBitsPerPrefix = 256

// List is an immutable set of name prefixes, which match whole segments. A nil List is empty.
// Every relay tests every start, so a filter spares almost all names the map.
type List struct {
	prefixes    map[string]struct{}
	lengths     []int // The distinct lengths of prefixes, ascending.
	filter      []uint64
	filterShift int
}

// New returns the list of prefixes, which must be normalized and not empty. It returns nil for none.
func New(prefixes []string) *List {
	if len(prefixes) == 0 {
		return nil
	}
	indexBits := bits.Len(uint(len(prefixes)*filterBitsPerPrefix - 1))
	l := &List{prefixes: make(map[string]struct{}, len(prefixes)), filter: make([]uint64, 1<<indexBits/64), filterShift: 64 - indexBits}
	for _, prefix := range prefixes {
		index := hashPrefix(prefix) >> l.filterShift
		l.filter[index/64] |= 1 << (index % 64)
		l.prefixes[prefix], l.lengths = struct{}{}, append(l.lengths, len(prefix))
	}
	slices.Sort(l.lengths)
	l.lengths = slices.Clone(slices.Compact(l.lengths))
	return l
}

// CountPrefixes returns the number of distinct prefixes.
func (l *List) CountPrefixes() int {
	if l == nil {
		return 0
	}
	return len(l.prefixes)
}

// MatchesName reports whether name equals a prefix of the list or lies under one.
func (l *List) MatchesName(name string) bool { return l != nil && l.matchPrefixes(name) }

// matchPrefixes visits the lengths of a short list, and otherwise the segments of name.
func (l *List) matchPrefixes(name string) bool {
	const maxVisitedLengths = 8
	if len(l.lengths) <= maxVisitedLengths {
		for _, length := range l.lengths {
			if (length == len(name) || length < len(name) && name[length] == '/') && l.hasPrefix(name[:length]) {
				return true
			}
		}
		return false
	}
	for end := 0; ; end++ {
		segmentLength := strings.IndexByte(name[end:], '/')
		if segmentLength < 0 {
			return l.hasPrefix(name)
		}
		if end += segmentLength; l.hasPrefix(name[:end]) {
			return true
		}
	}
}

func (l *List) hasPrefix(prefix string) bool {
	if index := hashPrefix(prefix) >> l.filterShift; l.filter[index/64]&(1<<(index%64)) == 0 {
		return false
	}
	_, isListed := l.prefixes[prefix]
	return isListed
}

// hashPrefix reads the length and at most 24 bytes: those at the start, in the middle and at the end.
func hashPrefix(prefix string) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(len(prefix))
	if len(prefix) < 8 {
		for index := range len(prefix) {
			hash = hash<<8 | uint64(prefix[index])
		}
		return hash * multiplier
	}
	lastOffset := len(prefix) - 8
	hash = bits.RotateLeft64((hash^readWord(prefix))*multiplier, 32)
	hash = bits.RotateLeft64((hash^readWord(prefix[lastOffset/2:]))*multiplier, 32)
	return (hash ^ readWord(prefix[lastOffset:])) * multiplier
}

func readWord(text string) uint64 {
	_ = text[7]
	return uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
		uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
}
