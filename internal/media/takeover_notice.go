package media

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A viewer stops in a live log only at a head that the writer has stated. After a takeover, its query for that head is also
// a notice, so the writer knows of each such viewer before it stops. The viewer revokes its notice if it reads on after all.
// If it is cancelled first, it withdraws the notice, which the return of any viewer then revokes.
// All three are a QueryHead whose Via has the notice's ID in place of a publication's. Version 0.4 forwards that unchanged.

const (
	firstNoticeID = 1 << 61
	// maxNoticeCount limits the notices of a log that a node passes unmerged.
	maxNoticeCount = 256
	// maxWriterNoticeCount exceeds what the writer's own node passes within its limits. Further notices cannot be revoked.
	maxWriterNoticeCount = 2 * maxNoticeCount
	// revocationLog is the Query.Log of a revocation. No log has that ID, so no cache answers in place of the publisher.
	revocationLog LogID = MaxNumber
	// withdrawalLog is likewise the Query.Log of a withdrawal.
	withdrawalLog = revocationLog - 1
)

// takeoverNotice is a writer's record of a viewer that stops at head or later.
type takeoverNotice struct {
	id          uint64
	successorID uint64 // Of the publication that the viewer follows instead.
	head        Position
	isWithdrawn bool // Its viewers have been cancelled.
}

// clientNotice is the notice that all viewers of a node send for one log and successor. The last one that returns revokes it.
type clientNotice struct {
	id          uint64
	successorID uint64
	location    Publication // Of the log.
	viewerCount int         // Of those that have neither returned nor been cancelled.
	hasReturn   bool        // One of its viewers has returned.
}

// revocation is a viewer's query that revokes or withdraws a notice.
type revocation struct {
	waiter
	question           Query
	retryTime, endTime timing.Time
}

// handleReply repeats the revocation after an error, such as overload.
func (r *revocation) handleReply(outcome reply) {
	if outcome.refusal.IsAbsent {
		r.endTime = timing.Never
	}
}

func (q Query) hasNoticeID() bool { return q.Kind == QueryHead && q.Via.ID >= firstNoticeID }

// IsRevocation reports whether q revokes or withdraws the notice of a takeover. Its only reply is a Refusal.
func (q Query) IsRevocation() bool {
	return q.hasNoticeID() && (q.Log == revocationLog || q.Log == withdrawalLog)
}

// getSoughtLog returns the log whose writer q must reach.
func (q Query) getSoughtLog() LogID {
	if q.IsRevocation() {
		return LogID(q.Via.Origin)
	}
	return q.Log
}

func makeNoticeID(random uint64) uint64 { return firstNoticeID + random%(firstNoticeID/2) }

// makeHeadQuery returns the query of a cursor that is no longer followed.
func (c *cursor) makeHeadQuery() Query {
	r := c.replica
	question := Query{Kind: QueryHead, Publication: r.getLocation(), Log: r.header.ID}
	if c.successorID == 0 || c.precedesCompletion || r.header.IsUnverified {
		return question
	}
	if c.notice == nil {
		c.notice = c.viewer.openNotice(r.header.ID, c.successorID)
		c.notice.viewerCount++
	}
	c.notice.location, question.Via = question.Publication, Publication{ID: c.notice.id, Origin: c.successorID}
	return question
}

// openNotice returns the notice that another viewer of the track has for log and successorID, or else a new one.
func (v *Viewer) openNotice(log LogID, successorID uint64) *clientNotice {
	for _, other := range v.track.viewers {
		if p := other.findProgress(log); p != nil && p.notice != nil && p.notice.successorID == successorID {
			return p.notice
		}
	}
	v.noticeCount++
	return &clientNotice{id: makeNoticeID(v.config.ID + v.noticeCount), successorID: successorID}
}

// handleTakeover is called when the viewer is announced a publication that does not continue that of the cursor.
func (c *cursor) handleTakeover(successor Publication) {
	if c.successorID == 0 && c.state == cursorReading {
		c.waiter.stopWaiting() // The writer would not learn of the takeover from an outstanding query.
	}
	c.successorID = cmp.Or(c.successorID, successor.ID)
}

