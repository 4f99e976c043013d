package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// supply is how a replica gets the records that its readers lack.
type supply struct {
	upstream *upstream
	// previous is the upstream from before a change of route. It delivers until the new one has caught up.
	previous        *upstream
	routeTime       timing.Time // When upstream last was the route.
	arrivalTime     timing.Time // Of the last new record, or part of one.
	search          search
	unconfirmedWait unconfirmedWait
	resetCount      int         // Of the upstreams since one last delivered.
	retryTime       timing.Time // Follows the last reset.
}

// upstream is one of the node's own subscriptions.
type upstream struct {
	replica     *replica
	session     *Session
	id          SubscriptionID
	requested   RangeSet // Neither received nor unavailable yet.
	publication Publication
	preferences Preferences
	openTime    timing.Time
}

// isCurrent reports whether the head is as new as the delay of the route allows.
func (r *replica) isCurrent() bool {
	isSubscribed := r.upstream != nil && r.upstream.requested.IsUnbounded() && r.answerTime >= r.upstream.openTime-RetryInterval
	return isSubscribed && r.node.now-max(r.answerTime, r.arrivalTime) < RetryInterval // Silence can be an outage further upstream.
}

// listNeededRanges returns what to request. A reader gets evicted records a window at a time, and only when it has nothing else to take.
func (r *replica) listNeededRanges() RangeSet {
	var pending, refetched []Range
	for _, d := range r.readers {
		pending = append(pending, d.pending...)
		if start, isFound := d.findFirstEvicted(); isFound && !d.canTakeRecord() {
			refetched = append(refetched, RangeSet{r.getRefetchWindow(start)}.Intersect(d.pending)...)
		}
	}
	if r.offer != nil {
		pending = append(pending, r.offer.lacked...)
	}
	return r.subtractKnown(uniteRanges(append(uniteRanges(pending).Subtract(r.evicted), refetched...)))
}

func (r *replica) reviewSupply() {
	r.tryAlternative()
	isIdle := r.breakCycle() && !r.awaitsResumption()
	needed := r.listNeededRanges()
	if len(needed) == 0 && (isIdle || r.upstream == nil) {
		r.previous.cancelSubscription(r.departure)
		r.upstream.cancelSubscription(r.departure)
		return
	}
	now, route := r.node.now, r.findSupplyRoute()
	interruption := r.node.makeInterruption()
	switch {
	case route.Session != nil:
		r.routeTime = now
		if (len(needed) > 0 || r.hasEnded() && r.lacksPendingRecords()) && (r.resetCount == 0 || r.track.isDue(r.retryTime)) {
			r.switchUpstream(route.Session, interruption)
		}
	case route.Source != nil || r.isFinalCopy():
		r.reportLoss(RangeSet{allPositions})
		needed = nil
	case r.hasEnded() && now-r.arrivalTime < SettleTimeout: // The origin may have exited, and the upstream have the only copy.
	case now-r.routeTime >= routeTimeout:
		r.upstream.cancelSubscription(interruption)
	}
	if r.upstream != nil && r.upstream.session != route.Session && len(needed) == 0 {
		cause := r.departure
		if slices.ContainsFunc(r.readers, func(d *reader) bool { return d.isReadingEndedLog(now - SettleTimeout) }) {
			cause = interruption // They may fetch evicted records on the next route.
		}
		r.upstream.cancelSubscription(cause) // Otherwise two relays could keep each other subscribed.
	}
	if r.upstream != nil {
		r.upstream.requestRanges(slices.Clone(needed))
	}
	if r.upstream == nil || now-r.upstream.openTime >= routeTimeout {
		r.previous.cancelSubscription(interruption)
	}
	if len(needed) > 0 {
		r.searchLocation(needed, route.Session != nil)
	}
}

func (r *replica) findSupplyRoute() Route {
	if r.offer != nil && !r.offer.session.isClosed {
		return Route{Session: r.offer.session}
	}
	return r.track.findRoute(r.getLocation())
}

// switchUpstream makes session the upstream. A new one has nothing requested, which is all that resumption and failover take.
func (r *replica) switchUpstream(session *Session, interruption departure) {
	switch {
	case r.upstream != nil && r.upstream.session == session:
	case r.previous != nil && r.previous.session == session:
		r.upstream, r.previous = r.previous, r.upstream
	default:
		if r.upstream != nil {
			r.previous.cancelSubscription(interruption)
			r.previous = r.upstream
		}
		session.lastUpstreamID++
		r.addUpstream(session, session.lastUpstreamID)
	}
}

func (r *replica) addUpstream(session *Session, id SubscriptionID) {
	r.upstream = &upstream{replica: r, session: session, id: id, openTime: r.node.now}
	session.upstreams[id] = r.upstream
	r.node.statistics.UpstreamCount++
	r.setShared(session.config.SharesPayloads)
}

