package routing

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
)

const (
	arenaChunkBits = 15
	arenaAlignment = 4
)

// nameArena stores names in chunks, with one free list for each rounded size.
type nameArena struct {
	chunks [][]byte
	// freeLists holds, by size class, one more than the offset of the first free
	// block. A free block begins with the same value for the next.
	freeLists []uint32
}

func getSizeClass(length int) int { return max(1, (length+arenaAlignment-1)/arenaAlignment) }

func (a *nameArena) getBytes(offset uint32, length uint16) []byte {
	start := offset % (1 << arenaChunkBits)
	return a.chunks[offset>>arenaChunkBits][start : start+uint32(length)]
}

func (a *nameArena) allocateName(name []byte) uint32 {
	class := getSizeClass(len(name))
	var offset uint32
	if class < len(a.freeLists) && a.freeLists[class] != 0 {
		offset = a.freeLists[class] - 1
		a.freeLists[class] = binary.LittleEndian.Uint32(a.getBytes(offset, arenaAlignment))
	} else {
		size := class * arenaAlignment
		if len(a.chunks) == 0 {
			a.chunks = append(a.chunks, nil) // Grows gradually, which keeps a small table small.
		} else if len(a.chunks[len(a.chunks)-1])+size > 1<<arenaChunkBits {
			a.chunks = append(a.chunks, make([]byte, 0, 1<<arenaChunkBits))
		}
		last := len(a.chunks) - 1
		offset = uint32(last<<arenaChunkBits + len(a.chunks[last]))
		a.chunks[last] = append(a.chunks[last], make([]byte, size)...)
	}
	copy(a.getBytes(offset, uint16(len(name))), name)
	return offset
}

func (a *nameArena) freeName(offset uint32, length uint16) {
	class := getSizeClass(int(length))
	for len(a.freeLists) <= class {
		a.freeLists = append(a.freeLists, 0)
	}
	binary.LittleEndian.PutUint32(a.getBytes(offset, arenaAlignment), a.freeLists[class])
	a.freeLists[class] = offset + 1
}

// nameIndex maps a name to one of its records by linear probing. A slot holds an
// Index and ten bits of the hash: 4 bytes, where a Go map would need 24 and a
// string that the garbage collector has to trace.
type nameIndex struct {
	seed      maphash.Seed
	slots     []uint32
	nameCount int
}

func newNameIndex() nameIndex {
	return nameIndex{seed: maphash.MakeSeed(), slots: make([]uint32, 8)}
}

func getHashTag(hash uint64) uint32 { return uint32(hash>>32) &^ MaxIndex }

func (n *nameIndex) hashName(name []byte) uint64 { return maphash.Bytes(n.seed, name) }

func (n *nameIndex) getSlotMask() uint64 { return uint64(len(n.slots) - 1) }

// FindName returns any record of a name, or 0.
func (s *store) FindName(name []byte) Index { return s.findHashedName(name, s.hashName(name)) }

func (s *store) findHashedName(name []byte, hash uint64) Index {
	tag, mask := getHashTag(hash), s.getSlotMask()
	for position := hash & mask; s.slots[position] != 0; position = (position + 1) & mask {
		slot := s.slots[position]
		if index := Index(slot & MaxIndex); slot&^MaxIndex == tag && bytes.Equal(s.GetName(index), name) {
			return index
		}
	}
	return 0
}

func (s *store) addName(index Index, hash uint64) {
	if s.nameCount++; s.nameCount*4 > len(s.slots)*3 {
		s.doubleSlots()
	}
	s.fillSlot(index, hash)
}

// doubleSlots hashes the names in the order of their records, which is nearly that of their bytes in memory.
func (s *store) doubleSlots() {
	members := make([]uint64, s.indexLimit/64+1)
	for _, slot := range s.slots {
		members[slot&MaxIndex/64] |= 1 << (slot % 64)
	}
	members[0] &^= 1 // Empty slots.
	s.slots = make([]uint32, 2*len(s.slots))
	clear(s.slots) // A fresh page that is first read and then written faults twice.
	for wordIndex, word := range members {
		for ; word != 0; word &= word - 1 {
			index := Index(wordIndex*64 + bits.TrailingZeros64(word))
			s.fillSlot(index, s.hashName(s.GetName(index)))
		}
	}
}

func (s *store) fillSlot(index Index, hash uint64) {
	mask := s.getSlotMask()
	position := hash & mask
	for s.slots[position] != 0 {
		position = (position + 1) & mask
	}
	s.slots[position] = getHashTag(hash) | uint32(index)
}

// replaceName makes the name of index map to replacement, or removes it if that is 0.
func (s *store) replaceName(index, replacement Index) {
	name := s.GetName(index)
	hash, mask := s.hashName(name), s.getSlotMask()
	current := s.findHashedName(name, hash)
	gap := hash & mask
	for Index(s.slots[gap]&MaxIndex) != current {
		gap = (gap + 1) & mask
	}
	if replacement != 0 {
		s.slots[gap] = getHashTag(hash) | uint32(replacement)
		return
	}
	// Move later members of the probe sequence back, so that no search stops at the gap.
	for position := (gap + 1) & mask; s.slots[position] != 0; position = (position + 1) & mask {
		home := s.hashName(s.GetName(Index(s.slots[position] & MaxIndex)))
		if (position-home)&mask >= (position-gap)&mask {
			s.slots[gap], gap = s.slots[position], position
		}
	}
	s.slots[gap] = 0
	s.nameCount--
}
