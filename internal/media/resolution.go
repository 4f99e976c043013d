package media

import "slices"

// A cursor begins by resolving its publication to a log.

func (c *cursor) reviewResolution() {
	t := c.viewer.track
	if c.awaitsLateStart() {
		c.lateStart.replica.useTime = t.node.now
	}
	switch {
	case !c.isFollowed && t.isDue(c.leaveTime+SettleTimeout):
		c.settleUnresolved()
	case !t.isDue(c.retryTime):
	case c.awaitsLateStart():
		t.awaitReply(&c.waiter, c.makeStartQuery())
	case c.seeksPreviousLog():
		t.awaitReply(&c.waiter, c.makePreviousLogQuery())
	case !c.awaitsPredecessor():
		t.awaitReply(&c.waiter, c.question)
	}
}

// hasReadLastLog reports whether an earlier cursor has had the end of the last log of the publication.
func (c *cursor) hasReadLastLog() bool {
	return !c.seeksPreviousLog() && slices.ContainsFunc(c.viewer.history, func(p *progress) bool {
		return p.waitStartTime <= c.dueTime && hasPublication(p.endedPublications, c.publication)
	})
}

// settleUnresolved ends a cursor whose publication may have had a log.
func (c *cursor) settleUnresolved() {
	if c.hasReadLastLog() {
		c.settleWith(Event{})
	} else {
		c.settleWith(Event{Kind: EventResult, Result: ResultUnknown})
	}
}

func (c *cursor) handleReply(outcome reply) {
	switch {
	case c.state == cursorReading:
		c.handleHead(outcome)
	case c.state == cursorSettled:
	case c.awaitsLateStart():
		if c.lateStart.isAnswered, c.lateStart.group = true, outcome.startGroup; outcome.replica == nil {
			c.lateStart.group = lostStartGroup
		}
		c.handleLog(c.lateStart.replica)
	case outcome.replica != nil:
		c.handleLog(outcome.replica)
	case !outcome.refusal.IsAbsent:
		c.handleReset(outcome.refusal.Code)
	case c.seeksPreviousLog():
		c.handleExpiredLog(outcome.refusal.Code)
	case c.isFollowed:
		c.startTime = c.viewer.track.node.now
		c.dueTime, c.retryTime = c.startTime, c.startTime+RetryInterval
	case c.viewer.track.node.now-c.startTime >= Retention:
		c.settleUnresolved() // A log could have expired meanwhile.
	case outcome.refusal.IsAssumed && c.leaveTime-c.startTime >= RetryInterval: // A working route would have answered before the end.
		c.retryTime = c.viewer.track.node.now + RetryInterval
	case outcome.refusal.IsAssumed && c.viewer.findProgress(c.question.Log) == nil:
		c.settleWith(Event{Kind: EventResult, Result: ResultUnverified})
	default:
		c.settleWith(Event{})
	}
}

// handleLog starts to read r, unless the viewer is done with it or is not due any of it.
func (c *cursor) handleLog(r *replica) {
	v := c.viewer
	p := v.findProgress(r.header.ID)
	if !c.isDue(r, p) {
		c.skipLog(r, p)
		return
	}
	if p == nil {
		if p = c.startProgress(r); p == nil {
			return
		}
	}
	if c.publication == AnyPublication {
		c.publication, c.shownID = r.getLocation(), r.getLocation().ID
	}
	copied := v.findCopiedGroups(r).Subtract(p.passed)
	for _, other := range v.cursors {
		switch {
		case other == c || other.state == cursorSettled:
		case other.progress == p && c.precedes(other):
			other.replaceCursor(c)
			return
		case other.progress == p, other.state == cursorResolving && other.precedes(c) && c.answersFor(other, r):
			c.replaceCursor(other)
		case other.isReplacedBy(c, p):
			other.lost.Remove(Range{p.start, Infinity})
			other.setLimit(p.start)
			other.hasHead, other.hasAssumption = true, true
		}
	}
	p.addCopiedGroups(copied)
	c.startReading(r, p)
}

// startProgress returns the viewer's new progress in r, or nil if the cursor must first ask where that starts.
func (c *cursor) startProgress(r *replica) *progress {
	c.inheritDueTime(r)
	needsLateStart := c.needsLateStart(r)
	if needsLateStart && c.lateStart.replica != r {
		c.lateStart = lateStart{replica: r, head: r.head}
		return nil
	}
	if !c.seeksPreviousLog() { // The history then has later logs too.
		c.finishEarlierLogs(r)
	}
	c.findPreviousLog(r)
	for _, earlier := range c.viewer.cursors[:slices.Index(c.viewer.cursors, c)] {
		// Its own query for the next log could find a later one, which would then precede r.
		earlier.hasSuccessor = earlier.hasSuccessor || earlier.state == cursorReading && earlier.header.ID == r.header.Previous
	}
	p := c.viewer.addProgress(r, c.question.ResumeGroup)
	if p.waitStartTime = c.dueTime; needsLateStart {
		c.applyLateStart(r, p)
	}
	c.lateStart = lateStart{}
	c.spliceLog(r, p)
	return p
}

// answersFor reports whether r, which the cursor has found, is also the log that earlier is looking for, or continues that.
func (c *cursor) answersFor(earlier *cursor, r *replica) bool {
	if earlier.seeksPreviousLog() {
		return earlier.question.Log == r.header.ID
	}
	if known := earlier.lateStart.replica; known != nil {
		return known == r
	}
	// A publisher that has moved may never have learned of its earlier publication.
	return hasPublication(r.publications, earlier.publication) || earlier.announcementNumber == c.announcementNumber
}

