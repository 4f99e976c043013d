package forward

import "time"

// A publisher can leave during a cut that outlasts the lease. The relay learns of that after the
// cut, but has announced the end already, without a departure. So its clients ask for the last frames.

const departurePollInterval = 2 * time.Second

// pollDepartureLocked requests the rest of a local Subscription's unreachable publication, which a
// relay refuses until it knows that the publisher has left. It reports whether the track must stay open.
func (t *track) pollDepartureLocked() bool {
	b, last := t.broadcast, &t.lastFrames
	if t.key.subscription == nil || !last.isResumable || last.acceptedSession == nil || b.route.State != RouteAbsent ||
		min(time.Since(t.cache.lastWriteTime), time.Since(t.endTime)) >= stallTimeout {
		return false
	}
	session := b.forwarder.router.ResolveHiddenRoute(b.name, t.key.publicationID).ResumeUpstream
	switch {
	case session == nil:
		return false
	case last.pollTime.IsZero():
		last.pollTime, last.refusalCount = t.endTime, 0
	case time.Since(last.pollTime) >= departurePollInterval && (t.current.hasFailedLocked() || t.current.session != session):
		last.pollTime = time.Now()
		if t.replaceUpstreamLocked(session); t.previous.hasFailedLocked() {
			t.previous.releaseSubscription() // A replaced session stays open while it has upstreams.
		}
	}
	return true
}

// isPollingDepartureLocked reports whether pollDepartureLocked alone keeps the track open.
func (t *track) isPollingDepartureLocked() bool {
	isServed := !t.current.hasFailedLocked() && t.current.isAcceptedLocked()
	return !t.lastFrames.pollTime.IsZero() && !t.hasPublisherLeft && !t.isComplete && !isServed
}

// discardPolledDepartureLocked closes a polled track that is not complete, as if there had been no poll, and reports whether it did.
// The origin also takes the timeout of a crashed publisher's session for a departure, and that publisher may restart at any time.
func (t *track) discardPolledDepartureLocked() bool {
	if t.lastFrames.pollTime.IsZero() || t.isComplete {
		return false
	}
	t.hasPublisherLeft = false
	t.closeTrackLocked(ErrBroadcastEnded)
	return true
}
