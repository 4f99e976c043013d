package forward

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// Retries of an upstream subscription on an unchanged route. They stop after cacheDuration.
const (
	firstRetryDelay = 25 * time.Millisecond
	maxRetryDelay   = time.Second
)

// retryState describes consecutive failures of the upstream subscription. The zero value is none.
type retryState struct {
	delay    time.Duration // After the latest failure.
	deadline time.Time
}

// track connects one source, of one publication, to its subscribers.
type track struct {
	broadcast   *broadcast
	key         trackKey
	priority    byte
	cache       cache
	downstreams []*downstream

	writer   *TrackWriter   // The source of a produced track.
	current  *upstream      // The subscription along the route; nil before a retry.
	previous *upstream      // An accepted subscription, kept until current has caught up.
	retry    retryState     // Since the last route change or new data.
	readers  []*groupReader // The group streams that are being read.
	shedTime time.Time      // When a subscriber was last shed.
	index    int            // In broadcast.openTracks.

	// deferredStartGroup is a start group option that an external relay did not answer with a group, or 0.
	deferredStartGroup uint64

	idleTimer *time.Timer
	// interruptionTime is when a subscriber that may resume on another route was last removed.
	interruptionTime time.Time
	// reconnectDeadline is reconnectTimeout after the last failure of a subscriber's session.
	reconnectDeadline time.Time
	reviewTimer       *time.Timer // Calls reviewEndLocked.
	endTime           time.Time   // When isEnding was set.
	lostGroups        groupRange  // Covers the groups of which frames never reached the cache.
	production        production
	lastFrames        lastFrames
	// takeoverEnd is what the origin had of the track when a newer publication replaced it, or nil. Only the origin and the publisher set it.
	takeoverEnd *productionEnd

	isRouteAbsent    bool
	hasPublisherLeft bool // The route is absent because the publisher ended the broadcast.
	isComplete       bool // The publisher has completed the track. Its last groups may be in flight.
	isRetained       bool // It is in broadcast.retainedTracks.
	isEnding         bool // The source has ended, or its route has.
	isFinished       bool // No more frames arrive.
	isClosed         bool // The cache is released.
}

// isAtOrigin reports whether the source is a publisher's session. Most publishers
// replay no group, so this cache is the one from which every reroute can resume.
func (t *track) isAtOrigin() bool {
	return t.key.subscription == nil && t.current != nil && !t.current.session.config.IsRelay
}

func (t *track) getRouteLocked() Route { return t.broadcast.getRouteLocked(t.key.publicationID) }

// followRouteLocked brings the source and the subscribers in line with the publication's route.
func (t *track) followRouteLocked() {
	b, route := t.broadcast, t.getRouteLocked()
	if route.State == RouteAbsent {
		t.leaveRouteLocked(b.forwarder.router.ResolveHiddenRoute(b.name, t.key.publicationID).HasPublisherLeft)
		return
	}
	t.recordTakeoverLocked()
	if !b.isShownLocked(t.key.publicationID) {
		t.endUnboundSubscriptionsLocked()
	}
	if (route.State == RouteGrace || b.route.State == RouteAbsent) && t.current.isAcceptedLocked() && t.current.session.config.IsRelay {
		t.current.mayLag = true
	}
	for _, d := range slices.Backward(t.downstreams) {
		// When a link reverses its direction, the peer needs its subscription until its own new route is accepted.
		if route.passesThrough(d.session) && (!d.isAccepted || !d.session.config.IsPeer) {
			d.resetSubscriptionLocked(transport.CodeNoRoute)
		}
	}
	t.connectSourceLocked()
	t.acceptDownstreamsLocked()
}

func (t *track) connectSourceLocked() {
	switch route := t.getRouteLocked(); {
	case route.State != RouteActive || t.writer != nil:
	case route.Producer != nil:
		t.startProducerLocked(route.Producer)
	case t.current == nil || t.current.session != route.Upstream || t.needsNewestGroupLocked():
		t.replaceUpstreamLocked(route.Upstream)
	}
}

