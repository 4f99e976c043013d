package activity

import (
	"hash/maphash"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
)

const (
	// MaxHistoryLength is the number of entries that a History keeps, of 48 bytes each.
	MaxHistoryLength = 32 << 10
	entriesPerChunk  = 256
)

var nameSeed = maphash.MakeSeed()

// Publisher describes the session that publishes a broadcast.
type Publisher struct {
	Subject string `json:"subject"`
	Address string `json:"address"`
	// SessionID is that in the access log.
	SessionID string `json:"session_id"`
}

// HistoryEntry is a publication that subscribers no longer see.
type HistoryEntry struct {
	ID, OriginID uint64
	// EndedAt is the time on the relay's clock.
	EndedAt time.Duration
	// Publisher is nil except at the origin.
	Publisher *Publisher
	Change    announce.Change
}

type hashedEntry struct {
	nameHash uint64
	HistoryEntry
}

// History keeps the latest entries for Retention. It holds a hash in place of each name, so its size has a fixed bound. The zero value is empty.
type History struct {
	chunks [][]hashedEntry // Oldest first.
}

// AddEntry takes entries in the order of their ends.
func (h *History) AddEntry(name string, entry HistoryEntry) {
	if len(h.chunks) == 0 || len(h.chunks[len(h.chunks)-1]) == entriesPerChunk {
		if len(h.chunks) == MaxHistoryLength/entriesPerChunk {
			h.dropChunk()
		}
		h.chunks = append(h.chunks, make([]hashedEntry, 0, entriesPerChunk))
	}
	last := &h.chunks[len(h.chunks)-1]
	*last = append(*last, hashedEntry{maphash.String(nameSeed, name), entry})
}

func (h *History) dropChunk() { h.chunks[0], h.chunks = nil, h.chunks[1:] }

// DropOldEntries frees the memory of expired entries.
func (h *History) DropOldEntries(now time.Duration) {
	for len(h.chunks) > 0 && now-h.chunks[0][len(h.chunks[0])-1].EndedAt > Retention {
		h.dropChunk()
	}
}

// ListEntries returns the latest maxCount entries of name, oldest first.
func (h *History) ListEntries(name string, now time.Duration, maxCount int) (entries []HistoryEntry) {
	nameHash := maphash.String(nameSeed, name)
	for _, chunk := range h.chunks {
		for index := range chunk {
			if entry := &chunk[index]; entry.nameHash == nameHash && now-entry.EndedAt <= Retention {
				entries = append(entries, entry.HistoryEntry)
			}
		}
	}
	return entries[max(0, len(entries)-maxCount):]
}
