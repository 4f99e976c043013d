// Package announceid keeps the state of one announce stream of moq-lite. From
// 05 on that begins with ANNOUNCE_OK, and in 06 an end cites the number of its start.
package announceid

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// sparseFactor is about the ratio between the sizes of an entry in a map and in a slice.
const sparseFactor = 4

// Encoder writes one stream of moq-lite-05 or 06.
type Encoder struct {
	Version v1.Version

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
	var message v1.Announce
	for rest := output; e.Version == v1.Lite05 && len(rest) > 0; e.startCount++ {
		byteCount, _ := v1.ParseAnnounce(rest, &message) // No end precedes the first output.
		rest = rest[byteCount:]
	}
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

// NewSource returns the encoder of one of the stream's watchers, whose prefixes are disjoint. suffixPrefix is its prefix relative to the requested one.
func (e *Encoder) NewSource(suffixPrefix string) announce.Encoder {
	if e.Version == v1.Lite05 {
		return namedSource{announce.V1Encoder{SuffixPrefix: suffixPrefix}}
	}
	return numberedSource{e, suffixPrefix}
}

// namedSource has no state, so watchers share its ends.
type namedSource struct{ announce.V1Encoder }

// AppendStart omits the last hop, which is that of ANNOUNCE_OK.
func (s namedSource) AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte {
	return s.V1Encoder.AppendStart(output, index, suffix, hops[:len(hops)-1])
}

type numberedSource struct {
	stream       *Encoder
	suffixPrefix string
}

func (s numberedSource) AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte {
	s.stream.setID(index, s.stream.startCount)
	s.stream.startCount++
	return v1.AppendAnnounceStart(output, v1.JoinPath(s.suffixPrefix, suffix), hops[:len(hops)-1])
}

func (s numberedSource) AppendEnd(output []byte, index uint32, _ string, _ []uint64) []byte {
	return v1.AppendAnnounceEnd(output, s.stream.takeID(index))
}

func (s numberedSource) MoveIndex(previous, next uint32) {
	s.stream.setID(next, s.stream.takeID(previous))
}
