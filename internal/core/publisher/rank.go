package publisher

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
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

// findRank has maxSiblingID as the NewerID of a winner, and ignores the other publications of the same publisher. The higher of two IDs says whether they are
// one broadcast, so an announced publication gets no lower one if its Run, or the new run, is marked as a restart.
func findRank(id uint64, run Run, siblings []Record) lease.Rank {
	found := lease.Rank{ID: id, NewerID: maxSiblingID}
	for _, sibling := range siblings {
		switch {
		case sibling.IsEnded:
		case sibling.ID == id && sibling.IsAnnounced && run != 0 && (!run.Continues(run) || !sibling.Run.Continues(run)):
			found.OlderID = id
		case sibling.Run.hasSamePublisher(run):
		case sibling.ID > id:
			found.NewerID = min(found.NewerID, sibling.ID)
		case sibling.ID < id:
			found.OlderID = max(found.OlderID, sibling.ID)
		}
	}
	return found
}

func isStandbyRank(r lease.Rank) bool { return r.NewerID < maxSiblingID }

// isLaterThan orders the live records of one publisher, of which the latest has its rank. A silent one has probably been replaced. other may be the zero value.
func (r Record) isLaterThan(other Record) bool {
	if other.ID != 0 && r.IsSilent != other.IsSilent {
		return other.IsSilent
	}
	return cmp.Or(cmp.Compare(r.ArrivedAt, other.ArrivedAt), cmp.Compare(r.ID, other.ID)) > 0
}

// FindLostRank returns the rank of the standby that the publication with id and run continues. It reports whether
// id has passed one that Registry.HandleOutranked does not restore: another standby, or an announced one without a run.
func FindLostRank(id uint64, run Run, siblings []Record) (previous lease.Rank, isLost bool) {
	var continued Record
	for _, sibling := range siblings {
		switch {
		case sibling.IsEnded || sibling.ID == id || !run.Continues(sibling.Run):
		case sibling.IsAnnounced:
			return lease.Rank{}, false
		case sibling.isLaterThan(continued):
			continued = sibling
		}
	}
	isPassed := func(sibling Record) bool {
		isBetween := sibling.ID > min(id, continued.ID) && sibling.ID < max(id, continued.ID)
		return isBetween && sibling.IsLeased && !sibling.Run.hasSamePublisher(run) && (!sibling.IsAnnounced || sibling.Run == 0)
	}
	previous = findRank(continued.ID, run, siblings)
	return previous, continued.ID != 0 && isStandbyRank(previous) && slices.ContainsFunc(siblings, isPassed)
}

// mintContinuedID returns the ID and the Run of a start that continues the publication with continuedID, or none if that is 0.
func (s *idSequence) mintContinuedID(continuedID uint64, run Run, siblings []Record, isBulk bool) (uint64, Run) {
	var id uint64
	switch continued := findRank(continuedID, run, siblings); {
	case continuedID == 0:
	case !isStandbyRank(continued):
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

// mintStandbyID returns an ID between standby.OlderID and standby.NewerID, or 0 if there is none. It prefers exclusive and undated ones.
//
// An ID above standby.ID is in the second quarter of its interval, and any other in the third. Two standbys that move at once thus keep their order.
func (s *idSequence) mintStandbyID(standby lease.Rank, siblings []Record, isBulk bool) uint64 {
	type interval struct{ lowID, highID, minWidth, quarterIndex uint64 }
	standby.ID, standby.OlderID = max(standby.ID, minPublicationID), max(standby.OlderID, minPublicationID) // A foreign ID can be lower.
	undatedLimit := min(standby.NewerID, minDatedID)
	preferred := interval{standby.ID, undatedLimit, minUndatedWidth, 1}
	if standby.ID >= minDatedID {
		lowID := max(standby.ID, s.getMinExclusiveID())
		preferred = interval{lowID, min(standby.NewerID, lowID+maxRangeOffset), minDatedWidth, 1}
	}
	for _, candidate := range [...]interval{
		preferred,
		{standby.OlderID, undatedLimit, minUndatedWidth, 2},
		{standby.ID, standby.NewerID, minDatedWidth, 1},
		{standby.OlderID, standby.NewerID, idStride, 2},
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
