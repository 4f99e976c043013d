package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A viewer passes one log at a time. A log that delays a successor for too long is muted: it then only determines its result.

// isBlocking reports whether later cursors wait for this one.
func (c *cursor) isBlocking() bool { return c.state != cursorSettled && !c.isMuted }

// limitDelay mutes the cursors that have kept a successor waiting for too long.
func (v *Viewer) limitDelay(successor *cursor, predecessors []*cursor) {
	hasEnded := successor.replica.hasEnded()
	if hasEnded && !v.config.OutlastsAnnouncement { // Such a viewer cannot return to a muted log.
		return
	}
	if !successor.canTakeRecord() {
		successor.isReady = false // The next record requests a review.
		return
	}
	successor.blockedTime = min(successor.blockedTime, v.track.node.now)
	for _, c := range predecessors {
		if c.isBlocking() && v.track.isDue(c.getMuteTime(successor.blockedTime, hasEnded)) {
			c.muteObjects()
		}
	}
}

// getMuteTime lets an ordered log without skips, and any log before one that has ended, finish for as long as it makes progress.
func (c *cursor) getMuteTime(blockedTime timing.Time, hasSuccessorEnded bool) timing.Time {
	awaitsProgress := c.state == cursorReading && (hasSuccessorEnded || c.isSequential && c.preferences.MaxLatency == 0)
	switch r := c.replica; {
	case c.state == cursorResolving && (c.seeksPreviousLog() || c.awaitsLateStart()): // Its route has just delivered an answer.
		return blockedTime + MaxSuccessorDelay
	case c.state == cursorResolving:
		return blockedTime + UnansweredSuccessorDelay
	case r.end.Reason == EndCompleted, awaitsProgress && c.canTakeRecord():
		return timing.Infinity
	case c.canSkipRest():
		return c.getSkipTime(blockedTime)
	case c.isRepeatingQuery && c.isSilent():
		return c.leaveTime + assumedHeadDelay + RetryInterval
	case c.isSilent():
		return blockedTime + UnansweredSuccessorDelay
	case awaitsProgress:
		return max(blockedTime, r.arrivalTime, c.progressTime) + MaxSuccessorDelay
	}
	return blockedTime + MaxSuccessorDelay
}

// getSkipTime returns when the consumer's own slowness has delayed a successor for too long.
func (c *cursor) getSkipTime(blockedTime timing.Time) timing.Time {
	busyTime := c.replica.node.now - c.getBusyDuration()
	skipTime := max(blockedTime, busyTime) + MaxSuccessorDelay
	if _, first := c.skipLateGroups(); first != nil {
		return min(skipTime, max(c.getWaitStart(first), busyTime)+c.preferences.MaxLatency)
	}
	return skipTime
}

// isSilent reports whether no record, head or end of the log has arrived since the cursor ceased to be followed, or has interrupted a successor.
func (c *cursor) isSilent() bool {
	hasInput := c.replica.arrivalTime > c.leaveTime
	if c.splice != nil { // Its records can have waited behind the log of an earlier move.
		hasInput = c.canTakeRecord() || c.replica.getInputTime() > c.leaveTime
	}
	return (!c.hasHead || c.limit == Infinity) && c.interruptingObject.IsEmpty() && !c.replica.hasEnded() && !hasInput
}

// canSkipRest reports whether only the consumer delays the cursor, and allows skips.
func (c *cursor) canSkipRest() bool {
	return c.state == cursorReading && c.preferences.MaxLatency > 0 && len(c.replica.subtractKnown(c.pending)) == 0
}

func (c *cursor) muteObjects() {
	if c.canSkipRest() {
		c.dropRanges(Unavailable{Ranges: c.pending.Intersect(c.replica.stored), IsSkipped: true})
	}
	hasStalled := c.state == cursorResolving || c.pending.IsUnbounded() || !c.canTakeRecord() && c.replica.node.now-c.replica.arrivalTime >= RetryInterval
	c.defersBacklog = !hasStalled && c.awaitsRecords() && c.viewer.config.OutlastsAnnouncement
	c.isMuted, c.mayInterrupt = true, c.defersBacklog || hasStalled && c.viewer.config.OutlastsAnnouncement
	c.viewer.notifyReady()
}

