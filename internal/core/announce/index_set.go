package announce

import (
	"iter"
	"math/bits"

	"github.com/relaymesh/relaymesh/internal/bitset"
)

// indexSet is a bit set of publications. The zero value is dense, which suits a watcher of all names.
type indexSet struct {
	denseWords  []uint64
	sparseWords map[uint32]uint64 // The words that are not zero, or nil if the set is dense.
	memberCount int
}

// newSparseSet returns a set that is small for a narrow prefix, and under a byte per name for a wide one.
func newSparseSet() indexSet { return indexSet{sparseWords: map[uint32]uint64{}} }

// setMember adds or removes index, and reports whether that changed the set.
func (s *indexSet) setMember(index uint32, isMember bool) bool {
	wordIndex, bit := index/64, uint64(1)<<(index%64)
	var word uint64
	if s.sparseWords != nil {
		word = s.sparseWords[wordIndex]
	} else {
		for len(s.denseWords) <= int(wordIndex) {
			s.denseWords = append(s.denseWords, 0)
		}
		word = s.denseWords[wordIndex]
	}
	switch {
	case (word&bit != 0) == isMember:
		return false
	case s.sparseWords == nil:
		s.denseWords[wordIndex] = word ^ bit
	case word == bit:
		delete(s.sparseWords, wordIndex)
	default:
		s.sparseWords[wordIndex] = word ^ bit
	}
	if isMember {
		s.memberCount++
	} else {
		s.memberCount--
	}
	return true
}

// iterateIndexes yields the members in any order.
func (s *indexSet) iterateIndexes() iter.Seq[uint32] {
	if s.sparseWords == nil {
		return bitset.Set(s.denseWords).IterateMembers()
	}
	return func(yield func(uint32) bool) {
		for wordIndex, word := range s.sparseWords {
			for ; word != 0; word &= word - 1 {
				if !yield(wordIndex*64 + uint32(bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// addIndex reports whether index was absent.
func (s *indexSet) addIndex(index uint32) bool { return s.setMember(index, true) }

// removeIndex reports whether index was present.
func (s *indexSet) removeIndex(index uint32) bool { return s.setMember(index, false) }

func (s *indexSet) hasIndex(index uint32) bool {
	word := s.sparseWords[index/64]
	if int(index/64) < len(s.denseWords) {
		word = s.denseWords[index/64]
	}
	return word>>(index%64)&1 != 0
}
