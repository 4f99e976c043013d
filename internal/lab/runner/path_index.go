//go:build linux

package runner

import (
	"hash/maphash"
	"math/bits"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	unknownBroadcast = -1
	lookupBatchSize  = 256
)

// pathIndex finds a broadcast by a 64-bit hash of its path. A storm makes millions of lookups with cold
// caches: a map[string] waits for three misses in each, and here the misses of a whole batch overlap.
type pathIndex struct {
	seed  maphash.Seed
	slots []pathSlot // Linear probing. The length is a power of two, and a slot is always free.
}

type pathSlot struct {
	hash      uint64
	broadcast int32 // unknownBroadcast if the slot is free.
}

// newPathIndex selects a seed under which distinct paths have distinct hashes.
func newPathIndex(paths []string) *pathIndex {
	index := &pathIndex{seed: maphash.MakeSeed(), slots: make([]pathSlot, 1<<bits.Len(uint(len(paths)*3/2)))}
	for position := range index.slots {
		index.slots[position].broadcast = unknownBroadcast
	}
	for broadcast, path := range paths {
		hash := maphash.String(index.seed, path)
		slot := index.findSlot(hash)
		if slot.broadcast != unknownBroadcast && paths[slot.broadcast] != path {
			return newPathIndex(paths)
		}
		*slot = pathSlot{hash, int32(broadcast)}
	}
	return index
}

// findSlot returns the slot that holds hash, or the free one that would.
func (i *pathIndex) findSlot(hash uint64) *pathSlot {
	for position := hash; ; position++ {
		if slot := &i.slots[position&uint64(len(i.slots)-1)]; slot.hash == hash || slot.broadcast == unknownBroadcast {
			return slot
		}
	}
}

// findBroadcasts returns the broadcast of each message's suffix, or unknownBroadcast.
func (i *pathIndex) findBroadcasts(messages []v1.Announce) []int32 {
	var storage [lookupBatchSize]uint64
	hashes, broadcasts := storage[:0], make([]int32, len(messages))
	for position := range messages {
		hashes = append(hashes, maphash.Bytes(i.seed, messages[position].Suffix))
	}
	for position, hash := range hashes { // Loads without a branch, which fetch the slots in parallel.
		broadcasts[position] = i.slots[hash&uint64(len(i.slots)-1)].broadcast
	}
	for position, hash := range hashes {
		broadcasts[position] = i.findSlot(hash).broadcast
	}
	return broadcasts
}
