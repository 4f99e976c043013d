package external

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// moq-relay keeps the tracks of a name that restarts with the same first hop and without a pause. It starts a subscription at
// their newest group, which is the previous generation's until a subscription has lasted for a round trip of the publisher.
const (
	maxContinuedPause = 100 * time.Millisecond
	// staleGroupDuration covers that round trip.
	staleGroupDuration = 700 * time.Millisecond
	// idleTrackRetention exceeds the 30 s for which moq-relay keeps a track without subscribers.
	idleTrackRetention = 32 * time.Second
)

// trackCache is what a link knows about the tracks that the external relay has cached for one name.
type trackCache struct {
	restartCount uint64
	// staleUntil is the time until which any track counts as cached, since it may have had another subscriber.
	staleUntil timing.Time
	tracks     map[string]*cachedTrack
}

type cachedTrack struct {
	subscriptionCount int    // Of the last idleTrackRetention.
	restartCount      uint64 // That of the trackCache when the track last got new groups.
}

func (c *trackCache) recordRestart(now timing.Time, pause time.Duration) {
	if pause < maxContinuedPause {
		c.restartCount++
		c.staleUntil = now + staleGroupDuration
	}
}

func (c *trackCache) addSubscription(now timing.Time, trackName string) *cachedTrack {
	if c.tracks == nil {
		c.tracks = map[string]*cachedTrack{}
	}
	t := c.tracks[trackName]
	if t == nil {
		t = &cachedTrack{}
		if c.tracks[trackName] = t; now >= c.staleUntil {
			t.restartCount = c.restartCount
		}
	}
	t.subscriptionCount++
	return t
}

func (c *trackCache) removeSubscription(trackName string) {
	if c.tracks[trackName].subscriptionCount--; c.tracks[trackName].subscriptionCount == 0 {
		delete(c.tracks, trackName)
	}
}

// RefreshTrack follows a subscription, which lasts until ctx is done. It reports whether the first
// group may be an earlier generation's, and if so, first waits for the external relay to fetch new ones.
func (l *Link) RefreshTrack(ctx context.Context, name, trackName string) (isStale bool) {
	var t *cachedTrack
	var restartCount uint64
	l.runUnderLock(func() {
		if l.border.IsRouteFromMesh(name) {
			return
		}
		b := l.getForeignNameLocked(name)
		t, restartCount = b.trackCache.addSubscription(l.Table.GetTime(), trackName), b.trackCache.restartCount
		isStale = t.restartCount < restartCount
		context.AfterFunc(ctx, func() {
			time.AfterFunc(idleTrackRetention, func() { l.runUnderLock(func() { b.trackCache.removeSubscription(trackName) }) })
		})
	})
	if isStale && wait.Sleep(ctx, staleGroupDuration) {
		l.runUnderLock(func() { t.restartCount = max(t.restartCount, restartCount) })
	}
	return isStale
}