func (u *upstream) requestRanges(needed RangeSet) {
	r := u.replica
	needed.limitByMerging(MaxRanges)
	added, publication, preferences := needed.Subtract(u.requested), r.getLocation(), r.combinePreferences()
	if len(added) == 0 && publication == u.publication && preferences == u.preferences {
		return
	}
	u.publication, u.preferences = publication, preferences
	u.sendRequest(added[:min(len(added), MaxRanges)])
}

func (u *upstream) sendRequest(added RangeSet) {
	r := u.replica
	u.requested.addRecent(added...)
	u.session.sendMessage(Request{
		Subscription: u.id, Track: r.track.key, Log: r.header.ID, Publication: u.publication, Ranges: added, Preferences: u.preferences,
	})
}

// cancelSubscription ends the subscription. u may be nil.
func (u *upstream) cancelSubscription(cause departure) {
	if u != nil {
		u.sendCancel(cause)
		u.removeSubscription()
	}
}

func (u *upstream) sendCancel(cause departure) {
	linger := max(cause.lingerEnd-u.replica.node.now, 0)
	u.session.sendMessage(Cancel{Subscription: u.id, Linger: linger, IsInterrupted: cause.isInterrupted && linger > 0, IsDisplaced: cause.isDisplaced, Head: cause.head})
}

func (u *upstream) removeSubscription() {
	r := u.replica
	if r.upstream == u {
		r.upstream, r.answerTime = nil, timing.Never
	} else {
		r.previous = nil
	}
	delete(u.session.upstreams, u.id)
	r.node.statistics.UpstreamCount--
}

func (u *upstream) handleRecord(record Record) {
	r := u.replica
	if record.Kind == RecordEnd && record.IsAssumed && u.publication.ID != r.getLocation().ID {
		u.cancelSubscription(r.node.makeInterruption()) // Its adapter has taken a move for a departure.
		r.track.requestReview()
		return
	}
	u.requested.Remove(record.Range)
	isNewObject := r.storeRecord(record) && record.Kind == RecordObject
	if isNewObject && r.hasEnded() && r.header.Properties.IsOrdered {
		r.reportBacklogProgress(record.Range)
	}
	hasCaughtUp := isNewObject || record.Range.End == r.head
	if u == r.upstream && hasCaughtUp {
		r.resetCount = 0
		r.previous.cancelSubscription(r.node.makeInterruption()) // The record can come from a cache without a route.
	}
	if disputed := (Range{record.Range.Start, r.end.Range.Start}); record.Kind == RecordEnd && !disputed.IsEmpty() {
		u.handleUnavailable(Unavailable{Ranges: RangeSet{disputed}})
	}
}

// reportBacklogProgress restarts the timeouts of the readers whose records follow arrived, because the upstream sends the oldest first.
func (r *replica) reportBacklogProgress(arrived Range) {
	for _, d := range r.readers {
		if len(d.pending) > 0 && arrived.Start.IsBefore(d.pending[0].Start) && r.node.now-d.progressTime >= RetryInterval && !d.canTakeRecord() {
			d.progressTime = r.node.now
			d.owner.handleProgress()
		}
	}
}

// handleProgress restarts the timeouts of this node, and once per RetryInterval those of its neighbors.
func (u *upstream) handleProgress() {
	r := u.replica
	if r.node.now-r.arrivalTime < RetryInterval {
		return
	}
	r.arrivalTime = r.node.now
	u.sendRequest(nil)
	for _, d := range r.readers {
		d.progressTime = r.node.now
		d.owner.handleProgress()
	}
}

func (u *upstream) handleUnavailable(message Unavailable) {
	r := u.replica
	u.requested.Remove(message.Ranges...)
	if u == r.upstream {
		r.dropRanges(message)
		r.track.requestReview()
		if r.offer != nil {
			r.offer.lacked.Remove(message.Ranges...)
		}
	}
}

// handleReset passes the error to the readers. With mayRetry a relay first retries, because the cause may be one full relay.
func (u *upstream) handleReset(code uint64, mayRetry bool) {
	r, isCurrent := u.replica, u == u.replica.upstream
	if u.removeSubscription(); !isCurrent {
		return
	}
	if r.resetCount++; r.node.isRelay() && mayRetry && r.resetCount <= int(SettleTimeout/RetryInterval) {
		r.upstream, r.previous, r.retryTime = r.previous, nil, r.node.now+RetryInterval
		r.track.requestReview()
		return
	}
	for r.offer = nil; len(r.readers) > 0; {
		r.readers[len(r.readers)-1].owner.handleReset(code)
	}
}
