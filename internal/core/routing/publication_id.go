package routing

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

// idSequence is the state from which an origin mints IDs.
type idSequence struct {
	millisecondsAtZero int64 // The wall clock at Time 0, from publicationEpochMilli.
	lastSequenceID     uint64
	reservedRanges     []idRange // Above lastSequenceID, in ascending order.
}

// idRange is consecutive IDs that have been used, without bulkIDBit.
type idRange struct{ first, last uint64 }

// newIDSequence begins at a random ID if the wall clock is outside the range of IDs.
// Otherwise all processes on a host whose clock says 1970 would mint the same ones.
func newIDSequence(wallClockAtZero time.Time, random *rand.Rand) idSequence {
	const yearMilliseconds = 365 * 24 * 3600 * 1000
	sequence := idSequence{millisecondsAtZero: wallClockAtZero.UnixMilli() - publicationEpochMilli}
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

// IsNewID reports whether a publication has just started, by the wall clock. A wrong clock only costs time.
func (t *Table) IsNewID(id uint64) bool {
	return id >= t.getClockID(t.clock.Now-timing.NewPublicationAge)
}

// IsYoungerThanLease judges by the wall clock. It rejects an ID from a clock that is ahead, which would pass for that much longer.
func (p *Publication) IsYoungerThanLease() bool {
	t := p.origin.table
	return p.ID >= t.getClockID(t.clock.Now-timing.Lease) && p.ID < t.getClockID(t.clock.Now+timing.Tick)
}

// mintPublicationID returns an ID that this origin has not used, above those of first and its siblings where the range allows.
func (t *Table) mintPublicationID(first *Publication, isBulk bool) uint64 {
	var siblingID uint64
	for sibling := range first.IterateSiblings() {
		if sibling.ID < maxSiblingID {
			siblingID = max(siblingID, sibling.ID)
		}
	}
	for {
		var id uint64
		if siblingID < max(t.getClockID(t.clock.Now+maxSequenceLead), t.lastSequenceID) {
			id = t.advanceSequence(max(siblingID, t.getClockID(t.clock.Now)))
		} else {
			id = t.reserveID(siblingID)
		}
		if isBulk {
			id |= bulkIDBit
		}
		if t.localRoute.origin.byID[id] == nil {
			return id
		}
	}
}

// mintStandbyID returns a random ID between those of replaced and of its next newer live sibling, so that a standby stays one.
// It returns 0 if replaced is nil or the newest, or if it finds no ID that is absent from the table.
func (t *Table) mintStandbyID(replaced *Publication, isBulk bool) uint64 {
	const maxAttemptCount = 8
	var siblingIDs []uint64
	limit := uint64(maxSiblingID)
	for sibling := range replaced.IterateSiblings() {
		if siblingIDs = append(siblingIDs, sibling.ID); sibling.ID > replaced.ID && !sibling.IsEnded() {
			limit = min(limit, sibling.ID)
		}
	}
	for attempt := 0; attempt < maxAttemptCount && limit < maxSiblingID; attempt++ {
		id := (replaced.ID + t.random.Uint64N(limit-replaced.ID)) &^ bulkIDBit
		if isBulk {
			id |= bulkIDBit
		}
		if id > replaced.ID && t.localRoute.origin.byID[id] == nil && !slices.Contains(siblingIDs, id) {
			return id
		}
	}
	return 0
}

// getNextID returns the lowest higher ID without bulkIDBit. Consecutive IDs take one byte each in a live set.
func getNextID(id uint64) uint64 { return id | bulkIDBit + 1 }

// advanceSequence returns the next ID of the sequence that exceeds minID.
func (t *Table) advanceSequence(minID uint64) uint64 {
	if t.lastSequenceID < minID {
		t.lastSequenceID = minID + t.random.Uint64N(1<<publicationRandomBits)
	}
	t.lastSequenceID = getNextID(t.lastSequenceID)
	for ; len(t.reservedRanges) > 0 && t.reservedRanges[0].first <= t.lastSequenceID; t.reservedRanges = t.reservedRanges[1:] {
		t.lastSequenceID = max(t.lastSequenceID, getNextID(t.reservedRanges[0].last))
	}
	return t.lastSequenceID
}

// reserveID returns an unused ID above siblingID. A new range begins at a random offset, so that the next process of this relay
// takes other IDs. That offset is a fraction of the sibling's lead, so the name's IDs return to the clocks about as soon as the sibling's.
func (t *Table) reserveID(siblingID uint64) uint64 {
	findRange := func(id uint64) int {
		return sort.Search(len(t.reservedRanges), func(index int) bool { return getNextID(t.reservedRanges[index].last) > id })
	}
	maxOffset, index := min((siblingID-t.getClockID(t.clock.Now))/4+1, maxRangeOffset), findRange(siblingID)
	if index == len(t.reservedRanges) || t.reservedRanges[index].first > getNextID(siblingID+maxOffset) {
		id := getNextID(siblingID + t.random.Uint64N(maxOffset))
		t.reservedRanges = slices.Insert(t.reservedRanges, index, idRange{id, id})
		t.reservedRanges = t.reservedRanges[:min(len(t.reservedRanges), maxReservedRanges)]
		return id
	}
	for index+1 < len(t.reservedRanges) && getNextID(t.reservedRanges[index].last) == t.reservedRanges[index+1].first {
		index++
	}
	extended := &t.reservedRanges[index]
	extended.last = getNextID(extended.last)
	return extended.last
}

// IsIdentifiedByID reports whether a peer can find the publication by its origin and ID, without its name. The IDs of
// one live set are distinct, but a process whose wall clock was set back can repeat those of its predecessor.
func (p *Publication) IsIdentifiedByID() bool {
	return p.HasUniqueID() && len(p.origin.listings) == 1 && (p.flags&flagInByID == 0 || p.origin.isLocal())
}