// needsNewestGroupLocked reports whether a waiting subscriber needs a new SUBSCRIBE_OK to learn
// the newest group. A new subscription would cut a trimmed group, which takes precedence.
func (t *track) needsNewestGroupLocked() bool {
	return t.current.mayLag &&
		slices.ContainsFunc(t.downstreams, func(d *downstream) bool { return !d.isAccepted }) &&
		!slices.ContainsFunc(t.cache.groups, func(g *group) bool { return g.state == groupOpen && g.startOffset > 0 })
}

// replaceUpstreamLocked subscribes on session, and keeps the last accepted subscription until that delivers.
func (t *track) replaceUpstreamLocked(session *Session) {
	t.recordUnansweredRequestLocked()
	if t.current.isAcceptedLocked() {
		t.current, t.previous = t.previous, t.current
	}
	t.current.releaseSubscription()
	t.current = t.startUpstreamLocked(session)
}

// isSourceReadyLocked reports whether every relay up to the publisher has the
// subscription. Only then may a subscriber release its previous route. The end of a
// short broadcast can overtake its frames, so an ending track needs no route.
func (t *track) isSourceReadyLocked() bool {
	return (t.getRouteLocked().State == RouteActive || t.isEnding) && (t.writer != nil || t.current.isAcceptedLocked())
}

func (t *track) acceptDownstreamsLocked() {
	if t.isSourceReadyLocked() {
		for _, d := range slices.Backward(t.downstreams) {
			d.acceptSubscriptionLocked()
		}
	}
}

func (t *track) addDownstreamLocked(d *downstream) {
	if t.idleTimer != nil {
		t.idleTimer.Stop()
	}
	if !t.isFinished && t.cache.needsBackfill(d.options.StartGroup) {
		if len(t.cache.groups) > 0 {
			for _, other := range t.downstreams { // They did not ask for the older groups.
				other.minSequence = max(other.minSequence, t.cache.getFirstSequence())
			}
		}
		t.requestBackfillLocked(d.options.StartGroup)
	}
	d.index = len(t.downstreams)
	t.downstreams = append(t.downstreams, d)
	if t.retry.delay == 0 && !t.isFinished { // Otherwise a retry may be scheduled.
		t.connectSourceLocked()
	}
	if t.writer != nil {
		t.writer.lastDownstreamNumber = d.number
		t.takeoverEnd = nil // The relay can request the missed groups.
		t.writer.prepareResendLocked(d)
		t.writer.notifyProgress()
	}
	if t.isSourceReadyLocked() {
		d.acceptSubscriptionLocked()
	}
	t.writer.resolveUnconfirmedGroupLocked()
	if t.isFinished {
		d.finishSubscriptionLocked()
	}
}

func (t *track) removeDownstreamLocked(d *downstream) {
	t.downstreams[len(t.downstreams)-1].index = d.index
	if t.downstreams = deleteUnordered(t.downstreams, d.index); len(t.downstreams) == 0 {
		t.startIdleTimerLocked()
	}
	t.writer.notifyProgress()
}

// handleUpstreamAcceptedLocked handles SUBSCRIBE_OK. newestGroup is the start
// group option of the newest group at u's source, or 0 if that is unknown.
func (t *track) handleUpstreamAcceptedLocked(u *upstream, newestGroup uint64) {
	u.acceptTime = time.Now()
	c := &t.cache
	c.sourceNewestGroup = max(c.sourceNewestGroup, newestGroup)
	if len(c.groups) == 0 && newestGroup > 0 && (c.startGroup == 0 || newestGroup < c.startGroup) {
		c.startGroup = newestGroup
	}
	if u == t.current {
		if t.previous != nil {
			t.watchCatchUpLocked(u, t.previous, t.previous.readBytes)
		}
		if u.startGroup > 0 && u.session.config.IsExternal {
			t.broadcast.runAfter(firstGroupTimeout, func() { t.abandonFutureStartLocked(u) })
		}
		t.acceptDownstreamsLocked()
		t.acceptNewSubscribersInGraceLocked()
	}
}

// acceptNewSubscribersInGraceLocked follows a SUBSCRIBE_OK, which can precede the route's return after an outage.
// A subscriber without a start group has no previous route to release, and would miss the groups that arrive while it waits.
func (t *track) acceptNewSubscribersInGraceLocked() {
	if t.getRouteLocked().State != RouteGrace {
		return
	}
	for _, d := range slices.Backward(t.downstreams) {
		if d.options.StartGroup == 0 && d.session != t.current.session {
			d.acceptSubscriptionLocked()
		}
	}
}

