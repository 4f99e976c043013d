package forward

import (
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
