package forward

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var errEarlierProduction = errors.New("upstream completed an earlier production of the track")

// upstreamEnd is what an upstream has said about the end of its track.
type upstreamEnd struct {
	finTime   time.Time // Zero before FIN.
	hasFailed bool      // The subscribe stream ended without FIN.
	// probeTime is the start of the latest round trips that an upstream without a report has answered.
	probeTime time.Time
	isProbing bool

	// The fields below are those of the delivery report.
	code          uint64 // v1.ReportCompleted or v1.ReportPublisherLeft, or 0 without a report.
	streamCount   uint64
	endSequence   uint64
	isUnconfirmed bool
	pendingRanges []groupRange // The sent groups, less those that are known to have arrived.
}

// applyReportLocked applies one SUBSCRIBE_DROP of an upstream that has confirmed the delivery report.
func (u *upstream) applyReportLocked(message v1.SubscribeDrop) error {
	t, groups := u.track, groupRange{message.FirstGroup, message.LastGroup + 1}
	switch message.ErrorCode {
	case v1.ReportSent:
		if len(u.end.pendingRanges) == maxTrackGroupCount {
			return fmt.Errorf("delivery report exceeds %d ranges: %w", maxTrackGroupCount, &transport.Error{Code: transport.CodeProtocolViolation})
		}
		u.end.pendingRanges = append(u.end.pendingRanges, groups)
	case v1.ReportLost:
		// A resumed subscription also asks for groups that another route has delivered.
		for g := t.cache.findGroup(groups.first); g != nil && g.state == groupComplete; g = t.cache.findGroup(groups.first) {
			groups.first++
		}
		if !groups.isEmpty() && u.ctx.Err() == nil {
			t.recordLossLocked(groups)
		}
	case v1.ReportCompleting, v1.ReportLeaving:
		if u.ctx.Err() == nil && message.LastGroup >= t.cache.getEndSequence() { // Otherwise it is that of an earlier production.
			t.applyEndNoticeLocked(message.LastGroup, message.ErrorCode == v1.ReportCompleting)
		}
	case v1.ReportInterrupted:
		t.lastFrames.interruptedGroups = groups
	case v1.ReportUnconfirmed:
		u.end.isUnconfirmed = true
	case v1.ReportCompleted, v1.ReportPublisherLeft:
		u.end.code, u.end.streamCount, u.end.endSequence = message.ErrorCode, message.FirstGroup, message.LastGroup
	}
	return nil
}

// hasFINLocked reports whether the subscribe stream has ended with FIN. u may be nil.
func (u *upstream) hasFINLocked() bool { return u != nil && !u.end.finTime.IsZero() }

// hasFailedLocked reports whether u can deliver nothing more. u may be nil.
func (u *upstream) hasFailedLocked() bool {
	return u == nil || u.end.hasFailed || u.session.transport.Context().Err() != nil
}

// getIdleDurationLocked returns the time since the track's last data, its end or u's FIN, whichever is latest.
func (u *upstream) getIdleDurationLocked() time.Duration {
	return min(time.Since(u.track.cache.lastWriteTime), time.Since(u.track.endTime), time.Since(u.end.finTime))
}

// getRemainingWaitLocked returns how long the track still waits for groups of u, if none arrives meanwhile.
// If that is not positive, hasAllGroups tells whether they have arrived.
func (u *upstream) getRemainingWaitLocked() (remaining time.Duration, hasAllGroups bool) {
	t, idleDuration := u.track, u.getIdleDurationLocked()
	isReading := slices.ContainsFunc(t.readers, func(reader *groupReader) bool { return reader.upstream == u })
	isUnreported := u.hasFINLocked() && u.end.code == 0 || u.hasExternalLastFramesLocked()
	switch {
	case u.hasFINLocked() && !isUnreported && !isReading && u.hasReportedGroupsLocked():
		return 0, true
	// Without a report, nothing but a pause shows that no group is in flight.
	case isUnreported && !isReading && !u.hasAnsweredDuringPauseLocked():
		if u.session.transport.Context().Err() != nil {
			return 0, false
		}
		u.probePauseLocked()
		return stallTimeout - idleDuration, false
	case isUnreported && !isReading && t.cache.getResumeOption() < t.cache.getEndSequence():
		return gapTimeout - idleDuration, true
	case isUnreported && !isReading:
		return teardownDelay - idleDuration, true
	case u.hasFailedLocked():
		return 0, false
	case isUnreported && !u.session.config.IsPeer && !t.isEnding: // Another implementation may never end its last group.
		return maxClientLag - idleDuration, true
	}
	return stallTimeout - idleDuration, false
}

// hasReportedGroupsLocked reports whether each group of the delivery report has arrived, or is known to be lost.
func (u *upstream) hasReportedGroupsLocked() bool {
	if u.streamCount < u.end.streamCount {
		return false
	}
	for c := &u.track.cache; len(u.end.pendingRanges) > 0 && !u.hasRefusedGroup; u.end.pendingRanges = u.end.pendingRanges[1:] {
		pending := &u.end.pendingRanges[0]
		for pending.first = max(pending.first, c.evictedBelow); !pending.isEmpty(); pending.first++ {
			if g := c.findGroup(pending.first); g == nil || g.state == groupOpen {
				return false
			}
		}
	}
	return true
}

