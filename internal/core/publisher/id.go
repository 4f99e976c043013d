package publisher

import (
	"math/rand/v2"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Publication IDs come from an ascending sequence that follows the wall clock: 2^52, plus the milliseconds since 2025 shifted
// left, plus random bits. That is above every relay ID and below 2^53 until the year 2094. An ID must also exceed those of its
// siblings. If one is further ahead than maxSequenceLead, the ID is reserved outside the sequence, like that of a move.
const (
	minPublicationID      = 1 << 52
	maxPublicationID      = 1<<53 - 1
	publicationRandomBits = 11
	publicationEpochMilli = 1735689600000
	maxClockMilliseconds  = (maxPublicationID-minPublicationID)>>publicationRandomBits - 1<<20
	// maxSiblingID leaves room for the IDs above it.
	maxSiblingID    = maxPublicationID - 1<<30
	maxSequenceLead = timing.Tick
	// maxRangeOffset, which is the IDs of 16 s, bounds the random distance of a new range from its sibling.
	maxRangeOffset = 1 << 25
	// reservedIDBit is set in each ID outside the sequence, so no process takes one that a sequence of this version has used or will use.
	reservedIDBit = 2
	// idStride is the distance between consecutive IDs, which take one byte each in a live set.
	idStride = 4
)

// A session that starts more than maxRecentBytes of names at once gets IDs with bulkIDBit, whose
// claims every relay sends last. The starts of other sessions at the same origin then pass its backlog.
const (
	bulkIDBit          = 1
	maxRecentBytes     = 1 << 20
	recentBytesPerTick = 128 << 10
)

// IsBulkID reports whether a publication is part of a large table that its session has started at once.
func IsBulkID(id uint64) bool { return id&bulkIDBit != 0 }

// countStart reports whether the start of name needs an ID with bulkIDBit.
func (s *Session) countStart(name []byte) (isBulk bool) {
	s.recentBytes += len(name)
	return s.recentBytes > maxRecentBytes
}

// IsExclusiveID reports whether id exceeds those that an earlier process of this relay has taken from the same wall clock.
func (r *Registry) IsExclusiveID(id uint64) bool { return id >= r.ids.getMinExclusiveID() }

// idSequence is the state from which an origin mints IDs.
type idSequence struct {
	table  Table
	clock  *timing.Clock
	random *rand.Rand

	millisecondsAtZero int64 // The wall clock at Time 0, from publicationEpochMilli.
	lastSequenceID     uint64
	reservedIDs        reservedIDs
}

// newIDSequence begins at a random ID if the wall clock is outside the range of IDs.
// Otherwise all processes on a host whose clock says 1970 would mint the same ones.
func newIDSequence(table Table, clock *timing.Clock, wallClockAtZero time.Time, random *rand.Rand) idSequence {
	const yearMilliseconds = 365 * 24 * 3600 * 1000
	sequence := idSequence{table: table, clock: clock, random: random, millisecondsAtZero: wallClockAtZero.UnixMilli() - publicationEpochMilli}
	if sequence.millisecondsAtZero < 0 {
		sequence.millisecondsAtZero = undatedMilliseconds + random.Int64N(yearMilliseconds)
	} else if sequence.millisecondsAtZero >= maxClockMilliseconds {
		sequence.lastSequenceID = sequence.getClockID(0) + random.Uint64N((maxPublicationID-sequence.getClockID(0))/2)
	}
	return sequence
}

// getClockID returns the smallest publication ID that is minted at a time.
func (s *idSequence) getClockID(at timing.Time) uint64 {
	return minPublicationID + uint64(min(max(s.millisecondsAtZero+at.Milliseconds(), 0), maxClockMilliseconds))<<publicationRandomBits
}

func (s *idSequence) getMinExclusiveID() uint64 {
	return s.getClockID(s.clock.StartedAt + maxSequenceLead)
}

// mintID returns an ID that this origin has not used, above those of siblings where the range allows.
func (s *idSequence) mintID(siblings []Record, isBulk bool) uint64 {
	siblingID := findMaxID(siblings)
	for {
		var id uint64
		if siblingID < max(s.getClockID(s.clock.Now+maxSequenceLead), s.lastSequenceID) {
			id = s.advanceSequence(max(siblingID, s.getClockID(s.clock.Now)))
		} else { // The offset is a fraction of the sibling's lead, so the name's IDs return to the clocks about as soon as the sibling's.
			id = s.reservedIDs.reserveID(siblingID, min((siblingID-s.getClockID(s.clock.Now))/4+1, maxRangeOffset), s.random)
		}
		if id = setBulkBit(id, isBulk); !s.table.HasID(id) {
			return id
		}
	}
}

// findMaxID ignores the IDs that leave no room above them.
func findMaxID(siblings []Record) (maxID uint64) {
	for _, sibling := range siblings {
		if sibling.ID < maxSiblingID {
			maxID = max(maxID, sibling.ID)
		}
	}
	return maxID
}

func setBulkBit(id uint64, isBulk bool) uint64 {
	if isBulk {
		return id | bulkIDBit
	}
	return id
}

// getNextID returns the lowest higher ID without bulkIDBit and reservedIDBit.
func getNextID(id uint64) uint64 { return id | (idStride - 1) + 1 }

// advanceSequence returns the next ID of the sequence that exceeds minID.
func (s *idSequence) advanceSequence(minID uint64) uint64 {
	if s.lastSequenceID < minID {
		s.lastSequenceID = minID + s.random.Uint64N(1<<publicationRandomBits)
	}
	s.lastSequenceID = getNextID(s.lastSequenceID)
	return s.lastSequenceID
}

// DecodeIDTime returns about when id was minted, by its origin's wall clock. The result is zero for an ID that is no time before now, such as an undated one.
func DecodeIDTime(id uint64, now time.Time) time.Time {
	const maxClockLead = time.Minute
	minted := time.UnixMilli(publicationEpochMilli + int64((id-minPublicationID)>>publicationRandomBits))
	if id < minDatedID || minted.Sub(now) > maxClockLead {
		return time.Time{}
	}
	return minted.UTC()
}
