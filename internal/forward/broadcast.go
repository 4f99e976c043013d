package forward

import (
	"sync"
	"sync/atomic"
	"time"
)

// trackKey identifies a track in a broadcast. Remote subscribers share the track
// whose subscription is nil; each local Subscription has its own.
type trackKey struct {
	publicationID uint64
	name          string
	subscription  *Subscription
}

// broadcast is a watched name.
type broadcast struct {
	forwarder          *Forwarder
	name               string
	isRefreshScheduled atomic.Bool

	// mutex also guards the tracks, and their groups, upstreams and downstreams.
	mutex      sync.Mutex
	route      Route
	tracks     map[trackKey]*track // The tracks that admit subscribers.
	trackCount int                 // All tracks that are not closed.
	isReleased bool
}

func (b *broadcast) refreshRouteLocked() {
	previous := b.route
	b.route = b.forwarder.router.ResolveRoute(b.name)
	if b.route.State == RouteActive && b.route.Upstream == nil && b.route.Producer == nil {
		b.route.State = RouteGrace
	}
	if b.route.State == previous.State && b.route.PublicationID == previous.PublicationID &&
		b.route.Upstream == previous.Upstream {
		return
	}
	for _, t := range b.tracks {
		t.retry = retryState{}
		t.followRouteLocked()
	}
}

// isRoutedThroughLocked reports whether serving session would return its own frames to a relay.
func (b *broadcast) isRoutedThroughLocked(session *Session) bool {
	return b.route.State == RouteActive && b.route.Upstream == session && session.config.IsRelay
}

func (b *broadcast) addTrackLocked(key trackKey, priority byte) *track {
	t := &track{broadcast: b, key: key, priority: priority}
	b.tracks[key] = t
	b.trackCount++
	b.forwarder.trackCount.Add(1)
	return t
}

func (b *broadcast) releaseIfUnusedLocked() {
	if b.trackCount > 0 {
		return
	}
	b.isReleased = true
	b.forwarder.router.UnwatchRoute(b.name)
	b.forwarder.mutex.Lock()
	defer b.forwarder.mutex.Unlock()
	delete(b.forwarder.broadcasts, b.name)
}

// runAfter calls action with the mutex held after delay.
func (b *broadcast) runAfter(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		action()
	})
}