// renewIgnoredNotice asks for the head again if the cursor has taken a move of its publisher
// for a takeover, and one of later has taken over before it has resumed. See Writer.isForOwnMove.
func (c *cursor) renewIgnoredNotice(later []*cursor) {
	if c.notice == nil || c.viewer.isFinished || !hasPublication(c.replica.publications, Publication{ID: c.successorID}) {
		return
	}
	isSuccessor := func(other *cursor) bool {
		return other.announcementNumber > c.announcementNumber && !hasPublication(c.replica.publications, other.publication)
	}
	if index := slices.IndexFunc(later, isSuccessor); index >= 0 {
		c.waiter.stopWaiting()
		c.supersedeNotice()
		c.successorID, c.hasHead = later[index].publication.ID, false
		c.setLimit(c.viewer.end)
	}
}

// supersedeNotice is called when the viewer no longer stops at the head that its notice has asked for.
func (p *progress) supersedeNotice() {
	if p.notice != nil {
		p.supersededNotices, p.notice = append(p.supersededNotices, p.notice), nil
	}
}

// revokeNotices revokes the superseded notices of p at its writer, which is at location.
// That waits until the consumer has returned to the log, because the end of a successor can finish the viewer first.
func (v *Viewer) revokeNotices(p *progress, location Publication) {
	for _, notice := range p.supersededNotices {
		notice.location, notice.hasReturn = location, true
	}
	v.releaseNotices(p)
}

// WithdrawNotices precedes Close if the consumer has cancelled the viewer. One that has ended by itself keeps its notices, because it needed the objects.
func (v *Viewer) WithdrawNotices() {
	if v.isFinished {
		return
	}
	for _, p := range v.history {
		p.supersedeNotice()
		v.releaseNotices(p)
	}
}

// releaseNotices removes the viewer from the superseded notices of p, and revokes or withdraws those that have no other.
func (v *Viewer) releaseNotices(p *progress) {
	t := v.track
	for _, notice := range p.supersededNotices {
		if notice.viewerCount--; notice.viewerCount > 0 {
			continue
		}
		question := Query{Kind: QueryHead, Publication: notice.location, Log: revocationLog, Via: Publication{ID: notice.id, Origin: uint64(p.header.ID)}}
		added := &revocation{question: question, endTime: t.node.now + Retention}
		if !notice.hasReturn { // It is not repeated, because the writer may have left long ago.
			added.question.Log, added.endTime = withdrawalLog, t.node.now+RetryInterval
		}
		added.onReply, t.revocations = added.handleReply, append(t.revocations, added)
		t.requestReview()
	}
	p.supersededNotices = nil
}

// WithdrawNotices is for a client that is about to close its sessions. It calls
// Viewer.WithdrawNotices for each viewer, and reports whether any withdrawal or revocation awaits its reply.
func (n *Node) WithdrawNotices() (isPending bool) {
	for _, t := range n.tracks {
		for _, v := range t.viewers {
			v.WithdrawNotices()
		}
		isPending = isPending || len(t.revocations) > 0
	}
	return isPending
}

// reviewNotices is called when the cursor has learned where its log ends, or its consumer has taken an EventStart.
func (c *cursor) reviewNotices() {
	if len(c.supersededNotices) == 0 || c.state != cursorReading || c.isMuted {
		return
	}
	isStart := func(event Event) bool { return event.Kind == EventStart }
	stopsAtHead := c.viewer.isFinished && !c.hasFinalEnd()  // Another log has completed the track.
	hasAllObjects := c.hasFinalEnd() && len(c.pending) == 0 // It may settle before its consumer takes the start.
	if hasAllObjects || !stopsAtHead && !slices.ContainsFunc(c.events, isStart) {
		c.viewer.revokeNotices(c.progress, c.replica.getLocation())
	}
}

