// Package announceid keeps the state of one announce stream of moq-lite. In
// 05 and 06 that begins with ANNOUNCE_OK, and from 06 on an end cites the number of its start.
package announceid

import (
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// maxSparseCount IDs are kept in a map, so that a watcher of a few names takes no memory in proportion to the table.
	maxSparseCount = 64
	pageLength     = 64
)

// Encoder writes one stream of moq-lite-05 or 06.
type Encoder struct {
	Version v1.Version

	startCount uint64
	hasOK      bool
}

// idTable has the IDs of the live starts, by the index of announce.Encoder.
type idTable struct {
	// A page has an ID plus 1, or 0 if that is in sparseIDs.
	pages     []*[pageLength]uint32
	sparseIDs map[uint32]uint64
	pageCount int // Those that are not nil.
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

func (e *idTable) setID(index uint32, id uint64) {
	if len(e.sparseIDs) < maxSparseCount || id >= math.MaxUint32 {
		if e.sparseIDs == nil {
			e.sparseIDs = map[uint32]uint64{}
		}
		e.sparseIDs[index] = id
		return
	}
	pageIndex := int(index / pageLength)
	if pageIndex >= len(e.pages) {
		e.pages = append(e.pages, make([]*[pageLength]uint32, pageIndex+1-len(e.pages))...)
	}
	if e.pages[pageIndex] == nil {
		e.pages[pageIndex] = new([pageLength]uint32)
		e.pageCount++
	}
	e.pages[pageIndex][index%pageLength] = uint32(id) + 1
}

func (e *idTable) takeID(index uint32) uint64 {
	if pageIndex := int(index / pageLength); pageIndex < len(e.pages) && e.pages[pageIndex] != nil {
		if entry := &e.pages[pageIndex][index%pageLength]; *entry != 0 {
			id := uint64(*entry - 1)
			*entry = 0
			return id
		}
	}
	id := e.sparseIDs[index]
	delete(e.sparseIDs, index)
	return id
}

// CountHeldBytes implements announce.Encoder.
func (e *idTable) CountHeldBytes() int { return 8*cap(e.pages) + 4*pageLength*e.pageCount }

// NewSource returns the encoder of one of the stream's watchers, whose prefixes are disjoint. suffixPrefix is its prefix relative to the requested one.
func (e *Encoder) NewSource(suffixPrefix string) announce.Encoder {
	if e.Version == v1.Lite05 {
		return namedSource{announce.V1Encoder{SuffixPrefix: suffixPrefix}}
	}
	return &numberedSource{stream: e, suffixPrefix: suffixPrefix}
}

type namedSource struct{ announce.V1Encoder }

// AppendStart omits the last hop, which is that of ANNOUNCE_OK.
func (s namedSource) AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte {
	return s.V1Encoder.AppendStart(output, index, suffix, hops[:len(hops)-1])
}

type numberedSource struct {
	idTable
	stream       *Encoder
	suffixPrefix string
}

func (s *numberedSource) AppendStart(output []byte, index uint32, suffix string, hops []uint64) []byte {
	s.setID(index, s.stream.startCount)
	s.stream.startCount++
	return v1.AppendAnnounceStart(output, v1.JoinPath(s.suffixPrefix, suffix), hops[:len(hops)-1])
}

func (s *numberedSource) AppendEnd(output []byte, index uint32, _ string, _ []uint64) []byte {
	return v1.AppendAnnounceEnd(output, s.takeID(index))
}
