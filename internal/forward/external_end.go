package forward

import (
	"slices"
	"time"
)

// moq-relay keeps a subscription after the end of its broadcast, but discards the frames that
// it has not forwarded when the subscription is reset. It unsubscribes once its own subscribers have.

// getResetDelayLocked returns how long after its last write a subscription without a delivery report outlasts a publisher that has left.
func (d *downstream) getResetDelayLocked() time.Duration {
	switch t := d.track; {
	case t.isComplete || !t.hasPublisherLeft:
		return teardownDelay
	case d.session.config.IsExternal:
		return endedTrackRetention
	case t.writer != nil: // The publisher's relay may be moq-relay.
		return maxClientLag
	}
	return teardownDelay
}

// hasExternalLastFramesLocked reports whether u is an external relay that may still hold frames of a publisher that has left. u may be nil.
func (u *upstream) hasExternalLastFramesLocked() bool {
	return u.isAcceptedLocked() && u.session.config.IsExternal && u.track.hasPublisherLeft
}

// isExternalEndUnconfirmedLocked reports whether the route through an external relay has failed before the end of the track, or has cut its last groups.
func (t *track) isExternalEndUnconfirmedLocked(hasAllGroups bool) bool {
	session, groups := t.lastFrames.acceptedSession, t.cache.groups
	if session == nil || !session.config.IsExternal {
		return false
	}
	// The newest group goes first, so a reset during a backlog can leave it complete.
	wasBacklogReset := t.current.hasFailedLocked() && t.cache.lastWriteTime.Sub(t.endTime) > gapTimeout
	return !hasAllGroups || wasBacklogReset || len(groups) > 0 && groups[len(groups)-1].state != groupComplete
}

// reviewForeignEndLocked takes the end of a foreign publication for its publisher's departure, and reports whether that has finished
// the track. Other relays see only an expired lease, so the end notice makes them wait for the last frames. u may be nil.
func (t *track) reviewForeignEndLocked(u *upstream) (isFinished bool) {
	b, c, session := t.broadcast, &t.cache, t.lastFrames.acceptedSession
	if t.hasPublisherLeft || session == nil || !session.config.IsExternal {
		return false
	}
	endTime := b.forwarder.router.ResolveHiddenRoute(b.name, t.key.publicationID).ForeignEndTime
	if endTime.IsZero() {
		return false
	}
	t.hasPublisherLeft = true
	t.applyEndNoticeLocked(c.getEndSequence(), false)
	if u.hasExternalLastFramesLocked() && !u.hasFailedLocked() && time.Since(c.lastWriteTime) < gapTimeout {
		return false
	}
	t.lastFrames.isUnconfirmed = endTime.Sub(c.lastWriteTime) < teardownDelay && c.showsCutBacklog()
	for _, g := range c.groups {
		if g.state == groupOpen {
			t.lastFrames.interruptedGroups.extendRange(g.getRange())
		}
	}
	t.completeInterruptedGroupsLocked()
	t.finishTrackLocked()
	return true
}

// showsCutBacklog reports whether the data has stopped within a frame, or before recent groups that the newest one had overtaken.
func (c *cache) showsCutBacklog() bool {
	return slices.ContainsFunc(c.groups, func(g *group) bool {
		isOvertaken := g.sequence+1 < c.getEndSequence() && (g.state != groupComplete || c.findGroup(g.sequence-1) != nil && c.findGroup(g.sequence+1) == nil)
		return c.lastWriteTime.Sub(g.activityTime) < gapTimeout && (g.hasPartialFrame || isOvertaken)
	})
}