// mayDeliverLastFramesLocked reports whether u, which has sent no FIN, will state where a track without a route ends.
func (u *upstream) mayDeliverLastFramesLocked() bool {
	if u == nil || !u.track.hasPublisherLeft && !u.track.isComplete && !u.track.lastFrames.isReplaced && !u.track.lastFrames.isSearched {
		return false
	}
	return u.isReported || !u.isAcceptedLocked() && !u.session.config.IsExternal
}

// reviewEndLocked finishes a track whose upstream has sent FIN, or whose route is absent, once no more groups can arrive.
func (t *track) reviewEndLocked() {
	t.continueSearchLocked()
	u := t.current
	if t.isRouteAbsent && !u.isAcceptedLocked() && t.previous != nil {
		u = t.previous
	}
	if t.isFinished || !t.isRouteAbsent && !u.hasFINLocked() {
		return
	}
	isCompleted := u.hasFINLocked() && u.end.code != v1.ReportPublisherLeft
	t.isComplete = t.isComplete || isCompleted
	if t.isRouteAbsent && !t.isComplete && t.reviewForeignEndLocked(u) {
		return
	}
	t.hasPublisherLeft = t.hasPublisherLeft || t.isRouteAbsent && (u.hasFINLocked() && !isCompleted || t.lastFrames.hasNotice && !t.isComplete)
	var remaining time.Duration
	var hasAllGroups bool
	if u.hasFINLocked() || u.mayDeliverLastFramesLocked() || u.hasExternalLastFramesLocked() {
		remaining, hasAllGroups = u.getRemainingWaitLocked()
	}
	if remaining <= 0 && hasAllGroups && u.end.code != 0 {
		u.markDeparture() // The FIN acknowledges the report.
	}
	if t.isRouteAbsent && !hasAllGroups {
		remaining = t.awaitLastFramesLocked(remaining)
	}
	if t.isRouteAbsent && !isCompleted && !t.isRefusedLocked() {
		remaining = max(remaining, teardownDelay-time.Since(t.endTime))
	}
	switch {
	// A publisher waits for the acknowledgement of its report.
	case t.isRouteAbsent && !hasAllGroups && (remaining <= 0 || !t.isAtOrigin()) && t.hasNoticedGroupsLocked():
		t.finishTrackLocked()
	case remaining > 0:
		t.scheduleReviewLocked(min(remaining, teardownDelay))
	case isCompleted && hasAllGroups:
		t.completeTrackLocked(u)
	case !t.isRouteAbsent && !hasAllGroups && u.session.config.IsRelay && (!isCompleted || u.session.transport.Context().Err() != nil):
		t.retryUpstreamLocked(ErrBroadcastEnded)
	// The subscribers of a relay that has only lost its route may get the rest on another.
	case t.isComplete && (!t.isRouteAbsent || t.hasPublisherLeft || t.key.subscription != nil):
		t.recordLossLocked(allGroups)
		t.finishTrackLocked()
	case !t.isRouteAbsent: // The publisher's report has overtaken its announcement.
		t.leaveRouteLocked(true)
	case t.hasPublisherLeft:
		t.finishEndedTrackLocked(u, hasAllGroups)
	case t.pollDepartureLocked():
		t.scheduleReviewLocked(teardownDelay)
	default:
		t.closeTrackLocked(ErrBroadcastEnded)
	}
}

func (t *track) scheduleReviewLocked(delay time.Duration) {
	if t.reviewTimer == nil {
		t.reviewTimer = t.broadcast.runAfter(delay, t.reviewEndLocked)
	} else {
		t.reviewTimer.Reset(delay)
	}
}

// completeTrackLocked finishes the track after u has delivered all that it had.
func (t *track) completeTrackLocked(u *upstream) {
	if u.end.code != 0 && u.end.endSequence < t.cache.getEndSequence() {
		// A backfill has reached a track that the origin retains. The other subscribers follow a later production.
		if t.key.subscription == nil && u.session.config.IsRelay && t.cache.getResumeOption() > u.startGroup {
			t.isComplete = false
			t.retryUpstreamLocked(errEarlierProduction)
			return
		}
		t.recordLossLocked(allGroups)
	}
	if u.mayHaveDiscardedGroupLocked() {
		t.recordLossLocked(allGroups)
	}
	u.endResumptionLocked()
	for _, g := range t.cache.groups {
		isRead := func(reader *groupReader) bool { return reader.group == g && reader.upstream == u }
		if g.state == groupOpen && !slices.ContainsFunc(t.readers, isRead) {
			t.recordLossLocked(g.getRange())
		}
	}
	t.finishTrackLocked()
}
