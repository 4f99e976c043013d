package names

import (
	"hash/maphash"
	"iter"
)

// Index maps the hash of a name to a handle by linear probing. A storm visits names in random order, so its cost
// is its cache misses. A Go map of strings has several for each lookup, and one for each name when it grows.
type Index struct {
	seed        maphash.Seed
	slots       []slot
	handleCount int
	prefetchSum uint32 // Never read.
}

type slot struct {
	hash   uint32
	handle uint32 // 0 for an empty slot.
}

const minSlotCount = 64

// NewIndex returns an empty index.
func NewIndex() Index { return Index{seed: maphash.MakeSeed(), slots: make([]slot, minSlotCount)} }

// HashName returns the hash that the other methods take.
func (x *Index) HashName(name []byte) uint32 { return uint32(maphash.Bytes(x.seed, name)) }

// HashString is HashName without a copy of name.
func (x *Index) HashString(name string) uint32 { return uint32(maphash.String(x.seed, name)) }

func (x *Index) getMask() uint32 { return uint32(len(x.slots) - 1) }

// PrefetchSlots is a loop of independent loads, so the processor overlaps their cache misses.
func (x *Index) PrefetchSlots(hashes []uint32) {
	for _, hash := range hashes {
		x.prefetchSum += x.slots[hash&x.getMask()].handle
	}
}

// IterateHandles yields the handles that were added with hash.
func (x *Index) IterateHandles(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for position := hash & x.getMask(); x.slots[position].handle != 0; position = (position + 1) & x.getMask() {
			if x.slots[position].hash == hash && !yield(x.slots[position].handle) {
				return
			}
		}
	}
}

// IsFull reports whether AddHandle would have to move all handles.
func (x *Index) IsFull() bool { return x.handleCount >= getCapacity(len(x.slots)) }

func getCapacity(slotCount int) int { return slotCount / 4 * 3 }

// ReserveHandles makes room for a total of handleCount.
func (x *Index) ReserveHandles(handleCount int) {
	slotCount := len(x.slots)
	for getCapacity(slotCount) < handleCount {
		slotCount *= 2
	}
	if slotCount > len(x.slots) {
		x.resizeSlots(slotCount)
	}
}

// AddHandle adds a handle other than 0.
func (x *Index) AddHandle(hash, handle uint32) {
	x.handleCount++
	x.ReserveHandles(x.handleCount)
	x.insertSlot(slot{hash, handle})
}

func (x *Index) resizeSlots(slotCount int) {
	previous := x.slots
	x.slots = make([]slot, slotCount)
	clear(x.slots) // A fresh page that is first read and then written faults twice.
	for _, moved := range previous {
		if moved.handle != 0 {
			x.insertSlot(moved)
		}
	}
}

func (x *Index) insertSlot(inserted slot) { x.slots[x.findHandle(inserted.hash, 0)] = inserted }

func (x *Index) findHandle(hash, handle uint32) (position uint32) {
	for position = hash & x.getMask(); x.slots[position].handle != handle; {
		position = (position + 1) & x.getMask()
	}
	return position
}

// ReplaceHandle replaces a handle that was added with hash.
func (x *Index) ReplaceHandle(hash, handle, replacement uint32) {
	x.slots[x.findHandle(hash, handle)].handle = replacement
}

// RemoveHandle reverses AddHandle.
func (x *Index) RemoveHandle(hash, handle uint32) {
	gap, mask := x.findHandle(hash, handle), x.getMask()
	// Move later members of the probe sequence back, so that no search stops at the gap.
	for position := (gap + 1) & mask; x.slots[position].handle != 0; position = (position + 1) & mask {
		if (position-x.slots[position].hash)&mask >= (position-gap)&mask {
			x.slots[gap], gap = x.slots[position], position
		}
	}
	x.slots[gap] = slot{}
	if x.handleCount--; max(x.handleCount, minSlotCount)*16 < len(x.slots) {
		x.resizeSlots(len(x.slots) / 4)
	}
}
