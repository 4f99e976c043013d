package media

import (
	"cmp"
	"hash/crc32"
	"slices"
)

// When a publisher moves, its next publication continues the announcement. A Go publisher keeps its log. Any other has a new
// unverified log at the new origin, with the same objects at the same positions, which the viewer splices to the previous one.
// See objectSplice for MoQT, whose positions differ. That also splices a MoQT log to one that the same origin has stopped.

// findContinuedProgress returns the latest unverified log of which the viewer has had an object
// under another publication of the cursor's announcement, or nil.
func (c *cursor) findContinuedProgress() *progress {
	for _, p := range slices.Backward(c.viewer.history) {
		isContinued := p.lastAnnouncementNumber == c.announcementNumber && p.lastPublication.ID != c.publication.ID
		if isContinued && p.header.IsUnverified && p.tail.endGroup > 0 {
			return p
		}
	}
	return nil
}

// findStoppedProgress returns the latest MoQT log of the cursor's publication that the origin has stopped, if it has joined the track anew with r.
func (c *cursor) findStoppedProgress(r *replica) *progress {
	for _, p := range slices.Backward(c.viewer.history) {
		isSamePublication := p.lastAnnouncementNumber == c.announcementNumber && p.lastPublication.ID == c.publication.ID
		if isSamePublication && p.end.Reason == EndStopped && p.header.IsFromMoQT() && r.header.IsPartial {
			return p
		}
	}
	return nil
}

// HasReachedGroup reports whether the node knows log to have an object in the group of Query.ResumeGroup, or in a later one.
func (n *Node) HasReachedGroup(track Track, log LogID, resumeGroup uint64) bool {
	r := n.findReplica(track, log)
	return r != nil && r.head.HasReachedGroup(resumeGroup)
}

// HasReachedGroup reports whether a log with the head p has an object in the group of Query.ResumeGroup, or in a later one.
func (p Position) HasReachedGroup(resumeGroup uint64) bool {
	return p.Group+min(p.Index, 1) >= resumeGroup
}

// ComputeDigest returns a checksum of the payload, which is not 0.
func (o *Object) ComputeDigest() uint64 { return 1 + uint64(crc32.ChecksumIEEE(o.Payload)) }

// ComputeResumeDigest returns the Query.ResumeDigest from the node's cache. resumeGroup must not be 0.
func (n *Node) ComputeResumeDigest(track Track, log LogID, resumeGroup uint64) uint64 {
	r := n.findReplica(track, log)
	if r == nil {
		return 0
	}
	for record := range r.iterateEntries(makeGroupRange(resumeGroup - 1)) {
		if record.isFirstObject() {
			return record.Object.ComputeDigest()
		} else if !r.header.IsFromMoQT() {
			break
		}
	}
	return 0
}

// isFirstObject takes a record of an unverified log. Other subgroups of MoQT can overtake that object.
func (r *Record) isFirstObject() bool { return r.Object != nil && r.getObjectID() == 0 }

// IsContradictedBy reports whether record is another object than the one that ResumeDigest describes, and so belongs to a new run.
func (q Query) IsContradictedBy(record *Record) bool {
	isCompared := q.ResumeDigest != 0 && record.Range.Start.Group == q.ResumeGroup-1 && record.isFirstObject()
	return isCompared && record.Object.ComputeDigest() != q.ResumeDigest
}

// hasReachedGroup also takes a MoQT publisher's statement of its largest object, which the log may lack.
func (r *replica) hasReachedGroup(resumeGroup uint64) bool {
	return r.head.HasReachedGroup(resumeGroup) || r.header.IsFromMoQT() && r.header.IsPartial && r.header.FirstGroup+1 >= resumeGroup
}

// isBehindMove reports whether the answer to q waits, because the publisher has started the
// log unasked, and its previous origin may only have been faster. It then schedules a review.
func (w *Writer) isBehindMove(q *query) bool {
	r := w.replica
	isBehind := q.Log != 0 && r.header.IsFromMoQT() && !r.hasEnded() && !r.hasReachedGroup(q.ResumeGroup)
	return isBehind && r.node.now-r.startTime < MoveTimeout && !q.track.isDue(r.node.now+assumedHeadInterval)
}

// spliceLog decides whether r, whose progress is p, continues the log that the cursor's query has named.
func (c *cursor) spliceLog(r *replica, p *progress) {
	switch previous := cmp.Or(c.findStoppedProgress(r), c.findContinuedProgress()); {
	case previous == nil || !r.header.IsUnverified:
	case r.hasReachedGroup(c.question.ResumeGroup):
		if p.splicedLog = previous.header.ID; r.header.IsFromMoQT() || previous.header.IsFromMoQT() || previous.splice != nil {
			c.joinSplice(p, previous)
		}
	default: // The groups have started again.
		c.startNewRun()
	}
}

// startNewRun shows the cursor's publication under its own ID, which a further move continues only if the caller adopts it.
func (c *cursor) startNewRun() {
	if c.shownID = c.publication.ID; c.progress != nil {
		c.splicedLog, c.splice = 0, nil
	}
	if c.isFollowed {
		c.viewer.shownID = c.shownID
	}
}

// isContinued reports whether a cursor of a later publication will take over, so that this one needs no head.
func (c *cursor) isContinued() bool {
	last := c.viewer.cursors[len(c.viewer.cursors)-1]
	return last.announcementNumber == c.announcementNumber && last.publication != c.publication && last.isFollowed &&
		(last.state == cursorResolving || last.state == cursorReading && last.splicedLog != 0)
}

// limitSplicedLogs ends the logs that c continues at the first group that it has itself.
func (c *cursor) limitSplicedLogs(predecessors []*cursor) {
	index := slices.IndexFunc(c.replica.blocks, func(b *block) bool {
		isObject := func(e entry) bool { return e.Object != nil }
		first := slices.IndexFunc(b.entries, isObject) // It can follow a leading gap.
		return !b.start.IsBefore(c.start) && first >= 0 && c.canReplaceGroupAt(&b.entries[first].Record)
	})
	first := Infinity
	if c.splice != nil && c.start.Group < c.header.FirstGroup && c.passed.Contains(c.start) { // The publisher serves the missed groups.
		first = c.start
	} else if index >= 0 {
		first = c.replica.blocks[index].start.GetGroupStart()
	}
	for _, earlier := range predecessors {
		isNewer := slices.Index(c.viewer.history, earlier.progress) > slices.Index(c.viewer.history, c.progress) // The name has returned to a previous session.
		if earlier.state != cursorReading || earlier.announcementNumber != c.announcementNumber || isNewer {
			continue
		}
		if getLater(first, earlier.start).IsBefore(earlier.limit) {
			earlier.lost.Remove(Range{first, Infinity})
			earlier.setLimit(first)
			c.viewer.track.requestReview()
		}
	}
}

// hasPassedBeforeSplice reports whether the consumer has had the object at position from a log that this one continues.
func (c *cursor) hasPassedBeforeSplice(position Position) bool {
	return c.splicedLog != 0 && slices.ContainsFunc(c.viewer.history, func(p *progress) bool {
		return p != c.progress && p.lastAnnouncementNumber == c.announcementNumber && p.passed.Contains(position)
	})
}

// hasGapAtSplice reports whether the log starts after the last position that the viewer has had of the previous one. An objectSplice requests that gap.
func (c *cursor) hasGapAtSplice() bool {
	previous := c.viewer.findProgress(c.splicedLog)
	return previous != nil && c.splice == nil && previous.passed[len(previous.passed)-1].End.IsBefore(c.start)
}
