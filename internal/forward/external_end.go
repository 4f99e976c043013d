package forward

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// departureMarkerDelay lets an external relay forward v1.MarkerDeparture before it unsubscribes.
	departureMarkerDelay = 100 * time.Millisecond
	// externalDepartureDelay keeps a track after that marker, for a subscriber whose route through the same external relay has just failed.
	externalDepartureDelay = 3 * time.Second
)

// announceDeparture precedes the FIN of u. moq-relay forwards that like a failed
// route, but it forwards the highest maximum latency of its remaining subscribers.
func (u *upstream) announceDeparture(stream transport.Stream) {
	if u.session.config.IsExternal {
		options := u.getRequestOptions()
		options.MaxLatencyMilliseconds = v1.MarkerDeparture
		_, _ = stream.Write(v1.AppendSubscribeUpdate(nil, options)) // It fails only if the remote side has ended the subscription.
		time.Sleep(departureMarkerDelay)
	}
}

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