// awaitsRecords reports whether any pending position has yet to arrive for the first time.
func (c *cursor) awaitsRecords() bool {
	return len(c.replica.subtractKnown(c.pending).Subtract(c.replica.evicted)) > 0
}

// isFinalFailure reports whether the cursor's outcome ends a call of the Go package, which then needs no result of a muted log.
func (c *cursor) isFinalFailure() bool {
	return c.outcome.Reason == EndFailed && !c.precedesCompletion && c.viewer.config.OutlastsAnnouncement
}

// isUndecided reports whether a muted cursor leaves its objects in the cache, because its log may yet turn out to be completed, or because of defersBacklog.
func (c *cursor) isUndecided() bool {
	return c.isMuted && (c.pending.IsUnbounded() || c.defersBacklog && c.state == cursorReading && c.awaitsRecords())
}

// discardSuccessors makes a completed log the viewer's last, even if a successor has overtaken it.
func (c *cursor) discardSuccessors() {
	v := c.viewer
	v.isFinished = true
	needsStart := c.isMuted
	for _, successor := range slices.Clone(v.cursors[slices.Index(v.cursors, c)+1:]) {
		isCompleted := successor.progress != nil && successor.end.Reason == EndCompleted
		first := successor.firstAnnouncementNumber
		isLater := first >= c.announcementNumber || isCompleted && first >= c.firstAnnouncementNumber
		if isLater && !successor.hasBegunLog {
			successor.events = nil
			successor.settleWith(Event{})
			continue
		}
		// It owes the result of an announcement from before the completed log, or the rest of a log that the consumer has begun.
		successor.stopFollowing()
		hasOvertaken := (isLater || successor.hasPassedObject) && !successor.isMuted
		successor.precedesCompletion = hasOvertaken || isCompleted && (isLater || c.hasBegunLog) // Its completion must not end the call then.
		if !isCompleted && !hasOvertaken {
			successor.isMuted, successor.mayInterrupt = true, v.config.OutlastsAnnouncement
			successor.events = slices.DeleteFunc(successor.events, func(event Event) bool { return event.Kind == EventStart })
		}
		needsStart = needsStart || c.hasPassedObject && !successor.isMuted // The successor now comes between its objects.
		v.cursors = slices.Insert(removeElement(v.cursors, successor), slices.Index(v.cursors, c), successor)
	}
	if c.isMuted = false; needsStart {
		c.queueStart()
	}
}

// interruptSuccessors passes the late rest of a muted log. The successors then resume.
func (c *cursor) interruptSuccessors() {
	c.isMuted, c.mayInterrupt = false, false
	isOtherShown := c.announcementNumber != c.viewer.announcementCount // Groups of one announcement may interleave.
	for _, resumed := range c.viewer.cursors[slices.Index(c.viewer.cursors, c):] {
		if resumed.blockedTime = timing.Infinity; resumed.state == cursorReading && !resumed.isMuted {
			resumed.replayOpenGroups(isOtherShown)
			resumed.requestTime = c.replica.node.now
			resumed.queueStart()
		}
	}
}

// awaitsPredecessor reports whether the query should wait, because the track may have been completed during an outage.
// The query would then start a producer in vain.
func (c *cursor) awaitsPredecessor() bool {
	isUncertain := slices.ContainsFunc(c.viewer.cursors, func(other *cursor) bool {
		hasLeftEarlier := other.publication != c.publication && other.leaveTime < c.startTime
		return hasLeftEarlier && !other.isMuted && other.pending.IsUnbounded()
	})
	if !isUncertain || !c.isFollowed {
		return false
	}
	c.blockedTime = c.startTime
	return !c.viewer.track.isDue(c.startTime + UnansweredSuccessorDelay)
}

