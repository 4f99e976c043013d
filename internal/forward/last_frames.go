package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// An ended publication has no route, but its origin has one. A track that still lacks
// frames therefore resumes towards the origin, which keeps them. An end notice travels ahead
// of a backlog, so that a subscriber knows that frames are outstanding even if every route then fails.

const (
	// endedTrackRetention is how long relays know the origin of an ended publication.
	endedTrackRetention = timing.Retention
	// maxResumeRefusalCount lets a change of the origin's tree settle. The attempts are teardownDelay apart.
	maxResumeRefusalCount = 4
)

// lastFrames is what a track knows about its end before the delivery report.
type lastFrames struct {
	hasNotice     bool
	endSequence   uint64 // That of the notice.
	isReplaced    bool   // See Subscription.ReviewTakeover.
	isUncounted   bool   // See retainEndedTrackLocked.
	isUnconfirmed bool   // The publisher has left, and no report has come from the origin.
	// unacknowledgedCount is the number of subscriptions with a delivery report whose subscriber has not ended them.
	unacknowledgedCount int
	// interruptedGroups covers the groups that were open at the end of a foreign publication. After an outage, its publisher may have continued them.
	interruptedGroups groupRange

	isResumable     bool     // The source is a relay that sends delivery reports, or has yet to answer.
	acceptedSession *Session // That of the latest accepted upstream.
	isResuming      bool     // The latest result of resumeEndedTrackLocked.
	resumeTime      time.Time
	pollTime        time.Time // Zero until pollDepartureLocked has begun.
	refusalCount    int
	refusingSession *Session // That of the latest upstream that ended unaccepted.
	// hasUnansweredRequest is set once an upstream has been replaced without an answer. It may have started the publisher's production.
	hasUnansweredRequest bool

	isSearched      bool       // See startSearchLocked.
	untriedSessions []*Session // The rest of Route.SearchUpstreams.
}

// isLiveLocked reports whether the publisher may add groups to the track.
func (t *track) isLiveLocked() bool { return !t.isEnding && !t.lastFrames.hasNotice }

// isRefusedLocked reports whether the source has refused the track, which resumes no earlier subscription.
func (t *track) isRefusedLocked() bool {
	last := &t.lastFrames
	return last.refusingSession != nil && !last.hasLostRefusingSession() && !last.hasUnansweredRequest && last.acceptedSession == nil && t.cache.startGroup == 0
}

// hasLostRefusingSession reports whether the apparent refusal may have been the close of its session.
func (last *lastFrames) hasLostRefusingSession() bool {
	return last.refusingSession != nil && last.refusingSession.transport.Context().Err() != nil
}

// recordUnansweredRequestLocked precedes the replacement of the current upstream.
func (t *track) recordUnansweredRequestLocked() {
	if u := t.current; u != nil && !u.isAcceptedLocked() && !u.end.hasFailed || t.lastFrames.hasLostRefusingSession() {
		t.lastFrames.hasUnansweredRequest = true
	}
}

// awaitsCompletionLocked reports whether the subscriber needs the rest of this track whichever publication is shown.
func (d *downstream) awaitsCompletionLocked() bool {
	return d.delivery.hasEndNotice && d.track.isComplete
}

// applyEndNoticeLocked records that the track has no group from endSequence on, and tells the subscribers.
func (t *track) applyEndNoticeLocked(endSequence uint64, isComplete bool) {
	if t.lastFrames.hasNotice {
		return
	}
	t.lastFrames.hasNotice, t.lastFrames.endSequence, t.isComplete = true, endSequence, t.isComplete || isComplete
	if subscription := t.key.subscription; subscription != nil {
		subscription.isComplete.Store(t.isComplete)
	}
	for _, d := range t.downstreams {
		d.queueEndNoticeLocked(endSequence)
	}
}

func (d *downstream) queueEndNoticeLocked(endSequence uint64) {
	if !d.delivery.isReported || !d.isAccepted || d.delivery.hasEndNotice {
		return
	}
	d.delivery.hasEndNotice = true
	d.queueUnresolvedOKLocked()
	notice := v1.SubscribeDrop{LastGroup: min(endSequence, v1.MaxVarint), ErrorCode: v1.ReportLeaving}
	if d.track.isComplete {
		notice.ErrorCode = v1.ReportCompleting
	}
	d.responses.data = v1.AppendSubscribeDrop(d.responses.data, notice)
	d.flushResponsesLocked()
}

// hasNoticedGroupsLocked reports whether a completed track has every sequence up to its end notice, and so needs no report.
func (t *track) hasNoticedGroupsLocked() bool {
	c, last := &t.cache, &t.lastFrames
	if !t.isComplete || !last.hasNotice || c.getEndSequence() != last.endSequence {
		return false
	}
	return len(c.groups) == 0 || c.getFirstSequence()+uint64(len(c.groups)) == last.endSequence &&
		!slices.ContainsFunc(c.groups, func(g *group) bool { return g.state != groupComplete })
}

// findEndedTrackLocked returns the track of an ended publication that can serve the start group option startGroup, or nil.
func (b *broadcast) findEndedTrackLocked(key trackKey, startGroup uint64) *track {
	tracks := b.retainedTracks[key]
	for index, t := range tracks {
		if t.isAtOrigin() && (0 < startGroup && startGroup <= t.cache.getEndSequence() || index == len(tracks)-1) ||
			t.cache.startGroup == startGroup || t.cache.findGroup(startGroup-1) != nil {
			return t
		}
	}
	return nil
}

