package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// reviewInterval is the resolution of a feed's timeouts. A feed that only receives consecutive groups has no timer.
	reviewInterval = pauseDuration / 2
	// queryTimeout is the time after which a Query that is not repeated, or an Answer without a Request, has no viewer.
	queryTimeout = 3 * media.RetryInterval
)

type feedKey struct {
	track         media.Track
	publicationID uint64
}

// feed copies one log of one publication from the remote side to the node.
type feed struct {
	session     *Session
	number      uint64
	track       media.Track
	publication media.Publication
	state       State
	timer       Timer
	startTime   timing.Time
	isClosed    bool

	log       copiedLog
	request   feedRequest
	queries   []pendingQuery
	moveQuery *media.Query // The latest with a ResumeDigest, or nil.
	// idleDeadline is the earliest time at which a feed without a request or a query is closed.
	idleDeadline timing.Time

	// active delivers the log, or is a refused subscription whose error is being classified. It may be nil.
	active *upstream
	// attempt and tunnelAttempt replace active once they are accepted. Each may be nil.
	attempt, tunnelAttempt *upstream
	fetches                []*groupReader
	retry                  retryState
	ending                 endingState
}

// feedRequest is the node's subscription.
type feedRequest struct {
	id       media.SubscriptionID // 0 while there is none.
	pending  media.RangeSet
	priority uint8
	time     timing.Time // Of the latest Request.
	// lastCancel is nil unless the latest subscription was cancelled.
	lastCancel *media.Cancel
}

// getFeed returns the feed of log, or of the publication's open log if that is 0. It adds the feed if necessary.
func (s *Session) getFeed(track media.Track, publication media.Publication, log media.LogID) *feed {
	key := feedKey{track, publication.ID}
	for _, f := range slices.Backward(s.feeds[key]) {
		if log == 0 && !f.log.info.HasEnded || log == f.log.info.ID {
			return f
		}
	}
	f := &feed{session: s, track: track, publication: publication, startTime: s.host.GetTime()}
	f.log.info.ID, f.timer, f.number = log, s.host.NewTimer(f.handleTimer), s.addTransfer(track.Broadcast, f)
	f.readState()
	s.feeds[key] = append(s.feeds[key], f)
	return f
}

func (f *feed) getTime() timing.Time { return f.session.host.GetTime() }

// isFromPublisher reports whether the remote side is the publisher itself.
func (f *feed) isFromPublisher() bool { return f.session.config.Remote == RemoteClient }

// isLive reports whether the publisher is known to be reachable.
func (f *feed) isLive() bool { return f.state == StateAnnounced || f.state == StateHidden }

func (f *feed) readState() {
	if f.state = StateAnnounced; f.publication != media.AnyPublication {
		_, f.state = f.session.config.Directory.FindPublication(f.track.Broadcast, f.publication.ID)
	}
}

func (f *feed) handleRouteChange() {
	f.readState()
	f.reviewFeed()
}

func (f *feed) handleTimer() {
	if f.session.takeMessages(); f.session.config.Remote == RemoteExternal {
		f.readState() // An external relay's Ended changes no route.
	}
	f.reviewFeed()
}

func (f *feed) handleSessionEnd(isOrderly bool) {
	if u := f.active; isOrderly && u != nil && u.isPlain() {
		for _, reader := range u.readers {
			reader.setPartialFrame(false) // The publisher has abandoned it.
		}
		f.finishPlainLog(u.hasFIN() && f.hasOutstandingGroup())
	}
	f.closeFeed()
}

func (f *feed) applyRequest(request media.Request) {
	r := &f.request
	delete(f.session.requestedFeeds, r.id)
	f.session.requestedFeeds[request.Subscription], r.id, r.lastCancel = f, request.Subscription, nil
	r.pending.Add(request.Ranges...)
	if f.active != nil && f.active.err == nil { // The delay was that of attempts which have since succeeded.
		f.retry.dueTime = 0
	}
	r.priority, r.time = request.Preferences.Priority, f.getTime()
	f.reviewFeed()
}

// reviewEvictedRanges handles a request for ranges that the node has had. Other than a tunnel, a subscription only
// repeats a range together with all later ones, so that is done only for the newest group of an idle track, such as a catalog,
// and only if that fits the cache.
func (f *feed) reviewEvictedRanges() {
	evicted, head := f.findEvictedRanges(), f.log.info.Head
	newestGroup := media.Range{Start: head.GetGroupStart(), End: head.GetNextGroup()}
	var refetched media.RangeSet
	switch u := f.active; {
	case u == nil || u.tunnel != nil || f.canFetch():
		refetched = evicted
	case !evicted.Overlaps(newestGroup) || f.log.dataTime > f.request.time || f.log.newestGroupBytes > media.DefaultMaxLogBytes && head.Index > 1:
	case f.getTime()-f.log.dataTime < pauseDuration:
		evicted.Remove(newestGroup)
	case u.isPlain():
		f.abandonLog()
		return
	default:
		refetched.Add(newestGroup)
	}
	if f.log.covered.Remove(refetched...); f.active != nil {
		f.active.served.Remove(refetched...)
	}
	for _, lost := range evicted.Subtract(refetched) {
		f.reportUnavailable(lost, media.Unavailable{})
	}
}

