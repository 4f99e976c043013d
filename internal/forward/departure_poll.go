package forward

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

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

// getDepartureCode returns the code that replaces code in a reset of d.
func (d *downstream) getDepartureCode(code transport.ErrorCode, hasPublisherLeft bool) transport.ErrorCode {
	if code == transport.CodeNoRoute && hasPublisherLeft && d.delivery.publicationID != 0 && !d.isRelay {
		return transport.CodePublisherLeft
	}
	return code
}
