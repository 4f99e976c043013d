package routing

import (
	"math/rand/v2"
	"time"

	"github.com/relaymesh/relaymesh/internal/timing"
)

// A publication ID is a sequence number, plus a multiple of idPeriod if it must exceed the ID of a sibling from the future.
// The sequence only ascends, and follows the wall clock: 2^52, plus the milliseconds since 2025 shifted left, plus random
// bits. That is above every relay ID and below 2^53 until the year 2094. A sibling moves the sequence by at most
// maxSequenceLead, so it can make neither this process nor the next one repeat an ID.
const (
	minPublicationID      = 1 << 52
	maxPublicationID      = 1<<53 - 1
	publicationRandomBits = 11
	publicationEpochMilli = 1735689600000
	maxClockMilliseconds  = (maxPublicationID-minPublicationID)>>publicationRandomBits - 1<<20
	// idPeriod is the IDs of 37 hours.
	idPeriod        = 1 << 38
	maxSequenceLead = timing.Tick
)

// idSequence is the state from which an origin mints IDs.
type idSequence struct {
	millisecondsAtZero int64 // The wall clock at Time 0, from publicationEpochMilli.
	lastSequenceID     uint64
}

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

// removePeriods returns the sequence number of an ID that was minted within half an idPeriod of now.
func (t *Table) removePeriods(id uint64) uint64 {
	if clockID := t.getClockID(t.clock.Now); id > clockID && id <= maxPublicationID {
		return id - (id-clockID+idPeriod/2)/idPeriod*idPeriod
	}
	return id
}

// IsNewID reports whether a publication has just started, by the wall clock. A wrong clock only costs time.
func (t *Table) IsNewID(id uint64) bool {
	return t.removePeriods(id) >= t.getClockID(t.clock.Now-timing.NewPublicationAge)
}

// IsYoungerThanLease judges by the wall clock. It rejects an ID from a clock that is ahead, which would pass for that much longer.
func (p *Publication) IsYoungerThanLease() bool {
	t := p.origin.table
	id := t.removePeriods(p.ID)
	return id >= t.getClockID(t.clock.Now-timing.Lease) && id < t.getClockID(t.clock.Now+timing.Tick)
}

// mintPublicationID returns an ID that this origin has not used, above those of first and its siblings where the range allows.
func (t *Table) mintPublicationID(first *Publication, isBulk bool) uint64 {
	var siblingID uint64
	for sibling := range first.IterateSiblings() {
		if sibling.ID < maxPublicationID-idPeriod {
			siblingID = max(siblingID, sibling.ID)
		}
	}
	minID := t.getClockID(t.clock.Now)
	if siblingID < t.getClockID(t.clock.Now+maxSequenceLead) {
		minID = max(minID, siblingID)
	}
	if t.lastSequenceID < minID {
		t.lastSequenceID = minID + t.random.Uint64N(1<<publicationRandomBits)
	}
	for {
		t.lastSequenceID = t.lastSequenceID | bulkIDBit + 1 // Consecutive IDs take one byte each in a live set.
		id := t.lastSequenceID
		if isBulk {
			id |= bulkIDBit
		}
		if id <= siblingID {
			id += ((siblingID-id)/idPeriod + 1) * idPeriod
		}
		if t.localRoute.origin.byID[id] == nil {
			return id
		}
	}
}

// IsIdentifiedByID reports whether a peer can find the publication by its origin and ID, without its name. The IDs of
// one live set are distinct, but a process whose wall clock was set back can repeat those of its predecessor.
func (p *Publication) IsIdentifiedByID() bool {
	return p.HasUniqueID() && len(p.origin.listings) == 1 && (p.flags&flagInByID == 0 || p.origin.isLocal())
}