func (f *feed) findEvictedRanges() media.RangeSet { return f.request.pending.Intersect(f.log.covered) }

// cancelRequest keeps the subscription for a viewer that follows. An interruption travels on as a reset, and only the origin waits.
func (f *feed) cancelRequest(cancel media.Cancel) {
	delete(f.session.requestedFeeds, f.request.id)
	f.request = feedRequest{priority: f.request.priority, lastCancel: &cancel}
	if f.idleDeadline = f.getTime() + pauseDuration; f.isFromPublisher() {
		f.idleDeadline = f.getTime() + max(pauseDuration, cancel.Linger)
	}
	f.reviewFeed()
}

// reviewFeed follows each event other than the arrival of a frame. It does whatever the state and the time require.
func (f *feed) reviewFeed() {
	for _, review := range [...]func(*feed){
		(*feed).reviewDemand, (*feed).reviewEvictedRanges, (*feed).reviewAttempts, (*feed).reviewActive,
		(*feed).reviewQueries, (*feed).reviewFetches, (*feed).reviewRetry, (*feed).scheduleReview,
	} {
		if !f.isClosed {
			review(f)
		}
	}
}

func (f *feed) reviewDemand() {
	f.expireQueries()
	// A publisher waits for the acknowledgement of its report, and the origin's copy must be whole by then.
	awaitsReport := f.isFromPublisher() && f.log.info.HasEnded && f.active != nil
	if f.request.id == 0 && len(f.queries) == 0 && f.getTime() >= f.idleDeadline && !awaitsReport {
		f.closeFeed()
	}
}

func (f *feed) reviewActive() {
	switch u := f.active; {
	case u == nil:
	case u.tunnel != nil:
		f.reviewTunnel()
	default:
		if u.updatePriority(f.request.priority); u.isActive && f.session.hasRanges() {
			f.reviewRanges()
		}
		if f.reviewGaps(); u.report != nil {
			f.reviewReportedEnd()
		} else {
			f.reviewPlainEnd()
		}
	}
}

func (f *feed) scheduleReview() {
	now, u := f.getTime(), f.active
	isReceiving := u != nil && u.err == nil && u.gapMark.time == 0 && f.isLive() && (u.tunnel == nil || u.tunnel.joined == nil)
	switch {
	case f.retry.dueTime > now:
		f.timer.SetDeadline(min(f.retry.dueTime, now+reviewInterval))
	case isReceiving && f.request.id != 0 && len(f.queries) == 0 && !f.hasAttempt() && len(f.findEvictedRanges()) == 0:
		f.timer.SetDeadline(timing.Infinity)
	default:
		f.timer.SetDeadline(now + reviewInterval)
	}
}

// abandonLog tells the node that the remote side cannot continue the log. Its viewers then ask for the next one.
func (f *feed) abandonLog() {
	if u := f.active; u != nil && u.isPlain() && u.groupCount > 0 {
		f.settleGaps(media.Position{Group: u.endSequence - 1})
	}
	if r := &f.request; r.id != 0 && len(r.pending) > 0 {
		f.session.sendToNode(media.Unavailable{Subscription: r.id, Ranges: limitRanges(r.pending, media.MaxRanges)})
	}
	queries := slices.Clone(f.queries)
	f.closeFeed()
	for _, q := range queries {
		if q.Kind == media.QueryCurrent && f.log.info.ID != 0 { // Its repetition could again join a feed of this log.
			f.session.handleQuery(q.Query)
		}
	}
}

// isDeparture reports whether no viewer will resume after cancel. An origin has itself waited for a viewer
// that was about to subscribe, so its publisher need not wait again, as it does after an interruption.
func (f *feed) isDeparture(cancel media.Cancel) bool {
	return cancel.Linger == 0 || cancel.IsDisplaced || f.isFromPublisher() && !cancel.IsInterrupted
}

// closeFeed ends the subscriptions. The node repeats the queries that are still unanswered.
func (f *feed) closeFeed() {
	if f.isClosed {
		return
	}
	f.isClosed = true
	s, key := f.session, feedKey{f.track, f.publication.ID}
	f.timer.SetDeadline(timing.Infinity)
	if cancel := f.request.lastCancel; f.active != nil && f.active.tunnel != nil && cancel != nil && f.isLive() {
		f.active.cancelTunnel(*cancel)
	} else {
		f.active.closeUpstream(f.log.info.HasEnded || cancel != nil && f.isDeparture(*cancel))
	}
	for f.closeAttempts(); len(f.fetches) > 0; {
		f.fetches[0].failGroup(transport.CodeCancelled)
	}
	f.removeQueries(func(*pendingQuery) bool { return true })
	delete(s.requestedFeeds, f.request.id)
	if s.feeds[key] = slices.DeleteFunc(s.feeds[key], func(other *feed) bool { return other == f }); len(s.feeds[key]) == 0 {
		delete(s.feeds, key)
	}
	s.removeTransfer(f.track.Broadcast, f.number)
}