// reviewRevocations repeats each until it has a reply or the log has expired, also after its viewer is closed.
func (t *track) reviewRevocations() {
	t.revocations = slices.DeleteFunc(t.revocations, func(pending *revocation) bool {
		if t.node.now >= pending.endTime {
			pending.stopWaiting()
			return true
		}
		if t.isDue(pending.retryTime) {
			pending.retryTime = t.node.now + RetryInterval
			t.awaitReply(&pending.waiter, pending.question)
		}
		return false
	})
}

// handleNotice is called before the writer's head answers question. w may be nil.
func (w *Writer) handleNotice(question Query) {
	if w == nil || !question.hasNoticeID() || w.replica.hasEnded() || slices.Contains(w.revokedNoticeIDs, question.Via.ID) {
		return
	}
	notice := takeoverNotice{id: question.Via.ID, successorID: question.Via.Origin, head: w.replica.head}
	w.notices = slices.DeleteFunc(w.notices, w.isForOwnMove)
	isSame := func(other takeoverNotice) bool { return other.id == notice.id }
	if len(w.notices) >= maxWriterNoticeCount && !slices.ContainsFunc(w.notices, isSame) {
		notice.id = 0
	}
	if !w.isForOwnMove(notice) && !slices.ContainsFunc(w.notices, isSame) {
		w.notices = append(w.notices, notice)
	}
}

// isForOwnMove reports whether the viewer of notice has taken a move of this publisher for a takeover, and so finds the same log again.
func (w *Writer) isForOwnMove(notice takeoverNotice) bool {
	return hasPublication(w.source.publications, Publication{ID: notice.successorID})
}

// handleRevocation applies question to the retained log that it names.
func (s *Source) handleRevocation(question Query) {
	for _, w := range s.writers {
		switch {
		case w.replica.header.ID != question.getSoughtLog() || w.replica.track.key != question.Track:
		case question.Log == withdrawalLog:
			w.handleWithdrawal(question.Via.ID)
		default:
			w.removeNotice(question.Via.ID)
		}
	}
}

func (w *Writer) handleWithdrawal(id uint64) {
	if index := slices.IndexFunc(w.notices, func(notice takeoverNotice) bool { return notice.id == id }); index >= 0 {
		w.notices[index].isWithdrawn = true
	}
}

// removeWithdrawnNotices is called when any viewer returns to the log.
func (w *Writer) removeWithdrawnNotices() {
	w.notices = slices.DeleteFunc(w.notices, func(notice takeoverNotice) bool { return notice.isWithdrawn })
}

// removeNotice removes the notice id, unless its viewers return too late for any object.
func (w *Writer) removeNotice(id uint64) {
	wasWithheld, wasNotified, evicted := w.isWithheld(), len(w.notices) > 0, w.ListEvictedRanges()
	if !slices.Contains(w.revokedNoticeIDs, id) { // It can overtake its notice.
		w.revokedNoticeIDs = append(w.revokedNoticeIDs[max(len(w.revokedNoticeIDs)-maxNoticeCount+1, 0):], id)
	}
	first := Position{Group: w.replica.header.FirstGroup}
	w.notices = slices.DeleteFunc(w.notices, func(notice takeoverNotice) bool {
		return notice.id == id && !evicted.Overlaps(Range{getLater(notice.head, first), Infinity})
	})
	if w.removeWithdrawnNotices(); len(w.notices) == 0 && wasNotified {
		w.displacement.isDisplaced = false // The Cancel of the same viewers has set it.
	}
	if wasWithheld != w.isWithheld() {
		callIfSet(w.onChange)
	}
}

// hasObjectsAfterNotice reports whether a viewer has stopped at a takeover before the last object, and has not returned.
func (w *Writer) hasObjectsAfterNotice() bool {
	return slices.ContainsFunc(w.notices, func(notice takeoverNotice) bool {
		return notice.head.IsBefore(w.replica.head) && !w.isForOwnMove(notice)
	})
}
