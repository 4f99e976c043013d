package claims

import (
	"hash/maphash"
	"strings"
)

// A storm visits names in random order, so its cost is its cache misses. A Go map of strings
// has several for each lookup and one for each name when it grows. journal/memory-layout.md has the figures.

// nameIndex maps a name to one of its publications by linear probing.
type nameIndex struct {
	seed      maphash.Seed
	entries   []nameEntry
	nameCount int
}

type nameEntry struct {
	hash   uint32
	handle uint32 // Publication.Index + 1, or 0 for an empty entry.
}

func (s *store) hashName(name []byte) uint32 { return uint32(maphash.Bytes(s.seed, name)) }

// FindName returns any publication of name, or nil.
func (s *store) FindName(name []byte) *Publication { return s.findHashedName(name, s.hashName(name)) }

func (s *store) findHashedName(name []byte, hash uint32) *Publication {
	return s.getByHandle(s.entries[s.findEntry(name, hash)].handle)
}

// findEntry returns the position of name, or the empty one that it would take.
func (s *store) findEntry(name []byte, hash uint32) uint32 {
	mask := uint32(len(s.entries) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		if entry := s.entries[position]; entry.handle == 0 || entry.hash == hash && s.getByHandle(entry.handle).name == string(name) {
			return position
		}
	}
}

func (s *store) addName(hash uint32, p *Publication) {
	if s.nameCount++; s.nameCount*4 > len(s.entries)*3 {
		s.resizeEntries(2 * len(s.entries))
	}
	s.insertEntry(nameEntry{hash, p.getHandle()})
}

func (s *store) resizeEntries(entryCount int) {
	previous := s.entries
	s.entries = make([]nameEntry, entryCount)
	clear(s.entries) // A fresh page that is first read and then written faults twice.
	for _, entry := range previous {
		if entry.handle != 0 {
			s.insertEntry(entry)
		}
	}
}

func (s *store) insertEntry(entry nameEntry) {
	mask := uint32(len(s.entries) - 1)
	position := entry.hash & mask
	for s.entries[position].handle != 0 {
		position = (position + 1) & mask
	}
	s.entries[position] = entry
}

// replaceName makes the name of p map to replacement, or removes it if that is nil.
func (s *store) replaceName(p, replacement *Publication) {
	gap, mask := s.findEntry([]byte(p.name), s.hashName([]byte(p.name))), uint32(len(s.entries)-1)
	if replacement != nil {
		s.entries[gap].handle = replacement.getHandle()
		return
	}
	// Move later members of the probe sequence back, so that no search stops at the gap.
	for position := (gap + 1) & mask; s.entries[position].handle != 0; position = (position + 1) & mask {
		if (position-s.entries[position].hash)&mask >= (position-gap)&mask {
			s.entries[gap], gap = s.entries[position], position
		}
	}
	s.entries[gap] = nameEntry{}
	if s.nameCount--; max(s.nameCount, pageSize)*16 < len(s.entries) {
		s.resizeEntries(len(s.entries) / 4)
	}
}

// nameArena cuts names from chunks, which spares the garbage collector an object for each.
// No byte is ever overwritten. When most are unused, the live names are copied to new
// chunks, and the collector frees the old ones.
type nameArena struct {
	chunk       strings.Builder
	usedBytes   int
	unusedBytes int
	// compactionCursor is one more than the Index of the next publication to copy, or 0 outside a compaction.
	compactionCursor uint32
}

const (
	chunkBytes = 32 << 10
	// compactionStep is the number of publications that are visited for each name that is freed.
	compactionStep = 8
)

func (a *nameArena) copyName(name []byte) string {
	if a.chunk.Cap()-a.chunk.Len() < len(name) {
		a.chunk.Reset()
		a.chunk.Grow(min(max(a.usedBytes, len(name)), chunkBytes)) // A small table stays small.
	}
	a.chunk.Write(name)
	return a.chunk.String()[a.chunk.Len()-len(name):]
}

func (s *store) releaseName(name string) {
	s.usedBytes, s.unusedBytes = s.usedBytes-len(name), s.unusedBytes+len(name)
	if s.compactionCursor == 0 && s.unusedBytes > s.usedBytes+chunkBytes {
		s.compactionCursor, s.unusedBytes = 1, 0
	}
	s.compactNames(compactionStep)
}

func (s *store) compactNames(count int) {
	for ; count > 0 && s.compactionCursor != 0; count-- {
		if p := s.GetPublication(s.compactionCursor - 1); p != nil {
			p.name = s.copyName([]byte(p.name))
		}
		s.compactionCursor = (s.compactionCursor + 1) % (s.indexLimit + 1)
	}
}
