package announce

import (
	"iter"
	"math/bits"

	"github.com/relaymesh/relaymesh/internal/bitset"
)

// indexSet is a bit set of publications or of announcement slots. The zero value is dense, which suits a watcher of all names.
type indexSet struct {
	denseWords []uint64
	// sparseWords is nil if the set is dense. It has the words that are not zero, except that openWord replaces the one at
	// openWordIndex. The indexes of a storm are mostly consecutive, so they seldom need the map.
	sparseWords   map[uint32]uint64
	openWord      uint64
	openWordIndex uint32
	memberCount   int
}

// newSparseSet returns a set that is small for a narrow prefix, and under a byte per name for a wide one.
func newSparseSet() indexSet { return indexSet{sparseWords: map[uint32]uint64{}} }

func (s *indexSet) countBytes() int {
	const denseWordBytes, sparseWordBytes = 8, 32
	return cap(s.denseWords)*denseWordBytes + len(s.sparseWords)*sparseWordBytes
}

func (s *indexSet) storeOpenWord() {
	if s.openWord == 0 {
		delete(s.sparseWords, s.openWordIndex)
	} else {
		s.sparseWords[s.openWordIndex] = s.openWord
	}
}

// setMember adds or removes index, and reports whether that changed the set.
func (s *indexSet) setMember(index uint32, isMember bool) bool {
	wordIndex, bit, word := index/64, uint64(1)<<(index%64), &s.openWord
	if s.sparseWords == nil {
		for len(s.denseWords) <= int(wordIndex) {
			s.denseWords = append(s.denseWords, 0)
		}
		word = &s.denseWords[wordIndex]
	} else if wordIndex != s.openWordIndex {
		s.storeOpenWord()
		s.openWord, s.openWordIndex = s.sparseWords[wordIndex], wordIndex
	}
	if (*word&bit != 0) == isMember {
		return false
	}
	if *word ^= bit; isMember {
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
		s.storeOpenWord()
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
	var word uint64
	switch {
	case int(index/64) < len(s.denseWords):
		word = s.denseWords[index/64]
	case index/64 == s.openWordIndex:
		word = s.openWord
	default:
		word = s.sparseWords[index/64]
	}
	return word>>(index%64)&1 != 0
}
