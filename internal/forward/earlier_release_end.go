package forward

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// A relay of an earlier release resets a subscription teardownDelay after its publisher has left, whatever it has forwarded, and refuses to resume it.

// mayHaveLostUnreportedPeerLocked reports whether a peer without delivery reports has failed, or has yet to end the subscription
// to a publisher that has left. A working one does that after teardownDelay, and the origin's tree avoids a silent one within a lease.
func (t *track) mayHaveLostUnreportedPeerLocked() bool {
	session := t.lastFrames.acceptedSession
	if !t.hasPublisherLeft || session == nil || !session.config.IsPeer || time.Since(t.endTime) >= timing.Lease {
		return false
	}
	isOpen := func(u *upstream) bool {
		return !u.hasFailedLocked() && !u.hasFINLocked() && (u.isAcceptedLocked() || u.isAfterEnd)
	}
	return session.transport.Context().Err() != nil || isOpen(t.current) || isOpen(t.previous)
}

// isCutByEarlierReleaseLocked reports whether the route through such a relay has failed before the end of the track, or has cut a group. u may be nil.
func (t *track) isCutByEarlierReleaseLocked(u *upstream) bool {
	session, c := t.lastFrames.acceptedSession, &t.cache
	if session == nil || !session.config.IsRelay {
		return false
	}
	hasTimelyReset := u.hasFailedLocked() && time.Since(t.endTime) < gapTimeout // Only a peer's reset is awaited.
	if !u.isAcceptedLocked() || u.session.transport.Context().Err() != nil || session.config.IsPeer && !hasTimelyReset {
		return true
	}
	// A publisher that closes its session leaves its newest group open, after whole frames that have flowed until then.
	wasFlowing := t.endTime.Sub(c.lastWriteTime) < teardownDelay
	return slices.ContainsFunc(c.groups, func(g *group) bool {
		return g.state == groupOpen && (g.hasPartialFrame || !g.successorTime.IsZero() || !wasFlowing)
	})
}
