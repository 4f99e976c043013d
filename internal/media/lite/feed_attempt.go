package lite

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	firstRetryDelay = 25 * time.Millisecond
	// streamCreditTimeout is how long a subscription waits for the remote side to allow another stream.
	streamCreditTimeout = time.Second
	// minUnverifiedLogID is the lowest ID of the logs that adapters write. A delivery report passes on nothing of a log but its ID.
	minUnverifiedLogID = 1 << 52
)

// retryState describes the attempts since the feed last had a working subscription.
type retryState struct {
	attemptCount int
	dueTime      timing.Time
	// hasForeignRefusal is set if the last tunnel was refused as a foreign publisher does, and not for lack of a route.
	hasForeignRefusal bool
	hasReferralFailed bool
	// refusalTime is when an attempt was last refused.
	refusalTime timing.Time
	// startGroup is the start group option for a log that is not known yet.
	startGroup uint64
	// staleGroup, if not 0, is the start group option of a group that was discarded because of VerdictStaleGroup.
	staleGroup uint64
}

func (f *feed) hasAttempt() bool { return f.attempt != nil || f.tunnelAttempt != nil }

func (f *feed) closeAttempts() {
	f.attempt.closeUpstream(false)
	f.tunnelAttempt.closeUpstream(false)
	f.attempt, f.tunnelAttempt = nil, nil
}

// needsAttempt reports whether the node waits for something that the active subscription does not deliver.
func (f *feed) needsAttempt() bool {
	switch u := f.active; {
	case u == nil:
		return len(f.request.pending) > 0 && !f.needsOnlyFetches() || f.findOpeningQuery() != nil
	case u.isPlain():
		return false
	default:
		return !u.servesRanges(f.request.pending) || u.report != nil && f.needsReportedHead()
	}
}

// reviewRetry subscribes if necessary. Behind an external relay, the first attempt is only a tunnel, so that
// a plain subscription starts nothing at one of our own endpoints. After a route failure it sends both, which then find the same route.
func (f *feed) reviewRetry() {
	r, now := &f.retry, f.getTime()
	if tunnel := f.tunnelAttempt; tunnel != nil && f.attempt == nil && f.active == nil && now-tunnel.requestTime >= gapTimeout {
		f.attempt = f.openUpstream() // A foreign publisher need not refuse the tunnel.
	}
	if f.hasAttempt() || now < r.dueTime || !f.needsAttempt() {
		return
	}
	if (f.isFromPublisher() || r.hasForeignRefusal) && f.log.info.ID >= minUnverifiedLogID && !f.log.isEmpty() && f.active == nil {
		f.abandonLog() // No plain subscription continues a log.
		return
	}
	if !r.hasForeignRefusal || r.attemptCount > 1 || f.log.info.ID != 0 {
		f.tunnelAttempt = f.openTunnel()
	}
	if f.tunnelAttempt == nil || r.attemptCount > 0 && f.active == nil {
		f.attempt = f.openUpstream()
	}
	if r.attemptCount > 0 {
		r.dueTime = now + min(firstRetryDelay<<min(r.attemptCount, 8), media.RetryInterval)
	}
	r.attemptCount++
}

// getStartGroup returns the start group option of the next subscription.
func (f *feed) getStartGroup() uint64 {
	if len(f.request.pending) == 0 || f.log.info.IsUnverified && f.log.isEmpty() && f.active == nil {
		return f.retry.startGroup
	}
	return min(f.request.pending[0].Start.Group, v1.MaxVarint-1) + 1
}