// awaitLastFramesLocked returns how long a track without a route still waits for frames. upstreamWait is the wait for those of its upstream.
func (t *track) awaitLastFramesLocked(upstreamWait time.Duration) time.Duration {
	if t.isSupersededLocked() {
		for _, d := range slices.Backward(t.downstreams) {
			if d.isSupersededLocked() {
				d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
			}
		}
	}
	if len(t.downstreams) == 0 && t.key.subscription == nil && !t.isAtOrigin() {
		return 0
	}
	last := &t.lastFrames
	if t.isRefusedLocked() || !last.isResumable && !t.mayHaveLostUnreportedPeerLocked() {
		return upstreamWait
	}
	isDue := time.Since(last.resumeTime) >= teardownDelay && (t.current.hasFailedLocked() || time.Since(t.endTime) >= teardownDelay)
	if isDue {
		last.isResuming, last.resumeTime = t.resumeEndedTrackLocked(), time.Now()
	}
	if !last.isResuming {
		return upstreamWait
	}
	return max(upstreamWait, stallTimeout-min(time.Since(t.cache.lastWriteTime), time.Since(t.endTime)))
}

// resumeEndedTrackLocked moves the subscription to the next hop towards the origin, and reports whether that may still deliver.
func (t *track) resumeEndedTrackLocked() bool {
	b, last, u := t.broadcast, &t.lastFrames, t.current
	route := b.forwarder.router.ResolveHiddenRoute(b.name, t.key.publicationID)
	t.hasPublisherLeft = t.hasPublisherLeft || route.HasPublisherLeft
	session := cmp.Or(route.ResumeUpstream, t.getRouteLocked().Upstream)
	isConnected := session != nil && session.transport.Context().Err() == nil
	// A client's next relay does not tell it of an end that preceded the session.
	mayHaveMissedEnd := t.key.subscription != nil && route.ResumeUpstream != nil && last.pollTime.IsZero() &&
		(session != last.acceptedSession || !isConnected || u != nil && u.isAfterEnd)
	if !t.hasPublisherLeft && !t.isComplete && !mayHaveMissedEnd {
		return false
	}
	if !isConnected || session.config.IsExternal || !u.hasFailedLocked() && u.session == session {
		return true
	}
	if u != nil && u.isAfterEnd && !u.isAcceptedLocked() {
		last.refusalCount++
	}
	if last.refusalCount >= maxResumeRefusalCount {
		return false
	}
	t.replaceUpstreamLocked(session)
	return true
}

// finishEndedTrackLocked finishes the track of a publisher that left without completing it. u is its last upstream, or nil.
func (t *track) finishEndedTrackLocked(u *upstream, hasAllGroups bool) {
	switch last := &t.lastFrames; {
	case t.isAtOrigin():
		t.completeInterruptedGroupsLocked()
	case !u.hasFINLocked() && t.isExternalEndUnconfirmedLocked(hasAllGroups):
		last.isUnconfirmed = true
	case hasAllGroups:
		last.isUnconfirmed = u.end.isUnconfirmed
	case last.hasNotice || u.hasFINLocked():
		t.recordLossLocked(allGroups)
	case last.isResumable:
		last.isUnconfirmed = t.cache.startGroup != 0 // Otherwise no subscription was accepted.
	default:
		last.isUnconfirmed = t.isCutByEarlierReleaseLocked(u)
	}
	t.finishTrackLocked()
}

// failTrackLocked ends the subscriptions with err, unless that only shows the departure of the publisher. The close
// of its session, or the reset with which another implementation ends its tracks, can precede the end of the broadcast.
func (t *track) failTrackLocked(err error) {
	b, u := t.broadcast, t.current
	if t.isFinished || !u.isAcceptedLocked() && !t.mayPrecedeDepartureLocked(err) || u.isReported && !IsRouteFailure(err) ||
		!b.forwarder.router.ResolveHiddenRoute(b.name, t.key.publicationID).HasPublisherLeft {
		t.closeTrackLocked(err)
		return
	}
	t.isRouteAbsent, t.hasPublisherLeft = true, true
	t.finishEndedTrackLocked(u, false)
}

// completeInterruptedGroupsLocked lets external relays and subscribers with a delivery report receive the whole frames of the groups that the publisher left open.
func (t *track) completeInterruptedGroupsLocked() {
	for _, g := range t.cache.groups {
		if g.state != groupOpen || g.hasPartialFrame {
			continue
		}
		for _, w := range slices.Backward(g.writers) {
			if !w.downstream.delivery.isReported && !w.downstream.session.config.IsExternal {
				w.cancelStreamLocked(transport.CodeCancelled)
			}
		}
		g.completeGroupLocked()
	}
}

// HasUndeliveredLastFrames reports whether a subscriber has yet to acknowledge the end of a track of which this relay is the origin.
func (f *Forwarder) HasUndeliveredLastFrames() (isUndelivered bool) {
	f.visitTracks(func(t *track) {
		isUndelivered = isUndelivered || t.isAtOrigin() && (t.isComplete || t.hasPublisherLeft) && t.lastFrames.unacknowledgedCount > 0
	})
	return isUndelivered
}
