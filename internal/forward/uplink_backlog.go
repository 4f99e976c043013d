package forward

import "time"

// Chromium ignores stream priorities, and gives each stream with data one packet in turn. If a track exceeds the uplink,
// its open groups accumulate: hardly any completes, and each announcement waits for a packet of every one of them.

const (
	// minBackloggedGroupCount is more than a publisher that honors priorities leaves within a frame.
	minBackloggedGroupCount = 8
	// recurringBacklogLag replaces the maximum latency for an uplink that is known to be too slow.
	recurringBacklogLag = 500 * time.Millisecond
)

// shedUplinkGroupLocked reports whether a publisher's new group must be refused, so that its older ones and its announcements arrive.
// That begins when they exceed the maximum latency, as it does where the sender abandons groups itself.
func (u *upstream) shedUplinkGroupLocked() bool {
	if u.session.partialFrameCount.Load() < minBackloggedGroupCount || u.isReported || !u.session.config.MayIgnorePriorities {
		return false
	}
	now, maxLag, groupCount := time.Now(), maxClientLag, 0
	if shedTime := u.session.uplinkShedTime.Load(); shedTime != nil && now.Sub(*shedTime) < maxLag {
		maxLag = recurringBacklogLag
	}
	for _, reader := range u.track.readers {
		if g := reader.group; reader.upstream == u && g != nil && g.hasPartialFrame && !g.successorTime.IsZero() && now.Sub(g.successorTime) >= maxLag {
			if groupCount++; groupCount == minBackloggedGroupCount {
				u.session.uplinkShedTime.Store(new(now))
				return true
			}
		}
	}
	return false
}
