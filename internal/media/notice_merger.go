package media

import (
	"math/rand/v2"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Each client of a large audience has its own notice of a takeover. Beyond maxNoticeCount, a node merges the
// notices of a log into one of its own, and revokes that once each of them has been revoked or withdrawn.

// Notices beyond these limits pass unmerged.
const (
	maxMergedNoticeCount = 16      // Of a log.
	maxMemberCount       = 1 << 18 // Of a node.
)

// noticeMerger is a replica's state for the notices of its neighbors.
type noticeMerger struct {
	unmergedIDs   []uint64 // Of the notices that have passed, and are not yet revoked or withdrawn.
	mergedNotices []*mergedNotice
}

// mergedNotice stands for the notices of several neighbors or their viewers.
type mergedNotice struct {
	id, successorID uint64
	isReleased      map[uint64]bool // By the ID of each member: whether it has been revoked or withdrawn.
	openCount       int             // Of the members that have not.
	hasReturn       bool            // A member has been revoked.
	expiryTime      timing.Time
}

// mergeNotice returns the query that replaces a neighbor's question.
// With isAbsorbed there is none, because question is the revocation or withdrawal of a member that is not the last.
func (t *track) mergeNotice(question Query) (replacement Query, isAbsorbed bool) {
	r, id := t.findReplica(question.getSoughtLog()), question.Via.ID
	if r == nil || !question.hasNoticeID() {
		return question, false
	}
	merged := r.findMergedNotice(id)
	switch {
	case merged != nil:
	case question.IsRevocation():
		r.unmergedIDs = removeElement(r.unmergedIDs, id)
	case slices.Contains(r.unmergedIDs, id):
	case len(r.unmergedIDs) < maxNoticeCount:
		r.unmergedIDs = append(r.unmergedIDs, id)
	default:
		merged = r.addMember(id, question.Via.Origin)
	}
	if merged == nil {
		return question, false
	}
	if question.Via.ID = merged.id; question.IsRevocation() {
		if merged.releaseMember(id, question.Log == revocationLog); merged.hasReturn {
			question.Log = revocationLog
		}
	}
	return question, question.IsRevocation() && merged.openCount > 0
}

func (m *noticeMerger) findMergedNotice(memberID uint64) *mergedNotice {
	for _, merged := range m.mergedNotices {
		if _, isMember := merged.isReleased[memberID]; isMember {
			return merged
		}
	}
	return nil
}

// addMember returns the merged notice that id has joined, or nil at a limit.
func (r *replica) addMember(id, successorID uint64) *mergedNotice {
	n := r.node
	index := slices.IndexFunc(r.mergedNotices, func(m *mergedNotice) bool { return m.successorID == successorID && m.openCount > 0 })
	if n.memberCount == maxMemberCount || index < 0 && len(r.mergedNotices) == maxMergedNoticeCount {
		return nil
	}
	if index < 0 {
		// The member's ID is random. It differs from the result, because that member may also reach the writer on another route.
		mergedID := makeNoticeID(rand.NewPCG(id, n.config.RelayID+uint64(n.now)).Uint64())
		index = len(r.mergedNotices)
		r.mergedNotices = append(r.mergedNotices, &mergedNotice{id: mergedID, successorID: successorID, isReleased: map[uint64]bool{}})
	}
	merged := r.mergedNotices[index]
	merged.isReleased[id], merged.expiryTime = false, n.now+maxBacklogAge
	merged.openCount++
	n.memberCount++
	return merged
}

// releaseMember is idempotent, because a viewer repeats its revocation.
func (m *mergedNotice) releaseMember(id uint64, hasReturned bool) {
	if !m.isReleased[id] {
		m.isReleased[id] = true
		m.openCount--
	}
	m.hasReturn = m.hasReturn || hasReturned
}

// removeExpiredNotices forgets merged notices. One that is still open then stays at the writer.
func (r *replica) removeExpiredNotices() {
	r.mergedNotices = slices.DeleteFunc(r.mergedNotices, func(m *mergedNotice) bool {
		isExpired := r.node.now >= m.expiryTime
		if isExpired {
			r.node.memberCount -= len(m.isReleased)
		}
		return isExpired
	})
}
