package forward

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// trackKey identifies a track in a broadcast. Remote subscribers share the track
// whose subscription is nil; each local Subscription has its own.
type trackKey struct {
	publicationID uint64
	name          string
	subscription  *Subscription
	// endSequence, if not 0, selects a production of the track that ended below this sequence.
	endSequence uint64
}

// broadcast is a watched name.
type broadcast struct {
	forwarder          *Forwarder
	name               string
	isRefreshScheduled atomic.Bool

	// mutex also guards the tracks, and their groups, upstreams and downstreams.
	mutex      sync.Mutex
	isReleased bool
	route      Route // Of the shown publication.
	// hiddenRoutes holds the other publications that have had tracks and are not absent. It is usually nil.
	hiddenRoutes map[uint64]Route
	tracks       map[trackKey]*track // The tracks that admit subscribers.
	openTracks   []*track            // All tracks that are not closed.
	// retainedTracks holds the tracks that admit only subscribers that resume, oldest first. It is usually nil.
	retainedTracks map[trackKey][]*track
	// endedDownstreams are the subscriptions that began their teardown since the last start.
	endedDownstreams []*downstream
}

func (b *broadcast) isShownLocked(publicationID uint64) bool {
	return b.route.State != RouteAbsent && b.route.PublicationID == publicationID
}

func (b *broadcast) getRouteLocked(publicationID uint64) Route {
	if b.isShownLocked(publicationID) {
		return b.route
	}
	return b.hiddenRoutes[publicationID]
}

func (b *broadcast) refreshRoutesLocked() {
	previous := b.route
	b.route = b.forwarder.router.ResolveRoute(b.name)
	hasChanged := !b.route.hasSameSource(previous)
	for publicationID := range b.hiddenRoutes {
		hasChanged = b.refreshHiddenRouteLocked(publicationID) || hasChanged
	}
	if !hasChanged {
		return
	}
	if previous.State != RouteAbsent {
		b.refreshHiddenRouteLocked(previous.PublicationID)
	}
	for _, t := range b.tracks {
		t.retry = retryState{}
		t.followRouteLocked()
	}
	if b.route.State != RouteAbsent {
		b.resetEndedDownstreamsLocked()
	}
}

// refreshHiddenRouteLocked adds, replaces or deletes the publication's entry in hiddenRoutes.
func (b *broadcast) refreshHiddenRouteLocked(publicationID uint64) (hasChanged bool) {
	var route Route
	if !b.isShownLocked(publicationID) {
		route = b.forwarder.router.ResolveHiddenRoute(b.name, publicationID)
	}
	hasChanged = !route.hasSameSource(b.hiddenRoutes[publicationID])
	switch {
	case route.State == RouteAbsent:
		delete(b.hiddenRoutes, publicationID)
	case b.hiddenRoutes == nil:
		b.hiddenRoutes = map[uint64]Route{publicationID: route}
	default:
		b.hiddenRoutes[publicationID] = route
	}
	return hasChanged
}

// resolveRequestLocked returns the route of the publication that d names, or else of the shown one.
// HasPublisherLeft is set only for a subscriber with a delivery report, and SearchUpstreams only for such a client with a start group.
func (b *broadcast) resolveRequestLocked(d *downstream) Route {
	publicationID := d.delivery.publicationID
	if publicationID == 0 || b.isShownLocked(publicationID) {
		return b.route
	}
	if _, isResolved := b.hiddenRoutes[publicationID]; !isResolved && d.session.config.IsPeer {
		b.refreshHiddenRouteLocked(publicationID)
	}
	if route, isRouted := b.hiddenRoutes[publicationID]; isRouted && d.session.config.IsPeer {
		return route
	}
	route := b.forwarder.router.ResolveHiddenRoute(b.name, publicationID)
	if d.session.config.IsPeer || d.options.StartGroup == 0 {
		route.SearchUpstreams = nil
	}
	if route.PublicationID = publicationID; route.isEndedOrUnknown() && d.delivery.isReported {
		return route
	}
	return Route{}
}

// findTrackLocked returns the track for a subscription with the start group option startGroup, or nil if it needs a new one.
// A completed track stays available to the subscribers that resume it, also after a later subscriber has started it again.
func (b *broadcast) findTrackLocked(key trackKey, startGroup uint64) *track {
	latest := b.tracks[key]
	if startGroup == 0 && latest != nil && latest.isEnding {
		return nil
	}
	if startGroup == 0 || latest != nil && latest.cache.includesStart(startGroup) {
		return latest
	}
	for _, t := range b.retainedTracks[key] {
		if startGroup <= t.cache.getEndSequence() {
			return t
		}
	}
	return latest
}

