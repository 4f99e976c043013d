package publisher

import (
	"crypto/sha256"
	"encoding/binary"
)

// Run identifies the publisher of a publication across sessions, relays and their processes. The publications
// of a name that belong to one run are one broadcast for subscribers. The zero value belongs to no run.
type Run uint64

// MaxRun is the largest value that an origin computes.
const MaxRun = 1<<53 - 1

// The lowest bits of a Run say what its origin knew of the publisher's earlier publications of the name. The others are a hash.
const (
	runUnknown   Run = iota // It knew of none, had just started, or has taken the rank of such a publication.
	runContinued            // If one had not ended, the ID has its rank among the other publishers.
	runRestarted            // They have ended, or their groups have started again.
	runKindMask  Run = 3
)

// computeRun returns 0 for a client without a hop ID. Only the holder of credential can cause the result.
func computeRun(credential string, hopID uint64) Run {
	if hopID == 0 {
		return 0
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(credential), hopID))
	return Run(binary.BigEndian.Uint64(digest[:])) & MaxRun &^ runKindMask
}

// Continues reports whether a publication with r is the same broadcast as one of the same name with a lower ID and older.
func (r Run) Continues(older Run) bool {
	return r.hasSamePublisher(older) && r&runKindMask != runRestarted
}

// IsUnranked reports whether the origin may have lacked other publications of the name, and so have minted the highest ID even for a standby.
func (r Run) IsUnranked() bool { return r&runKindMask == runUnknown }

// GetFirstHop returns what stands for the publication with id in a hop list for a client of another implementation.
// Such a client continues a subscription at its next relay only if the first hop is the same, so that must outlast a move.
func (r Run) GetFirstHop(id uint64) uint64 {
	if !r.Continues(r) {
		return id
	}
	return minPublicationID | uint64(r.replaceKind(runUnknown))
}

// GetPublisher returns the part of r that all publications of its publisher share.
func (r Run) GetPublisher() Run { return r.replaceKind(runUnknown) }

func (r Run) hasSamePublisher(other Run) bool {
	return r > runKindMask && r|runKindMask == other|runKindMask
}

func (r Run) replaceKind(kind Run) Run {
	if r == 0 {
		return 0
	}
	return r&^runKindMask | kind
}

func (r *Registry) mayLackRecords() bool {
	return r.clock.IsInFirstLease() || r.table.IsSynchronizing()
}

// GetRun returns the Run of the session's starts with hopID, without what the origin knows of their names.
func (s *Session) GetRun(hopID uint64) Run {
	if hopID != s.lastHopID {
		s.lastHopID, s.lastRun = hopID, computeRun(s.config.Credential, hopID)
	}
	return s.lastRun
}

// findRun returns the Run of a start among the records of its name, and the ID of the publication that it continues, or 0.
func (s *Session) findRun(records []Record, hopID uint64) (run Run, continuedID uint64) {
	run = s.GetRun(hopID)
	hasEnded, hasUnknownRun, liveCount := false, false, 0
	var continued Record
	for _, record := range records {
		switch {
		case !record.Run.hasSamePublisher(run):
			hasUnknownRun = hasUnknownRun || record.Run == 0 && !record.IsEnded
		case record.IsSuperseded:
		case !record.IsEnded && (!record.IsLocal || s.registry.publications[record.ID] != nil):
			if liveCount++; record.isLaterThan(continued) {
				continued = record
			}
		default:
			hasEnded = hasEnded || record.IsLocal || !s.registry.clock.IsInFirstLease()
		}
	}
	switch {
	case liveCount == 0 && hasEnded:
		return run.replaceKind(runRestarted), 0
	case s.registry.mayLackRecords(), liveCount > 1 && continued.Run.IsUnranked():
		return run, continued.ID
	case liveCount == 0 && !hasUnknownRun: // Its earlier claim may have yet to arrive. If that has crossed version 0.3, a restored rank would be a further restart.
		return run, 0
	}
	return run.replaceKind(runContinued), continued.ID
}

// RestartRun shows subscribers a restart of a publication whose groups have started again. It ignores one that has ended.
func (r *Registry) RestartRun(id uint64) {
	if r.publications[id] != nil {
		r.ReplaceID(id)
	}
}
