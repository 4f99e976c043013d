// Package bitset has sets of small integers that are a bare slice of words, so that the
// routing table can keep thousands of them and combine them without allocation.
package bitset

import (
	"iter"
	"math/bits"
)

// Set is empty if it is nil. Operands may differ in length.
type Set []uint64

func (s Set) getWord(index int) uint64 {
	if index < len(s) {
		return s[index]
	}
	return 0
}

func (s *Set) growTo(wordCount int) {
	if missing := wordCount - len(*s); missing > 0 {
		*s = append(*s, make([]uint64, missing)...)
	}
}

// Contains reports whether member is in the set.
func (s Set) Contains(member uint32) bool { return s.getWord(int(member/64))&(1<<(member%64)) != 0 }

// Add inserts member.
func (s *Set) Add(member uint32) {
	s.growTo(int(member/64) + 1)
	(*s)[member/64] |= 1 << (member % 64)
}

// Remove deletes member, and reports whether it was present.
func (s Set) Remove(member uint32) bool {
	wasPresent := s.Contains(member)
	if wasPresent {
		s[member/64] &^= 1 << (member % 64)
	}
	return wasPresent
}

// Assign replaces the set with a copy of other.
func (s *Set) Assign(other Set) { *s = append((*s)[:0], other...) }

// Clear removes all members.
func (s *Set) Clear() { *s = (*s)[:0] }

// AddAll inserts the members of other.
func (s *Set) AddAll(other Set) {
	s.growTo(len(other))
	for index, word := range other {
		(*s)[index] |= word
	}
}

// RemoveAll deletes the members of other.
func (s Set) RemoveAll(other Set) {
	for index := range min(len(s), len(other)) {
		s[index] &^= other[index]
	}
}

// RetainAll deletes the members that other lacks.
func (s Set) RetainAll(other Set) {
	for index := range s {
		s[index] &= other.getWord(index)
	}
}

// IsEmpty reports whether the set has no member.
func (s Set) IsEmpty() bool { return s.IsSubsetOf(nil) }

// IsSubsetOf reports whether other has every member of the set.
func (s Set) IsSubsetOf(other Set) bool {
	for index, word := range s {
		if word&^other.getWord(index) != 0 {
			return false
		}
	}
	return true
}

// Intersects reports whether the sets have a common member.
func (s Set) Intersects(other Set) bool {
	for index := range min(len(s), len(other)) {
		if s[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

// CountMembers returns the size of the set.
func (s Set) CountMembers() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// IterateFrom yields the members from first on, in ascending order. The caller may remove the yielded one.
func (s Set) IterateFrom(first uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		mask := ^uint64(0) << (first % 64)
		for index := int(first / 64); index < len(s); index, mask = index+1, ^uint64(0) {
			for word := s[index] & mask; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// IterateMembers yields all members, like IterateFrom.
func (s Set) IterateMembers() iter.Seq[uint32] { return s.IterateFrom(0) }

// IterateCyclically yields the members from first on, and then those below it.
func (s Set) IterateCyclically(first uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for member := range s.IterateFrom(first) {
			if !yield(member) {
				return
			}
		}
		for member := range s.IterateMembers() {
			if member >= first || !yield(member) {
				return
			}
		}
	}
}

// ToggleAll makes the set the symmetric difference of both.
func (s *Set) ToggleAll(other Set) {
	s.growTo(len(other))
	for index, word := range other {
		(*s)[index] ^= word
	}
}