// findCopiedGroups returns the whole groups of original that the viewer has had in adapters' copies, while its route had a hop of plain moq-lite-04.
func (v *Viewer) findCopiedGroups(original *replica) (copied RangeSet) {
	if !original.header.HasConsecutiveGroups { // Other writers may number the groups of each subscription anew.
		return nil
	}
	for _, p := range v.history {
		if !p.header.IsUnverified || !hasPublication(original.publications, p.lastPublication) {
			continue
		}
		for _, passed := range p.passed.Subtract(p.lost) {
			if passed.Start.Index > 0 {
				passed.Start = passed.Start.GetNextGroup()
			}
			if passed.End.Index == 0 { // A relay also finishes a group that is open when its subscription ends.
				passed.End.Group--
			}
			copied.Add(Range{passed.Start, passed.End.GetGroupStart()})
		}
	}
	return copied
}

func (p *progress) addCopiedGroups(copied RangeSet) {
	p.passed.addRecent(copied...)
	p.copied.addRecent(copied...)
	p.lost.Remove(copied...)
	p.remainder.Remove(copied...)
	p.hasAssumption = p.hasAssumption || len(copied) > 0
}

// isDue reports whether the viewer should read r. p is its progress in r, or nil.
func (c *cursor) isDue(r *replica, p *progress) bool {
	switch {
	case p != nil && p.end.Kind == RecordEnd:
		return p.end.IsAssumed && !r.hasEnded()
	case p != nil:
		return r.header.ID != c.question.Log
	case c.seeksPreviousLog():
		return r.endTime >= c.dueTime
	case c.needsRunningLog(r):
		return false
	case r.isStopped && c.question.ResumeGroup == 0: // It may have been produced for others, before this announcement.
		return r.endTime >= min(c.startTime, c.dueTime)
	}
	return r.endTime >= c.viewer.startTime || c.viewer.hasExplicitStart()
}

// needsRunningLog reports whether the publisher has continued since an adapter stopped r.
// Only the next log can supply the viewer's start from it, or the newest group.
func (c *cursor) needsRunningLog(r *replica) bool {
	startsAtNewestGroup := c.question.ResumeGroup == 0 && r.startTime < c.dueTime
	return r.isStopped && r.header.IsUnverified && c.isFollowed && (c.viewer.hasExplicitStart() || startsAtNewestGroup)
}

// finishEarlierLogs reads the rest of the logs that the viewer left at a takeover or in an outage, if their publisher has now returned with next.
func (c *cursor) finishEarlierLogs(next *replica) {
	v := c.viewer
	for _, p := range v.history {
		if !p.mayLackObjectsBefore(next) {
			continue
		}
		limit := v.end
		p.supersedeNotice()
		p.nextLog = new(next.header)
		if p.header.ID == next.header.Previous && next.header.PreviousHead.Group <= MaxNumber {
			limit = getEarlier(limit, next.header.PreviousHead)
		}
		skipsNothing := p.header.Properties.IsOrdered && v.config.KeepsOrderedLogs
		hasTimedOut := skipsNothing && p.lost.IsUnbounded() // Only a request tells the publisher of that loss.
		if !p.limit.IsBefore(limit) && !p.end.IsAssumed && len(p.remainder) == 0 && !hasTimedOut {
			v.revokeNotices(p, next.getLocation())
			continue
		}
		index := slices.IndexFunc(v.cursors, func(other *cursor) bool { return other.progress == p && other.state == cursorReading })
		if index < 0 {
			index = slices.Index(v.cursors, c)
			earlier := v.insertCursor(index, p.lastAnnouncementNumber, p.lastShownID, Query{Publication: p.lastPublication})
			earlier.stopFollowing()
			earlier.isMuted, earlier.mayInterrupt = c.isMuted, c.mayInterrupt
			earlier.startReading(v.track.openReplica(p.header.ID), p)
		}
		earlier := v.cursors[index]
		earlier.hasSuccessor, earlier.hasHead = true, true
		earlier.setLimit(limit)
		earlier.reviewNotices()
	}
}

// replaceCursor takes over from an earlier cursor of the same log.
func (c *cursor) replaceCursor(earlier *cursor) {
	if c.precedes(earlier) && earlier.outcome.Kind == EventRefusal {
		return // It is the refusal of a later announcement, for which this cursor does not read on.
	}
	c.firstAnnouncementNumber = min(c.firstAnnouncementNumber, earlier.firstAnnouncementNumber)
	c.hasBegunLog = c.hasBegunLog || earlier.hasBegunLog
	if c.precedes(earlier) { // No result would follow that start.
		earlier.events = slices.DeleteFunc(earlier.events, func(event Event) bool { return event.Kind == EventStart })
	}
	earlier.settleWith(Event{})
}

// skipLog asks for the log after r. p is the viewer's progress in r, or nil. No log follows a completion or a failure that it has had.
func (c *cursor) skipLog(r *replica, p *progress) {
	if c.lateStart = (lateStart{}); c.seeksPreviousLog() || p != nil && (p.end.Reason == EndCompleted || p.end.Reason == EndFailed) {
		c.settleWith(Event{})
		return
	}
	if c.question.Log == r.header.ID {
		c.retryTime = r.node.now + RetryInterval
	}
	if c.question.Log = r.header.ID; c.needsRunningLog(r) {
		c.question.ResumeGroup = 0 // With a Log, it would state that the publisher has reached that group.
	}
}