// reviewAttempts accepts or discards the attempts that have a result. A tunnel takes precedence.
func (f *feed) reviewAttempts() {
	now, tunnel, u := f.getTime(), f.tunnelAttempt, f.attempt
	tunnel.checkStreamCredit()
	u.checkStreamCredit()
	u.acceptIdleTrack()
	switch {
	case tunnel == nil:
	case tunnel.tunnel.isAnswered():
		f.tunnelAttempt = nil
		f.acceptTunnel(tunnel)
		return
	case tunnel.err == nil && (u == nil || u.groupCount == 0 && u.err == nil || now-tunnel.requestTime < gapTimeout):
		return
	default:
		tunnel.closeUpstream(false)
		f.tunnelAttempt, f.retry.hasForeignRefusal = nil, !isRouteFailure(getResetCode(tunnel.err))
		if u != nil && u.stream == nil && tunnel.stream != nil { // The tunnel had the session's last stream.
			f.attempt = f.openUpstream()
			u = f.attempt
		}
	}
	switch {
	case u == nil:
	case u.isAccepted() && (u.report != nil || u.groupCount > 0 || u.options.StartGroup == 0):
		f.attempt = nil
		f.acceptUpstream(u)
	case u.hasFailed():
		f.attempt = nil
		f.handleRefusal(u)
	case u.isAccepted() && now-u.requestTime >= gapTimeout: // A plain source waits for a start group that lies ahead.
		if f.closeAttempts(); f.log.info.ID != 0 {
			f.abandonLog()
		}
		f.retry.startGroup = 0
	}
}

func (f *feed) handleRefusal(u *upstream) {
	if f.retry.refusalTime = f.getTime(); f.active == nil && (!u.isSuperseded || !f.isLive()) {
		u.report, f.active, f.ending = nil, u, endingState{}
		return
	}
	u.closeUpstream(false)
	if f.isFromPublisher() || f.active != nil && f.active.hasFIN() && f.getTime()-f.ending.startTime >= gapTimeout {
		f.reportUnserved()
	}
}

// reportUnserved gives up the requested ranges that the active subscription does not deliver.
func (f *feed) reportUnserved() {
	for _, lost := range f.request.pending.Subtract(f.active.served) {
		f.reportUnavailable(lost, media.Unavailable{})
	}
}

// acceptUpstream makes u the active subscription if it delivers the feed's log, or starts it.
func (f *feed) acceptUpstream(u *upstream) {
	id := f.log.info.ID
	if id != 0 && !u.continuesLog() {
		u.closeUpstream(false)
		if f.active == nil {
			f.abandonLog()
		} else {
			f.reportUnserved()
		}
		return
	}
	info := media.LogInfo{Publications: []media.Publication{f.publication}}
	if info.ID, info.FirstGroup = id, max(u.options.StartGroup, 1)-1; id == 0 {
		info.ID = MakeUnverifiedLogID(f.session.host.GetRandomNumber())
	}
	if u.track != nil {
		u.describeTrack(&info)
	}
	u.served = makeOpenRange(info.FirstGroup)
	if u.report != nil {
		u.describeReportedLog(&info)
	} else if f.retry.staleGroup != 0 {
		info.FirstGroup = f.retry.staleGroup - 1 // It may have been this publication's, so its viewers are told of a loss.
	}
	if info.IsUnverified = info.ID >= minUnverifiedLogID; !f.log.isDescribed {
		f.log.info, f.log.isDescribed, f.log.describeTime = info, true, f.getTime()
	}
	f.setActive(u)
	f.reviewQueries() // The description of a log precedes its records.
}

func (f *feed) setActive(u *upstream) {
	f.closeAttempts()
	f.active.closeUpstream(false)
	f.active, f.ending, u.isActive, u.activationTime = u, endingState{}, true, f.getTime()
	for _, reader := range u.readers {
		reader.confirmGroup()
	}
}

// retrySubscription discards the active subscription, which has failed.
func (f *feed) retrySubscription() {
	u := f.active
	if f.publication == media.AnyPublication { // No announcement would end the retries.
		f.failLog(getResetCode(u.err))
		return
	}
	if u.isActive && f.getTime()-u.requestTime > media.RetryInterval {
		f.retry.attemptCount = 1
	}
	u.closeUpstream(false)
	f.active = nil
}
