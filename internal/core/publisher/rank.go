package publisher

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A publication that continues another needs an ID with the same rank among the publishers of its name. That ID is in the past,
// where an earlier process of this relay may have used it for another name, and a peer may still know it under that name.

const (
	// The IDs below minDatedID, those of the first 90 days, stand for no time. Standbys take random ranges of them.
	undatedMilliseconds = 90 * 24 * 3600 * 1000
	minDatedID          = minPublicationID + undatedMilliseconds<<publicationRandomBits
	// In an interval of minUndatedWidth, the ranges of two processes with 1,000 IDs each overlap with a probability of 2^-21.
	minUndatedWidth = 1 << 36
	// An interval of minDatedWidth, which is the IDs of 32 ms, keeps two origins from minting the same ID for one name.
	minDatedWidth = 1 << 16
	// moveBackdating keeps a move below a newer publisher whose claim is still in transit. It exceeds the delay
	// of the longest path, and leaves the claim as much time in which relays of version 0.4 send it as a start.
	moveBackdating = timing.NewPublicationAge / 2
)

// rank is the position of a publication among the live ones of its name.
type rank struct {
	id uint64
	// olderID and newerID are those of the adjacent publications, or minPublicationID and maxSiblingID.
	olderID, newerID uint64
}

// findRank ignores the older publications of the same publisher.
func findRank(id uint64, run Run, siblings []Record) rank {
	found := rank{id, minPublicationID, maxSiblingID}
	for _, sibling := range siblings {
		switch {
		case sibling.IsEnded:
		case sibling.ID > id:
			found.newerID = min(found.newerID, sibling.ID)
		case sibling.ID < id && !sibling.Run.hasSamePublisher(run):
			found.olderID = max(found.olderID, sibling.ID)
		}
	}
	return found
}

func (r rank) isStandby() bool { return r.newerID < maxSiblingID }

// mintContinuedID returns the ID and the Run of a start that continues the publication with continuedID, or none if that is 0.
func (s *idSequence) mintContinuedID(continuedID uint64, run Run, siblings []Record, isBulk bool) (uint64, Run) {
	var id uint64
	switch continued := findRank(continuedID, run, siblings); {
	case continuedID == 0:
	case !continued.isStandby():
		id = s.mintBackdatedID(siblings, isBulk)
	default:
		if id = s.mintStandbyID(continued, siblings, isBulk); id == 0 { // The winner's origin restores the order.
			run = run.replaceKind(runUnknown)
		}
	}
	if id == 0 {
		id = s.mintID(siblings, isBulk)
	}
	return id, run
}

// mintBackdatedID returns an exclusive ID above those of siblings that precedes the clock by up to moveBackdating, or 0.
func (s *idSequence) mintBackdatedID(siblings []Record, isBulk bool) uint64 {
	minID := max(s.getClockID(s.clock.Now-moveBackdating), s.getMinExclusiveID(), findMaxID(siblings))
	return s.reserveIDBelow(s.getClockID(s.clock.Now), minID, 1<<publicationRandomBits, siblings, isBulk)
}

// mintStandbyID returns an ID between standby.olderID and standby.newerID, or 0 if there is none. It prefers exclusive and undated ones.
//
// An ID above standby.id is in the second quarter of its interval, and any other in the third. Two standbys that move at once thus keep their order.
func (s *idSequence) mintStandbyID(standby rank, siblings []Record, isBulk bool) uint64 {
	type interval struct{ lowID, highID, minWidth, quarterIndex uint64 }
	undatedLimit := min(standby.newerID, minDatedID)
	preferred := interval{max(standby.id, minPublicationID), undatedLimit, minUndatedWidth, 1}
	if standby.id >= minDatedID {
		lowID := max(standby.id, s.getMinExclusiveID())
		preferred = interval{lowID, min(standby.newerID, lowID+maxRangeOffset), minDatedWidth, 1}
	}
	for _, candidate := range [...]interval{
		preferred,
		{standby.olderID, undatedLimit, minUndatedWidth, 2},
		{max(standby.id, minPublicationID), standby.newerID, minDatedWidth, 1},
		{standby.olderID, standby.newerID, idStride, 2},
	} {
		if candidate.highID < candidate.lowID+candidate.minWidth {
			continue
		}
		quarter := (candidate.highID - candidate.lowID) / 4
		if id := s.reserveIDBelow(candidate.highID, candidate.lowID+candidate.quarterIndex*quarter, quarter, siblings, isBulk); id != 0 {
			return id
		}
	}
	return 0
}

// reserveIDBelow is reservedIDs.reserveID for an ID that neither siblings nor the table have. It returns 0 instead of one from limitID on.
func (s *idSequence) reserveIDBelow(limitID, minID, maxOffset uint64, siblings []Record, isBulk bool) uint64 {
	for minID < limitID {
		id := setBulkBit(s.reservedIDs.reserveID(minID, maxOffset, s.random), isBulk)
		if id >= limitID {
			break
		}
		if !s.table.HasID(id) && !slices.ContainsFunc(siblings, func(sibling Record) bool { return sibling.ID == id }) {
			return id
		}
	}
	return 0
}