// admitSubscriptionLocked adds d to the requested track, or returns the code of its refusal.
func (b *broadcast) admitSubscriptionLocked(d *downstream, request v1.Subscribe) (code transport.ErrorCode, isAdmitted bool) {
	d.readReportRequest(b.name)
	f, route := b.forwarder, b.resolveRequestLocked(d)
	key := trackKey{publicationID: route.PublicationID, name: request.Track}
	if failure, hasFailed := d.session.findFailure(b.name, key); hasFailed {
		return failure, false
	}
	var t *track
	if route.isEndedOrUnknown() {
		t = b.findEndedTrackLocked(key, request.Options.StartGroup)
	} else {
		key = b.selectProductionLocked(key, request.Options.StartGroup)
		t = b.findTrackLocked(key, request.Options.StartGroup)
	}
	switch {
	case route.State == RouteAbsent && len(route.SearchUpstreams) == 0 && (!route.HasPublisherLeft || t == nil && route.ResumeUpstream == nil),
		route.passesThrough(d.session), d.delivery.isForReplacedPublication, d.isReplayOfEndedProduction(route, t),
		d.delivery.expectsOtherPublication(route.PublicationID):
		return transport.CodeNoRoute, false
	case !f.hasOverheadCapacity():
		return f.recordRefusal(refusalMemory, b.name), false
	case t != nil && !d.isRelay && time.Since(t.shedTime) < refusalDuration:
		return f.recordRefusal(refusalCPU, b.name), false
	case t == nil && route.isEndedOrUnknown() && len(b.retainedTracks[key]) >= MaxDuplicateSubscriptions:
		return f.recordRefusal(refusalDuplicateLimit, b.name), false
	case t == nil && route.Upstream != nil && route.Upstream.countUpstreams() >= MaxLinkSubscriptions:
		return f.recordRefusal(refusalUpstreamLimit, b.name), false
	}
	if d.track = t; t == nil {
		d.track = &track{broadcast: b, key: key, priority: request.Options.Priority}
	}
	if reason, isAdded := d.session.addSubscription(d.track); !isAdded {
		return f.recordRefusal(reason, b.name), false
	}
	if t == nil {
		b.addTrackLocked(d.track)
	}
	f.overheadBytes.Add(subscriptionOverheadBytes)
	if d.isCounted = d.isRelay && !d.track.isEnding; d.isCounted {
		f.peerSubscriptionCount.Add(1)
	}
	if d.delivery.isReported {
		d.track.lastFrames.unacknowledgedCount++
	}
	d.track.addDownstreamLocked(d)
	if t == nil && route.HasPublisherLeft {
		d.track.lastFrames.isResumable = true
		d.track.leaveRouteLocked(true)
	} else if t == nil && len(route.SearchUpstreams) > 0 {
		d.track.startSearchLocked(route.SearchUpstreams)
	}
	go d.readUpdates(b)
	return 0, true
}

func (b *broadcast) addTrackLocked(t *track) {
	b.tracks[t.key] = t
	t.index, b.openTracks = len(b.openTracks), append(b.openTracks, t)
	b.forwarder.trackCount.Add(1)
	b.forwarder.overheadBytes.Add(t.getOverheadBytes())
}

func (b *broadcast) removeTrackLocked(t *track) {
	b.openTracks[len(b.openTracks)-1].index = t.index
	b.openTracks = deleteUnordered(b.openTracks, t.index)
	b.forwarder.trackCount.Add(-1)
	if t.lastFrames.isUncounted {
		b.forwarder.uncountedTrackCount.Add(-1)
	} else {
		b.forwarder.overheadBytes.Add(-t.getOverheadBytes())
	}
	b.releaseIfUnusedLocked()
}

func (b *broadcast) releaseIfUnusedLocked() {
	if len(b.openTracks) > 0 {
		return
	}
	b.isReleased = true
	b.forwarder.router.UnwatchRoute(b.name)
	b.forwarder.mutex.Lock()
	defer b.forwarder.mutex.Unlock()
	delete(b.forwarder.broadcasts, b.name)
}

// minTimerDelay avoids a crash of Go 1.26 under -race, when two goroutines of a synctest bubble each start a timer that is already due.
const minTimerDelay = time.Nanosecond

// runAfter calls action with the mutex held after delay.
func (b *broadcast) runAfter(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(max(delay, minTimerDelay), func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		action()
	})
}
