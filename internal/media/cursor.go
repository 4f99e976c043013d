package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
)

type cursorState uint8

const (
	cursorResolving cursorState = iota // It asks for the log of its publication.
	cursorReading                      // It is attached to a replica.
	cursorSettled                      // Only its events and its outcome are left to take.
)

// cursor is a viewer's state for one log during one announcement.
type cursor struct {
	reader
	*progress // Nil while it resolves.
	viewer    *Viewer
	state     cursorState
	question  Query // The QueryCurrent, unless seeksPreviousLog.
	waiter    waiter
	lateStart lateStart
	events    []Event // They precede the next record.
	outcome   Event   // The last event, or the zero value.

	shownID                 uint64 // See Viewer.SetAnnouncedAs.
	announcementNumber      int    // Among those of the viewer, from 1.
	firstAnnouncementNumber int    // The lowest of the cursors that it has replaced.
	successorID             uint64 // Of the publication that has taken over from its own, or 0.

	isFollowed      bool // Its log is the announced one.
	hasHead         bool // It is not followed, and progress.limit is the writer's head from after that.
	hasSuccessor    bool // Another cursor looks for the next log of its publication.
	isMuted         bool // A later log is being passed, so it only determines its result.
	mayInterrupt    bool // It is muted, but a new object unmutes it, because it had stalled or its log has ended since.
	hasPassedObject bool
	hasBegunLog     bool // It or a cursor that it has replaced has passed an object, so the consumer is due a result.
	// defersBacklog is set if it was muted while its objects arrived too slowly. It interrupts its successors once, when it has them all.
	defersBacklog bool
	// precedesCompletion is set if it has overtaken a completed log. It is finished first, but its end is not that of the track.
	precedesCompletion bool
	// isRepeatingQuery is set once it has ignored an assumed head.
	isRepeatingQuery bool
	// interruptingObject has last unmuted it. No object does so twice, because the replay before it may never finish in time.
	interruptingObject Range

	startTime   timing.Time
	dueTime     timing.Time // What its publisher has written from then on is due.
	retryTime   timing.Time // It sends no QueryCurrent before this.
	leaveTime   timing.Time // When it ceased to be followed.
	blockedTime timing.Time // Since when it has had a record while it was not the first cursor.
}

// progress is what a viewer has had of one log. It passes to the next cursor if the log is announced again.
type progress struct {
	header          LogHeader
	start, limit    Position // Of the positions that are due.
	optionalEnd     Position // Where an adapter has joined the log, if start precedes that.
	passed          RangeSet // Positions whose records were taken.
	initialPassed   [1]Range
	copied          RangeSet // The part of passed that only an unverified copy has supplied.
	tail            logTail
	lost            RangeSet
	reportedLossEnd Position // Follows the ranges of all events of kind EventLoss.
	remainder       RangeSet // What was pending when the last cursor settled.
	settledAssumed  RangeSet // What it had taken assumed records for.
	end             Record   // The RecordEnd, once it is taken.
	// The next three fields are those of the last cursor.
	lastAnnouncementNumber int
	lastShownID            uint64
	lastPublication        Publication
	retryCount             int   // How often the log has been gone since the last record.
	lostObject             Range // The first that is known to exist. It has been recovered if lost no longer has it.
	hasAssumption          bool
	hasUnknownStart        bool        // Groups before start may have been due.
	waitStartTime          timing.Time // The dueTime of its first cursor.
	// endedPublications are those of the log once its writer has stated that no other follows.
	endedPublications []Publication
	splicedLog        LogID         // The unverified log that this one continues after a move, or 0.
	splice            *objectSplice // It is nil unless the log is part of one.
	rechecked         RangeSet      // Groups that it requests only because an earlier log of splice has assumed their end or absence.
	nextLog           *LogHeader    // A later log of the same publisher, or nil.
	notice            *clientNotice // Of a takeover. Its writer may have it. It may be nil.
	// supersededNotices are earlier notices that have yet to be revoked.
	supersededNotices []*clientNotice

	hasRequestedMissedGroups bool
}

func (p *progress) hasFinalEnd() bool { return p.end.Kind == RecordEnd && !p.end.IsAssumed }

func (c *cursor) stopFollowing() {
	if c.isFollowed {
		now := c.viewer.track.node.now
		c.isFollowed, c.leaveTime, c.retryTime = false, now, now
	}
}