// abandonFutureStartLocked subscribes to the newest group if u has delivered none. Another implementation
// waits for a start group that lies ahead, which one subscriber must not impose on the others.
func (t *track) abandonFutureStartLocked(u *upstream) {
	if u == t.current && !t.isEnding && len(t.cache.groups) == 0 {
		t.deferredStartGroup, t.cache.startGroup = t.cache.startGroup, 0
		t.replaceUpstreamLocked(u.session)
	}
}

// restoreDeferredStartLocked follows the arrival of a group, which shows whether the abandoned start group did lie ahead.
func (t *track) restoreDeferredStartLocked() {
	startGroup := t.deferredStartGroup
	if t.deferredStartGroup = 0; t.cache.needsBackfill(startGroup) {
		t.requestBackfillLocked(startGroup)
	}
}

func (t *track) requestBackfillLocked(startGroup uint64) {
	if t.cache.startGroup = startGroup; len(t.cache.groups) > 0 {
		t.cache.groups[0].arrivalFlow = t.cache.flowDuration // The gap before it is requested only now.
	}
	if t.current != nil && (t.current.session.config.IsRelay || t.production.isReplayable(startGroup)) {
		t.replaceUpstreamLocked(t.current.session)
	}
}

// handleUpstreamEndLocked handles the end of a subscribe stream. err is nil after FIN.
func (t *track) handleUpstreamEndLocked(u *upstream, err error) {
	if u.end.hasFailed = err != nil; err == nil {
		u.end.finTime = time.Now()
	}
	switch {
	case u == t.current && !u.isAcceptedLocked() && t.isAtOrigin() && !t.isFinished && !t.previous.hasFailedLocked() && t.previous.session == u.session:
		t.abandonReplayLocked()
	case err != nil && u == t.current && t.isAtOrigin() && t.hasNoticedGroupsLocked():
		t.finishTrackLocked()
	case err == nil || t.isEnding:
		t.reviewEndLocked()
	case u != t.current:
	case u.session.config.IsRelay && (IsRouteFailure(err) || len(t.cache.groups) > 0 && u.session.mayBeTransient(err)):
		t.retryUpstreamLocked(err)
	default:
		t.handleSourceEndLocked(err)
	}
}

// handleSourceEndLocked passes on the result of a Producer or the failure of an upstream:
// at once if it is a refusal of the track alone, and otherwise after teardownDelay, during which frames flow.
func (t *track) handleSourceEndLocked(err error) {
	switch {
	case t.isEnding:
	case err != nil && len(t.cache.groups) == 0 && !t.mayPrecedeDepartureLocked(err) &&
		(!t.current.isAcceptedLocked() || !IsRouteFailure(err) && !t.current.mayHaveLostPublisherLocked(err)):
		t.closeTrackLocked(err)
	default:
		t.isComplete = err == nil
		t.markEndingLocked()
		if t.isComplete { // It still admits a replay.
			t.applyEndNoticeLocked(t.cache.getEndSequence(), true)
		} else {
			t.stopAdmittingLocked()
		}
		t.broadcast.runAfter(teardownDelay, func() {
			if err == nil {
				t.finishTrackLocked()
			} else {
				t.failTrackLocked(err)
			}
		})
	}
}

// retryUpstreamLocked subscribes again after a delay, or ends the track with err if the retries have timed out.
func (t *track) retryUpstreamLocked(err error) {
	now := time.Now()
	if t.retry.delay == 0 || t.current.isAcceptedLocked() && now.Sub(t.current.acceptTime) > maxRetryDelay {
		t.retry = retryState{deadline: now.Add(cacheDuration)}
	} else if now.After(t.retry.deadline) {
		t.handleSourceEndLocked(err)
		return
	}
	t.current.releaseSubscription()
	t.current = nil
	t.retry.delay = min(max(2*t.retry.delay, firstRetryDelay), maxRetryDelay)
	t.broadcast.runAfter(t.retry.delay, func() {
		if !t.isEnding {
			t.connectSourceLocked()
		}
	})
}