// replayOpenGroups lets the consumer start anew after a change of the publication ID, or after the objects of another log.
// In the second case it also needs the newest group if that is complete, such as a catalog.
func (c *cursor) replayOpenGroups(wasInterrupted bool) {
	r := c.replica
	if !c.viewer.config.ReplaysOpenGroups || !wasInterrupted && c.lastShownID == c.shownID {
		return
	}
	if len(c.passed) > 0 { // The replay has the indices of this log alone.
		c.splice = nil
	}
	for _, pending := range slices.Clone(c.pending) {
		if replayed := (Range{pending.Start.GetGroupStart(), pending.Start}); c.passed.Covers(replayed) {
			c.pending.Add(replayed)
		}
	}
	if newest := (Range{r.head.GetGroupStart(), r.head.GetNextGroup()}); wasInterrupted && c.passed.Contains(newest.Start) {
		c.pending.Add(c.passed.Intersect(RangeSet{newest})...)
	}
}

// mayHaveSuccessor reports whether another log of the same publication may be due.
func (c *cursor) mayHaveSuccessor() bool {
	if c.precedesCompletion {
		return false
	}
	return c.end.Reason == EndStopped || c.isFollowed && (c.isGone() || c.end.Reason == EndLeft && c.end.IsAssumed)
}

func (c *cursor) followNextLog() {
	question := Query{Publication: c.publication, ResumeGroup: c.getResumeGroup()}
	next := c.viewer.insertCursor(slices.Index(c.viewer.cursors, c)+1, c.announcementNumber, c.shownID, question)
	next.isFollowed, next.isMuted, next.mayInterrupt = c.isFollowed, c.isMuted, c.mayInterrupt
	next.leaveTime, next.successorID, c.hasSuccessor = next.startTime, c.successorID, true
	c.stopFollowing()
	if !c.replica.hasEnded() {
		c.retryCount++
		next.retryTime = c.startTime + RetryInterval // The answer can be the same log.
	} else {
		next.question.Log, next.question.Publication = c.header.ID, c.replica.getLocation()
	}
}

// awaitsSuccessor reports whether the result should wait, because the next announcement may continue the log.
func (c *cursor) awaitsSuccessor() bool {
	last := c.viewer.cursors[len(c.viewer.cursors)-1]
	if c.end.Kind == RecordEnd || last.state != cursorResolving || c.retryCount > 1 {
		return false
	}
	return !c.viewer.track.isDue(c.leaveTime + MaxSuccessorDelay)
}

// getResumeGroup returns Query.ResumeGroup for a log that replaces this one.
func (c *cursor) getResumeGroup() uint64 {
	if c.end.Reason == EndLeft {
		return 0 // A publisher that returns may number its groups anew.
	}
	resume := getLater(c.start, c.optionalEnd)
	if len(c.passed) > 0 {
		resume = c.passed[len(c.passed)-1].End
	}
	if len(c.pending) > 0 {
		resume = getLater(resume, getEarlier(c.pending[len(c.pending)-1].End, c.replica.head))
	}
	if unknown := c.replica.subtractKnown(c.pending).Subtract(RangeSet{c.getOptionalRange()}); len(unknown) > 0 {
		resume = getEarlier(resume, unknown[0].Start)
	}
	if head := c.replica.head; c.replica.isStopped && c.header.IsUnverified { // With a Log, it states that the publisher has reached that group.
		return min(resume.Group+1, head.Group+min(head.Index, 1))
	}
	return resume.Group + 1
}

func (c *cursor) precedes(other *cursor) bool {
	return slices.Index(c.viewer.cursors, c) < slices.Index(c.viewer.cursors, other)
}

// isReplacedBy reports whether successor continues the same source from p.start on, after this cursor's adapter was lost.
func (c *cursor) isReplacedBy(successor *cursor, p *progress) bool {
	return c.isGone() && c.publication == successor.publication && (c.header.IsUnverified || p.header.IsUnverified)
}

// isGone reports whether the route no longer leads to the log.
func (c *cursor) isGone() bool { return c.state == cursorReading && c.lost.IsUnbounded() }

// recordLeadingGap is called for an assumed gap at the start of the log. What lies beyond the publication's previous log may be an outage.
func (c *cursor) recordLeadingGap(gap Range) {
	if index := slices.Index(c.viewer.history, c.progress); index > 0 {
		if previous := c.viewer.history[index-1]; previous.lastShownID == c.shownID && len(previous.passed) > 0 {
			c.lost.Add(Range{previous.passed[len(previous.passed)-1].End, gap.End})
		}
	}
}