func (c *cursor) startReading(r *replica, p *progress) {
	for _, earlier := range c.viewer.cursors {
		if earlier.progress == p {
			c.replaceCursor(earlier) // Its result has not been taken yet.
		}
	}
	c.state, c.progress = cursorReading, p
	p.supersedeNotice()
	isOrdered := r.header.Properties.IsOrdered || p.header.Properties.IsOrdered // The replica of an earlier log may have expired.
	c.isSequential = isOrdered && !c.mayStartBeforeLog(r)
	c.applyPreferences()
	c.attachTo(r)
	c.pending, p.remainder = append(c.pending, p.remainder...), nil
	if p.lost.IsUnbounded() {
		rest := p.lost[len(p.lost)-1]
		c.pending.Add(rest)
		p.lost.Remove(Range{getLater(rest.Start, p.reportedLossEnd), Infinity}) // Only its records revoke an EventLoss, and no skip.
	}
	c.pending.Add(p.end.Range.Intersect(Range{p.start, p.limit})) // It was assumed.
	p.end = Record{}
	c.setLimit(c.viewer.end)
	c.replayOpenGroups(c.announcementNumber > p.lastAnnouncementNumber+1)
	p.lastPublication, p.lastShownID, p.lastAnnouncementNumber = c.publication, c.shownID, c.announcementNumber
	c.queueStart()
}

func (c *cursor) applyPreferences() {
	if c.preferences = c.viewer.config.Preferences; c.isSequential && c.viewer.config.KeepsOrderedLogs {
		c.preferences.MaxLatency = 0
	}
	if c.progress != nil && c.header.getCacheDuration() > 0 {
		c.preferences.MaxLatency = min(c.preferences.MaxLatency, max(c.header.getCacheDuration(), minCacheLatency))
	}
}

// setLimit moves the end of the positions that are due.
func (c *cursor) setLimit(limit Position) {
	limit = getLater(limit, c.start)
	c.addRanges(RangeSet{{c.limit, limit}}.Subtract(c.passed)...)
	c.pending.Remove(Range{limit, Infinity})
	c.limit = limit
}

func (c *cursor) outlastsAnnouncement() bool {
	return c.viewer.config.OutlastsAnnouncement && c.announcementNumber == c.viewer.announcementCount && !c.isMuted && !c.viewer.isFinished
}

// handleHead limits a cursor that is no longer followed. If the log has ended, it reads up to the end instead.
func (c *cursor) handleHead(outcome reply) {
	r := c.replica
	c.hasHead, c.progressTime = true, r.node.now
	switch {
	case outcome.replica != r:
		c.abandonUnknownRanges()
	case r.hasEnded():
	case c.outlastsAnnouncement() && (!outcome.isHeadAssumed || !c.header.IsUnverified):
		c.hasHead, c.retryTime = false, r.node.now+RetryInterval
	case outcome.isHeadAssumed && c.mayHaveObjectsInFlight():
		c.hasHead, c.isRepeatingQuery, c.retryTime = false, true, r.node.now+assumedHeadInterval
	default:
		c.hasAssumption = c.hasAssumption || outcome.isHeadAssumed
		c.setLimit(getEarlier(c.limit, r.head))
	}
}

// mayHaveObjectsInFlight reports whether an assumed head is too early, because a distant link may have stalled.
// An adapter of this node has had a reply on its link meanwhile.
func (c *cursor) mayHaveObjectsInFlight() bool {
	isDistant := c.replica.upstream != nil && !c.replica.upstream.session.config.IsAdapter
	return isDistant && c.replica.node.now < c.leaveTime+assumedHeadDelay && !c.isMuted && !c.header.IsUnverified
}

func (c *cursor) reviewReading() {
	t, r := c.viewer.track, c.replica
	if c.pending.Overlaps(r.end.Range) {
		end, _ := c.takeRecord() // A slow consumer must not delay the query for the next log.
		c.handleEnd(end)
	} else if c.end.IsAssumed && !r.hasEndRecord() {
		c.end = Record{}
	}
	if !c.hasSuccessor && c.mayHaveSuccessor() {
		c.followNextLog()
	}
	isBounded := c.hasHead || r.hasEnded() || c.isGone()
	if !c.isFollowed && !isBounded && !c.isContinued() && (!c.outlastsAnnouncement() && !c.isRepeatingQuery || t.isDue(c.retryTime)) {
		t.awaitReply(&c.waiter, c.makeHeadQuery())
	}
	switch c.reviewOptionalRange(); {
	case len(c.pending) == 0:
		if !c.awaitsSuccessor() {
			c.settleWithResult()
		}
	case c.isFollowed && !isBounded:
	case c.canTakeRecord() && !c.isUndecided():
		c.wakeOwner() // It may have been undecided until now.
	case t.isDue(c.getActivityTime() + SettleTimeout):
		c.abandonUnknownRanges()
	}
}

