package publisher

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Publication IDs come from an ascending sequence that follows the wall clock: 2^52, plus the milliseconds since 2025 shifted
// left, plus random bits. That is above every relay ID and below 2^53 until the year 2094. An ID must also exceed those of its
// siblings. If one is further ahead than maxSequenceLead, the ID is reserved outside the sequence, which later skips it.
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
	maxRangeOffset    = 1 << 25
	maxReservedRanges = 1024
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

// GetClockID returns the smallest ID that this relay mints at a time.
func (r *Registry) GetClockID(at timing.Time) uint64 { return r.ids.getClockID(at) }

// idSequence is the state from which an origin mints IDs.
type idSequence struct {
	table  Table
	clock  *timing.Clock
	random *rand.Rand

	millisecondsAtZero int64 // The wall clock at Time 0, from publicationEpochMilli.
	lastSequenceID     uint64
	reservedRanges     []idRange // Above lastSequenceID, in ascending order.
}

// idRange is consecutive IDs that have been used, without bulkIDBit.
type idRange struct{ first, last uint64 }

// newIDSequence begins at a random ID if the wall clock is outside the range of IDs.
// Otherwise all processes on a host whose clock says 1970 would mint the same ones.
func newIDSequence(table Table, clock *timing.Clock, wallClockAtZero time.Time, random *rand.Rand) idSequence {
	const yearMilliseconds = 365 * 24 * 3600 * 1000
	sequence := idSequence{table: table, clock: clock, random: random, millisecondsAtZero: wallClockAtZero.UnixMilli() - publicationEpochMilli}
	if sequence.millisecondsAtZero < 0 {
		sequence.millisecondsAtZero = random.Int64N(yearMilliseconds)
	} else if sequence.millisecondsAtZero >= maxClockMilliseconds {
		sequence.lastSequenceID = sequence.getClockID(0) + random.Uint64N((maxPublicationID-sequence.getClockID(0))/2)
	}
	return sequence
}

// getClockID returns the smallest publication ID that is minted at a time.
func (s *idSequence) getClockID(at timing.Time) uint64 {
	return minPublicationID + uint64(min(max(s.millisecondsAtZero+at.Milliseconds(), 0), maxClockMilliseconds))<<publicationRandomBits
}

// mintID returns an ID that this origin has not used, above those of siblings where the range allows.
func (s *idSequence) mintID(siblings []Record, isBulk bool) uint64 {
	var siblingID uint64
	for _, sibling := range siblings {
		if sibling.ID < maxSiblingID {
			siblingID = max(siblingID, sibling.ID)
		}
	}
	for {
		var id uint64
		if siblingID < max(s.getClockID(s.clock.Now+maxSequenceLead), s.lastSequenceID) {
			id = s.advanceSequence(max(siblingID, s.getClockID(s.clock.Now)))
		} else {
			id = s.reserveID(siblingID)
		}
		if isBulk {
			id |= bulkIDBit
		}
		if !s.table.HasID(id) {
			return id
		}
	}
}

// mintRankedID returns an ID that has the rank of replacedID among siblings, or the highest rank if that is 0.
func (s *idSequence) mintRankedID(replacedID uint64, siblings []Record, isBulk bool) uint64 {
	if replacedID != 0 {
		if id := s.mintStandbyID(replacedID, siblings, isBulk); id != 0 {
			return id
		}
	}
	return s.mintID(siblings, isBulk)
}

// mintStandbyID returns a random ID between replacedID and that of its next newer live sibling, so that a standby stays one.
// It returns 0 if replacedID is the newest, or if it finds no ID that is absent from the table.
func (s *idSequence) mintStandbyID(replacedID uint64, siblings []Record, isBulk bool) uint64 {
	const maxAttemptCount = 8
	var siblingIDs []uint64
	limit := uint64(maxSiblingID)
	for _, sibling := range siblings {
		if siblingIDs = append(siblingIDs, sibling.ID); sibling.ID > replacedID && !sibling.IsEnded {
			limit = min(limit, sibling.ID)
		}
	}
	for attempt := 0; attempt < maxAttemptCount && limit < maxSiblingID; attempt++ {
		// The first attempts take a small part of the range, which leaves room for the standby's later moves.
		id := getNextID(replacedID + s.random.Uint64N((limit-replacedID)>>(maxAttemptCount-1-attempt)+1))
		if isBulk {
			id |= bulkIDBit
		}
		if id < limit && !s.table.HasID(id) && !slices.Contains(siblingIDs, id) {
			return id
		}
	}
	return 0
}

// getNextID returns the lowest higher ID without bulkIDBit. Consecutive IDs take one byte each in a live set.
func getNextID(id uint64) uint64 { return id | bulkIDBit + 1 }

// advanceSequence returns the next ID of the sequence that exceeds minID.
func (s *idSequence) advanceSequence(minID uint64) uint64 {
	if s.lastSequenceID < minID {
		s.lastSequenceID = minID + s.random.Uint64N(1<<publicationRandomBits)
	}
	s.lastSequenceID = getNextID(s.lastSequenceID)
	for ; len(s.reservedRanges) > 0 && s.reservedRanges[0].first <= s.lastSequenceID; s.reservedRanges = s.reservedRanges[1:] {
		s.lastSequenceID = max(s.lastSequenceID, getNextID(s.reservedRanges[0].last))
	}
	return s.lastSequenceID
}

// reserveID returns an unused ID above siblingID. A new range begins at a random offset, so that the next process of this relay
// takes other IDs. That offset is a fraction of the sibling's lead, so the name's IDs return to the clocks about as soon as the sibling's.
func (s *idSequence) reserveID(siblingID uint64) uint64 {
	findRange := func(id uint64) int {
		return sort.Search(len(s.reservedRanges), func(index int) bool { return getNextID(s.reservedRanges[index].last) > id })
	}
	maxOffset, index := min((siblingID-s.getClockID(s.clock.Now))/4+1, maxRangeOffset), findRange(siblingID)
	if index == len(s.reservedRanges) || s.reservedRanges[index].first > getNextID(siblingID+maxOffset) {
		id := getNextID(siblingID + s.random.Uint64N(maxOffset))
		s.reservedRanges = slices.Insert(s.reservedRanges, index, idRange{id, id})
		s.reservedRanges = s.reservedRanges[:min(len(s.reservedRanges), maxReservedRanges)]
		return id
	}
	for index+1 < len(s.reservedRanges) && getNextID(s.reservedRanges[index].last) == s.reservedRanges[index+1].first {
		index++
	}
	extended := &s.reservedRanges[index]
	extended.last = getNextID(extended.last)
	return extended.last
}

// DecodeIDTime returns about when id was minted, by its origin's wall clock. The result is zero for an ID that is no time before now.
func DecodeIDTime(id uint64, now time.Time) time.Time {
	const maxClockLead = time.Minute
	minted := time.UnixMilli(publicationEpochMilli + int64((id-minPublicationID)>>publicationRandomBits))
	if id < minPublicationID || minted.Sub(now) > maxClockLead {
		return time.Time{}
	}
	return minted.UTC()
}
