// Package announceid keeps the IDs of one announce stream of moq-lite-06, in which an end cites the number of its start.
package announceid

import (
	"slices"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// sparseFactor is about the ratio between the sizes of an entry in a map and in a slice.
const sparseFactor = 4

// Encoder writes one stream. Its zero value is that of a new stream.
type Encoder struct {
	startCount uint64
	hasOK      bool
	// The IDs of the live starts, by publication index. An index below len(denseIDs) is not in sparseIDs.
	denseIDs  []uint64
	sparseIDs map[uint32]uint64
}

// PrependOK adds ANNOUNCE_OK to the first output that has a start or completes the initial table, and counts the starts
// of that output. The rest of a large table follows as updates: a count in advance would include names that end before their turn.
func (e *Encoder) PrependOK(output []byte, relayID uint64, isScanning bool) []byte {
	if e.hasOK || len(output) == 0 && isScanning {
		return output
	}
	e.hasOK = true
	return slices.Insert(output, 0, v1.AppendAnnounceOK(nil, v1.AnnounceOK{HopID: relayID, ActiveCount: e.startCount})...)
}

func (e *Encoder) setID(index uint32, id uint64) {
	if length := len(e.denseIDs); int(index) >= length && int(index)-length <= sparseFactor*len(e.sparseIDs) {
		e.denseIDs = append(e.denseIDs, make([]uint64, int(index)+1-length)...)
		for moved := uint32(length); moved < index && len(e.sparseIDs) > 0; moved++ {
			e.denseIDs[moved] = e.sparseIDs[moved]
			delete(e.sparseIDs, moved)
		}
	}
	if int(index) < len(e.denseIDs) {
		e.denseIDs[index] = id
		return
	}
	if e.sparseIDs == nil {
		e.sparseIDs = map[uint32]uint64{}
	}
	e.sparseIDs[index] = id
}

func (e *Encoder) takeID(index uint32) uint64 {
	if int(index) < len(e.denseIDs) {
		return e.denseIDs[index]
	}
	defer delete(e.sparseIDs, index)
	return e.sparseIDs[index]
}

// Source is the announce.Encoder of one of the stream's watchers, whose prefixes are disjoint.
type Source struct {
	Stream *Encoder
	// SuffixPrefix is the watcher's prefix relative to the requested one.
	SuffixPrefix string
}

// AppendStart omits the last hop, which is that of ANNOUNCE_OK.
func (s Source) AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte {
	s.Stream.setID(index, s.Stream.startCount)
	s.Stream.startCount++
	return v1.AppendAnnounceStart(output, v1.JoinPath(s.SuffixPrefix, suffix), hops[:len(hops)-1])
}

// AppendEnd implements announce.Encoder.
func (s Source) AppendEnd(output []byte, index uint32, _ string, _ []uint64) []byte {
	return v1.AppendAnnounceEnd(output, s.Stream.takeID(index))
}

// MoveIndex implements announce.Encoder.
func (s Source) MoveIndex(previous, next uint32) { s.Stream.setID(next, s.Stream.takeID(previous)) }