// getActivityTime includes the end of the log, because the news of that can precede the last records of an idle track.
func (c *cursor) getActivityTime() timing.Time {
	activityTime := max(c.progressTime, c.leaveTime, c.replica.arrivalTime)
	if c.replica.hasEnded() {
		return max(activityTime, c.replica.endTime)
	}
	return activityTime
}

func (c *cursor) abandonUnknownRanges() {
	c.dropRanges(Unavailable{Ranges: c.replica.subtractKnown(c.pending)})
}

func (c *cursor) settleWithResult() {
	uncovered := c.pending.Subtract(c.passed)
	uncovered.Remove(c.getOptionalRange())
	uncovered.Remove(c.rechecked...)
	result := ResultComplete
	switch {
	case c.lost.Overlaps(c.lostObject) || c.hasKnownObject(uncovered) || c.hasKnownObject(c.lost):
		result = ResultMissing
	case len(uncovered)+len(c.lost) > 0, c.hasUnknownStart, c.hasGapAtSplice(), c.end.IsAssumed && c.nextLog != nil && !c.hasTailBefore(c.nextLog):
		result = ResultUnknown
	case c.hasAssumption || c.header.IsUnverified || len(c.assumed) > 0:
		result = ResultUnverified
	}
	c.settleWith(Event{Kind: EventResult, Result: result, Reason: c.end.Reason, Code: c.end.Code})
}

// hasKnownObject reports whether ranges certainly include an object.
func (c *cursor) hasKnownObject(ranges RangeSet) bool {
	head := c.replica.head
	return slices.ContainsFunc(ranges, func(r Range) bool {
		groupStart := r.Start
		if groupStart.Index > 0 {
			groupStart = groupStart.GetNextGroup()
		}
		hasNewest := head.Index > 0 && r.Contains(head.getPreviousIndex())
		return hasNewest || c.header.HasConsecutiveGroups && groupStart.IsBefore(getEarlier(r.End, head))
	})
}

// settleWith detaches the cursor. outcome is its last event, or the zero value.
func (c *cursor) settleWith(outcome Event) {
	c.waiter.stopWaiting()
	if c.state == cursorReading {
		cause := departure{lingerEnd: c.replica.node.now}
		if c.hasHead && c.end.Kind != RecordEnd && !c.precedesCompletion {
			cause = departure{lingerEnd: cause.lingerEnd + announcementLinger, isDisplaced: true, head: c.limit}
		}
		c.remainder, c.pending, c.settledAssumed = c.pending, nil, c.assumed
		c.hasAssumption = c.hasAssumption || len(c.assumed.Subtract(RangeSet{c.end.Range})) > 0
		c.detachFromReplica(cause)
	}
	c.state, c.outcome = cursorSettled, c.labelEvent(outcome)
	c.viewer.notifyReady()
}

// handleReset reports a refusal. That of a publication which is no longer announced says nothing about the present one, and gives a result.
func (c *cursor) handleReset(code uint64) {
	switch reason := transport.ConvertErrorCode(code); {
	case c.isFollowed:
		c.viewer.unansweredWait = unansweredWait{c.publication, c.dueTime}
		refusal := Event{Kind: EventRefusal, Code: code}
		if c.state == cursorReading && c.hasFinalEnd() {
			refusal.Reason = c.end.Reason
		}
		c.settleWith(refusal)
	case c.state == cursorReading:
		c.settleWithResult()
	case reason == transport.CodeNotFound: // The publisher has stated that it has no such track.
		c.settleWith(Event{})
	case reason == transport.CodeOverloaded || reason == transport.CodeLimitExceeded:
		c.retryTime = c.viewer.track.node.now + RetryInterval
	default:
		c.settleUnresolved()
	}
}
