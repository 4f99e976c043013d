package lite

import (
	"errors"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// FIN, a reset and the end of a broadcast can each overtake groups, and each other. Plain moq-lite-04 does not
// say which groups exist, so only a pause, during which the remote side has answered, shows that none is in flight.

// maxEndDuration limits that wait. Viewers give up a second later.
const maxEndDuration = media.SettleTimeout - media.RetryInterval

// endingState describes the wait for that pause.
type endingState struct {
	startTime timing.Time // 0 before the first sign of an end.
	// idleTime is the start of the latest probe that found the remote side idle.
	idleTime, probeTime       timing.Time
	isProbing                 bool
	isCheckingRoute, hasRoute bool
	wasUnannounced            bool
	// hasResetGroup is set if a group without a header was reset at about startTime. It may have been one of this track.
	hasResetGroup bool
}

// hasPublisherLeft takes any end of a broadcast at a client's foreign relay for a departure, since that relay states none.
func (f *feed) hasPublisherLeft() bool {
	return f.state == StateLeft || f.session.config.Remote == RemoteRelay && !f.session.hasReported && !f.isLive()
}

// reviewPlainEnd applies to a plain subscription, and to a refused one of any dialect.
func (f *feed) reviewPlainEnd() {
	u, e, hasLeft := f.active, &f.ending, f.hasPublisherLeft()
	if f.session.config.Remote == RemoteRelay { // moq-relay can continue a subscription with the next publication.
		u.isSuperseded = u.isSuperseded || f.state == StateReplaced || e.wasUnannounced && f.isLive()
		e.wasUnannounced = !f.isLive()
	}
	if u.err == nil && !hasLeft && !u.isSuperseded {
		e.startTime, e.hasResetGroup = 0, false
		return
	}
	if e.startTime == 0 {
		e.startTime = f.getTime()
	}
	// moq-relay resets the unacknowledged groups of a publisher that leaves, and QUIC then retransmits none of their bytes.
	if resetTime := f.session.headerResetTime; resetTime > u.requestTime && (resetTime-e.startTime).Abs() < pauseDuration {
		e.hasResetGroup = true
	}
	isRefused := !u.isActive || u.groupCount == 0 && u.hasFailed()
	switch {
	case u.isSuperseded && u.isActive, isRefused && hasLeft:
		f.finishPlainLog(false)
	case isRefused && !f.mayPrecedeDeparture(u.err):
		f.handlePlainReset()
	case !f.awaitPause():
	case hasLeft || u.hasFIN():
		f.finishPlainLog(e.idleTime < max(f.log.dataTime, e.startTime) && f.getTime()-e.startTime >= maxEndDuration)
	case f.isLive() && f.awaitRoute():
		f.handlePlainReset()
	}
}

// awaitRoute reports whether an external relay has a route. Without one, its publisher may have left, which shows only when the lease expires.
func (f *feed) awaitRoute() bool {
	if u, e := f.active, &f.ending; !e.isCheckingRoute && !e.hasRoute {
		e.isCheckingRoute = true
		u.guard.CheckRoute(func(hasRoute bool) {
			if e.isCheckingRoute, e.hasRoute = false, hasRoute; !hasRoute {
				u.err = errNoRoute
			}
		})
	}
	return f.ending.hasRoute
}

// mayPrecedeDeparture reports whether the remote side also refuses a broadcast with err that it has just ended.
func (f *feed) mayPrecedeDeparture(err error) bool {
	remote := f.session.config.Remote
	return remote != RemotePeer && isUnspecificReset(err) || remote == RemoteExternal && getResetCode(err) == transport.CodeNotFound
}

// awaitPause reports whether the wait for further groups is over.
func (f *feed) awaitPause() bool {
	if f.hasWholeTrack() {
		return true
	}
	u, e, now := f.active, &f.ending, f.getTime()
	lastTime, duration := max(f.log.dataTime, e.startTime), pauseDuration
	hasGap := len(f.findGaps(media.Position{Group: u.endSequence})) > 0
	switch {
	case len(u.readers) > 0 && u.hasFIN() && f.isLive(): // Another implementation may never end its last group.
		duration = maxLatency
	case hasGap && u.gapMark.time != 0, u.lacksLastGroup():
		duration = gapTimeout
	}
	switch {
	case u.hasFailed() && !f.isFromPublisher(): // A relay has discarded what it had not sent.
		e.idleTime, duration = now, pauseDuration
	case f.isFromPublisher() && f.session.backlogTime+pauseDuration > now: // The last groups can wait behind those of any track.
		e.idleTime = 0
	}
	if now-lastTime >= duration && e.idleTime >= lastTime || now-lastTime >= maxEndDuration {
		return true
	}
	// What a publisher writes after the end of its broadcast is not part of that.
	hasBacklog := hasGap || slices.ContainsFunc(u.readers, func(r *groupReader) bool { return r.next.Group+1 < u.endSequence })
	if u.err == nil && (e.idleTime >= e.startTime+gapTimeout && !hasBacklog || now-e.startTime >= maxEndDuration) {
		return true
	}
	if !e.isProbing && e.idleTime < lastTime && (e.probeTime == 0 || now-e.probeTime >= reviewInterval) {
		f.probeSource()
	}
	return false
}

// hasOutstandingGroup reports whether a group has not ended, or is absent from a consecutive series. The end of the session discards its frames.
func (f *feed) hasOutstandingGroup() bool {
	u := f.active
	return len(u.readers) > 0 || slices.ContainsFunc(f.findGaps(media.Position{Group: u.endSequence}), func(gap media.Range) bool {
		hasBegun := u.sequences.Overlaps(gap) // Its stream has failed with the session.
		return hasBegun || gap.Start.Group > u.firstSequence && !f.log.hasUnusedNumbers
	})
}

// probeSource does not count the answers while a publisher is within a frame of any track: they pass the groups that wait behind that.
func (f *feed) probeSource() {
	u, e, s := f.active, &f.ending, f.session
	isWithinFrame := func() bool { return u.hasPartialFrame() || f.isFromPublisher() && s.partialFrameCount > 0 }
	wasWithinFrame := isWithinFrame()
	e.isProbing, e.probeTime = true, f.getTime()
	s.host.ProbeSource(f.track.Broadcast, func(isIdle bool) {
		if f.active != u {
			return
		}
		if e.isProbing = false; isIdle && !wasWithinFrame && !isWithinFrame() {
			e.idleTime = e.probeTime
		}
		f.handleTimer()
	})
}

// finishPlainLog follows FIN or the departure of the publisher.
func (f *feed) finishPlainLog(isTailUnknown bool) {
	u, reason, code := f.active, media.EndLeft, transport.CodeCancelled
	if u.hasFIN() {
		reason = media.EndCompleted
	} else if f.session.config.Remote == RemoteRelay && f.state != StateLeft {
		code = transport.CodeNoRoute
	}
	// A group that was discarded without its header can have been a later one of this track.
	discardTime := f.session.headerFailureTime
	mayLackLastGroup := !f.isFromPublisher() && discardTime > u.requestTime && u.newestGroupTime < discardTime+gapTimeout ||
		f.session.mayBeForeignRelay() && f.ending.hasResetGroup
	switch {
	case u.isActive || f.log.isEmpty() && f.log.info.IsUnverified:
		f.endLog(reason, code, isTailUnknown || mayLackLastGroup || u.lacksLastGroup())
	case f.log.info.ID == 0 && (f.session.config.Remote != RemotePeer || f.getTime()-f.startTime >= timing.Retention):
		f.refuseQueries(media.Refusal{IsAbsent: true})
		f.closeFeed()
	case f.session.config.Remote == RemotePeer || f.session.config.Remote == RemoteRelay:
		f.retrySubscription() // That relay may yet learn of the end, or find a route to the origin.
	default:
		f.abandonLog()
	}
}

// handlePlainReset follows a reset that no departure of the publisher explains.
func (f *feed) handlePlainReset() {
	u, code := f.active, getResetCode(f.active.err)
	hasDelivered := u.isActive && u.groupCount > 0
	isResuming := u.options.StartGroup > 0 && f.getTime()-max(f.startTime, f.log.dataTime) < timing.Lease
	mayBeTransient := isUnspecificReset(u.err) && f.session.mayBeForeignRelay() || isLimit(code) && f.session.config.Remote == RemotePeer
	switch {
	case errors.Is(u.err, errStreamLimit) && f.getTime()-f.startTime < streamCreditTimeout:
		f.retrySubscription()
	case errors.Is(u.err, errStreamLimit):
		notifyTrack(f.session.config.OnStreamLimit, f.track)
		f.failLog(code)
	case f.publication == media.AnyPublication, !isRouteFailure(code) && (!mayBeTransient || !hasDelivered && !isResuming):
		f.failLog(code)
	case hasDelivered || f.isFromPublisher() && u.options.StartGroup > 0:
		f.abandonLog()
	default:
		f.retrySubscription()
	}
}

func isLimit(code transport.ErrorCode) bool {
	return code == transport.CodeOverloaded || code == transport.CodeLimitExceeded
}
