package activity

import (
	"hash/maphash"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
)

const (
	// MaxHistoryLength is the number of stays that a History keeps, of 48 bytes each.
	MaxHistoryLength = 32 << 10
	staysPerChunk    = 256
)

var nameSeed = maphash.MakeSeed()

// Publisher describes the session that publishes a broadcast.
type Publisher struct {
	Subject string `json:"subject"`
	Address string `json:"address"`
	// SessionID is that in the access log.
	SessionID string `json:"session_id"`
}

// Stay is a publication that subscribers no longer see.
type Stay struct {
	ID, OriginID uint64
	// EndedAt is the time on the relay's clock.
	EndedAt time.Duration
	// Publisher is nil except at the origin.
	Publisher *Publisher
	Change    announce.Change
}

type historyEntry struct {
	nameHash uint64
	Stay
}

// History keeps the latest stays for Retention. It holds a hash in place of each name, so its size has a fixed bound. The zero value is empty.
type History struct {
	chunks [][]historyEntry // Oldest first.
}

// AddStay takes stays in the order of their ends.
func (h *History) AddStay(name string, stay Stay) {
	if len(h.chunks) == 0 || len(h.chunks[len(h.chunks)-1]) == staysPerChunk {
		if len(h.chunks) == MaxHistoryLength/staysPerChunk {
			h.dropChunk()
		}
		h.chunks = append(h.chunks, make([]historyEntry, 0, staysPerChunk))
	}
	last := &h.chunks[len(h.chunks)-1]
	*last = append(*last, historyEntry{maphash.String(nameSeed, name), stay})
}

func (h *History) dropChunk() { h.chunks[0], h.chunks = nil, h.chunks[1:] }

// DropOldStays frees the memory of expired stays.
func (h *History) DropOldStays(now time.Duration) {
	for len(h.chunks) > 0 && now-h.chunks[0][len(h.chunks[0])-1].EndedAt > Retention {
		h.dropChunk()
	}
}

// ListStays returns the latest maxCount stays of name, oldest first.
func (h *History) ListStays(name string, now time.Duration, maxCount int) (stays []Stay) {
	nameHash := maphash.String(nameSeed, name)
	for _, entries := range h.chunks {
		for index := range entries {
			if entry := &entries[index]; entry.nameHash == nameHash && now-entry.EndedAt <= Retention {
				stays = append(stays, entry.Stay)
			}
		}
	}
	return stays[max(0, len(stays)-maxCount):]
}
