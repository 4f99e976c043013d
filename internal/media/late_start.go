package media

import (
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A late answer describes the track as it is then. The viewer is also due what was written while it waited, so it asks
// which group was the newest when it began to wait, and whether the publisher has ended another log since.

// maxJoinDelay is the time within which an answer counts as the state at the viewer's call.
const maxJoinDelay = RetryInterval

// lostStartGroup is the Answer.StartGroup of the last node on the route if it no longer knows the group. Version 0.4 answers with 0.
const lostStartGroup = MaxNumber

// lateStart is a cursor's state for the question where it starts in a log that is older than the viewer.
type lateStart struct {
	replica    *replica // Nil unless the question has been asked.
	head       Position // That of the first answer.
	isAnswered bool
	group      uint64 // Answer.StartGroup.
}

// unansweredWait is a wait for a log that a refusal has ended, or that has preceded the first announcement.
type unansweredWait struct {
	publication Publication // The zero value stands for any.
	dueTime     timing.Time // Infinity if there is none.
}

// takeDueTime returns since when the viewer has waited for a log of publication, which has just been announced.
func (v *Viewer) takeDueTime(publication Publication) timing.Time {
	wait, now := v.unansweredWait, v.track.node.now
	if v.unansweredWait.dueTime = timing.Infinity; wait.publication == (Publication{}) || wait.publication == publication {
		return min(wait.dueTime, now)
	}
	return now
}

// inheritDueTime makes the cursor due all that the earlier cursors of the publisher of r were.
func (c *cursor) inheritDueTime(r *replica) {
	for _, other := range c.viewer.cursors {
		if other.state == cursorResolving && other.precedes(c) && c.answersFor(other, r) {
			c.dueTime, c.firstAnnouncementNumber = min(c.dueTime, other.dueTime), min(c.firstAnnouncementNumber, other.firstAnnouncementNumber)
		}
	}
	for _, p := range c.viewer.history {
		if haveSamePublisher(p.header.ID, r.header.ID) || hasPublication(r.publications, p.lastPublication) {
			c.dueTime = min(c.dueTime, p.waitStartTime)
		}
	}
}

// isAnswerLate is false for the viewers of adapters, whose subscribers are told their start, and for unverified logs.
// In place of the writer of a partial log, the node that has joined it answers from its arrival times.
func (c *cursor) isAnswerLate(r *replica) bool {
	return c.viewer.config.OutlastsAnnouncement && !r.header.IsUnverified && r.node.now-c.dueTime >= maxJoinDelay
}

// needsLateStart reports whether a group before the newest of r may be due.
func (c *cursor) needsLateStart(r *replica) bool {
	return c.isAnswerLate(r) && r.startTime < c.viewer.startTime && r.head.Group > r.header.FirstGroup && !c.viewer.hasExplicitStart()
}

// awaitsLateStart reports whether the cursor has yet to get the reply to makeStartQuery.
func (c *cursor) awaitsLateStart() bool { return c.lateStart.replica != nil && !c.lateStart.isAnswered }

func (c *cursor) makeStartQuery() Query {
	r := c.lateStart.replica
	offset := uint64(max(c.dueTime-r.startTime, 0) / time.Millisecond)
	return Query{Kind: QueryHead, Publication: r.getLocation(), Log: r.header.ID, ResumeGroup: offset + 1}
}

// makePreviousLogQuery names an age that any copy of the log can answer for. Unlike a
// query for the head of a log that is being read, it is refused by an origin that has none left.
func (c *cursor) makePreviousLogQuery() Query {
	question := c.question
	question.ResumeGroup = MaxNumber
	return question
}

// asksForStart reports whether q is a result of makeStartQuery or makePreviousLogQuery.
func (q Query) asksForStart() bool { return q.Kind == QueryHead && q.ResumeGroup > 0 }

// findStartGroup returns the Answer.StartGroup for question from the times at which the groups arrived here, or 0 if they do not show it.
func (r *replica) findStartGroup(question Query) uint64 {
	offset := time.Duration(min(question.ResumeGroup-1, uint64(maxAge/time.Millisecond))) * time.Millisecond
	for _, b := range slices.Backward(r.blocks) {
		if b.firstTime-r.startTime <= offset {
			return min(b.start.Group+1, lostStartGroup)
		}
	}
	// Either the log had no object yet, or its origin has fetched it only at its end. All of it is then a start that loses nothing.
	if (r.writer != nil || r.isFinalCopy()) && r.stored.Contains(Position{Group: r.header.FirstGroup}) {
		return min(r.header.FirstGroup+1, MaxNumber)
	}
	return 0
}

// applyLateStart moves the start of p, which is new, in r.
func (c *cursor) applyLateStart(r *replica, p *progress) {
	start, wait := c.lateStart.head.GetGroupStart(), r.node.now-c.dueTime
	switch group := c.lateStart.group; {
	case group == lostStartGroup, group == 0 && wait >= Retention:
		p.hasUnknownStart = true
	case group == 0: // A node of version 0.4 has answered, so the log's mean rate must stand for the times of its groups.
		groupCount := float64(r.head.Group - r.header.FirstGroup)
		earlierCount := uint64(math.Ceil(groupCount * min(wait.Seconds()/(r.node.now-r.startTime).Seconds(), 1)))
		p.hasAssumption, p.optionalEnd = true, start
		start = getEarlier(start, Position{Group: r.head.Group - min(earlierCount, r.head.Group)})
	default:
		start = Position{Group: group - 1}
	}
	p.start = getEarlier(p.start, getLater(start, Position{Group: r.header.FirstGroup}))
	p.limit = p.start
}

// findPreviousLog inserts a cursor for the log before r if the viewer has not read that, although it may have ended during the wait.
func (c *cursor) findPreviousLog(r *replica) {
	v, previous := c.viewer, r.header.Previous
	if previous == 0 || previous == c.question.Log || !c.isAnswerLate(r) || r.header.IsPartial || r.startTime <= c.dueTime || v.findProgress(previous) != nil {
		return
	}
	earlier := v.insertCursor(slices.Index(v.cursors, c), c.firstAnnouncementNumber, c.shownID, Query{Publication: c.publication})
	earlier.question = Query{Kind: QueryHead, Publication: r.getLocation(), Log: previous}
	earlier.startTime, earlier.dueTime, earlier.hasSuccessor = c.dueTime, c.dueTime, true
	earlier.isMuted, earlier.mayInterrupt = c.isMuted, c.mayInterrupt
	earlier.stopFollowing()
}

// seeksPreviousLog reports whether findPreviousLog has inserted the cursor.
func (c *cursor) seeksPreviousLog() bool { return c.question.Kind == QueryHead }

// refuseExpiredLog returns the reply to a query for a log that the node does not have. previousEndTime is when that has ended at the latest.
func (q *query) refuseExpiredLog(previousEndTime timing.Time) reply {
	refusal := Refusal{IsAbsent: true}
	if q.asksForStart() {
		refusal.Code = 1 + uint64((q.track.node.now-previousEndTime)/time.Millisecond)
	}
	return reply{refusal: refusal}
}

// findPreviousEndTime returns when log has ended if it precedes a retained one, and otherwise the present time.
func (s *Source) findPreviousEndTime(log LogID) timing.Time {
	for _, w := range s.writers {
		if log != 0 && w.replica.header.Previous == log {
			return w.previousEndTime
		}
	}
	return s.node.now
}

// handleExpiredLog ends a cursor that seeksPreviousLog. endAge is the Refusal.Code.
func (c *cursor) handleExpiredLog(endAge uint64) {
	switch wait := c.viewer.track.node.now - c.dueTime; {
	case wait < Retention, endAge > 1+uint64(wait/time.Millisecond):
		c.settleWith(Event{})
	case endAge == 0: // A publisher of version 0.4 does not state it.
		c.settleWith(Event{Kind: EventResult, Result: ResultUnverified})
	default:
		c.settleUnresolved()
	}
}
