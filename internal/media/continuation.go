package media

import (
	"hash/crc32"
	"slices"
)

// When a publisher moves, its next publication continues the announcement. A Go publisher keeps its log. Any other has a new
// unverified log at the new origin, with the same objects at the same positions, which the viewer splices to the previous one.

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
	if r := n.findReplica(track, log); r != nil {
		if first := r.findEntry(Position{Group: resumeGroup - 1}); first != nil && first.Object != nil {
			return first.Object.ComputeDigest()
		}
	}
	return 0
}

// IsContradictedBy reports whether record is another object than the one that ResumeDigest describes, and so belongs to a new run.
func (q Query) IsContradictedBy(record *Record) bool {
	isCompared := q.ResumeDigest != 0 && record.Object != nil && record.Range.Start == Position{Group: q.ResumeGroup - 1}
	return isCompared && record.Object.ComputeDigest() != q.ResumeDigest
}

// spliceLog decides whether r, whose progress is p, continues the log that the cursor's query has named.
func (c *cursor) spliceLog(r *replica, p *progress) {
	switch previous := c.findContinuedProgress(); {
	case previous == nil || !r.header.IsUnverified:
	case r.head.HasReachedGroup(c.question.ResumeGroup):
		p.splicedLog = previous.header.ID
	default: // The groups have started again.
		c.startNewRun()
	}
}

// startNewRun shows the cursor's publication under its own ID, which a further move continues only if the caller adopts it.
func (c *cursor) startNewRun() {
	if c.shownID = c.publication.ID; c.progress != nil {
		c.splicedLog = 0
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
		return !b.start.IsBefore(c.start) && b.entries[0].Kind == RecordObject && b.entries[0].Range.Start.Index == 0
	})
	for _, earlier := range predecessors {
		if index < 0 || earlier.state != cursorReading || earlier.announcementNumber != c.announcementNumber {
			continue
		}
		if first := c.replica.blocks[index].start; getLater(first, earlier.start).IsBefore(earlier.limit) {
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

// hasGapAtSplice reports whether the log starts after the last position that the viewer has had of the previous one.
func (c *cursor) hasGapAtSplice() bool {
	previous := c.viewer.findProgress(c.splicedLog)
	return previous != nil && previous.passed[len(previous.passed)-1].End.IsBefore(c.start)
}
