package lite

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// stallTimeout is how long a query for the head waits for an overdue frame. The answer must precede the timeout of the viewer.
const stallTimeout = media.SettleTimeout - 2*media.RetryInterval

type pendingQuery struct {
	media.Query
	startTime, repeatTime timing.Time
	// tunnel carries this query alone. It may be nil.
	tunnel *upstream
}

func (f *feed) addQuery(query media.Query) {
	now := f.getTime()
	if index := slices.IndexFunc(f.queries, func(q pendingQuery) bool { return q.ID == query.ID }); index >= 0 {
		f.queries[index].repeatTime = now
		return
	}
	f.queries = append(f.queries, pendingQuery{Query: query, startTime: now, repeatTime: now})
	if query.ResumeDigest != 0 && f.isFromPublisher() {
		f.moveQuery = new(query)
	}
	if query.Kind == media.QueryCurrent && f.log.info.ID == 0 && f.retry.attemptCount == 0 {
		f.request.priority = query.Priority
		if !f.isFromPublisher() || FollowsMove(query) { // A publisher might wait for a group that it has not reached.
			f.retry.startGroup = min(query.ResumeGroup, v1.MaxVarint)
		}
	}
	f.reviewFeed()
}

func (f *feed) removeQueries(isRemoved func(*pendingQuery) bool) {
	kept := f.queries[:0]
	for index := range f.queries {
		if q := &f.queries[index]; isRemoved(q) {
			q.tunnel.closeUpstream(false)
		} else {
			kept = append(kept, *q)
		}
	}
	if f.queries = kept; len(kept) == 0 {
		f.queries = nil
	}
}

func (f *feed) expireQueries() {
	f.removeQueries(func(q *pendingQuery) bool { return f.getTime()-q.repeatTime >= queryTimeout })
}

// findOpeningQuery returns a query for which the feed must subscribe, or nil. A subscription to a live publication starts a log.
func (f *feed) findOpeningQuery() *pendingQuery {
	for index, q := range f.queries {
		if q.Kind == media.QueryCurrent || q.Kind == media.QueryLocate && f.state == StateLeft && f.session.config.Remote == RemotePeer {
			return &f.queries[index]
		}
	}
	return nil
}

func (f *feed) reviewQueries() {
	f.removeQueries(func(q *pendingQuery) (isAnswered bool) {
		switch {
		case f.active != nil && f.active.tunnel != nil:
			return f.reviewTunnelQuery(q)
		case q.Kind == media.QueryCurrent && f.isRefusedSince(q.startTime):
			f.session.sendToNode(media.Refusal{Query: q.ID, IsAbsent: true, IsAssumed: true, Code: uint64(transport.CodeNoRoute)})
			return true
		case !f.log.isDescribed || q.Kind == media.QueryHead && !f.isHeadKnownSince(q.startTime):
			return false
		case f.isFromPublisher() && FollowsMove(q.Query) && f.active != nil && f.active.endSequence < q.ResumeGroup:
			return f.reviewRestart(q)
		}
		f.answerQuery(q.Query)
		return true
	})
}

// FollowsMove reports whether query states a group that a plain publisher has sent to its previous origin.
func FollowsMove(query media.Query) bool {
	return query.Kind == media.QueryCurrent && query.Log >= minUnverifiedLogID && query.ResumeGroup > 0
}

// reviewRestart takes a publisher whose groups stay below those before its move for a new run. Otherwise its previous path was only faster.
func (f *feed) reviewRestart(q *pendingQuery) (isAnswered bool) {
	if f.log.info.Head.Index == 0 || f.getTime()-q.startTime < gapTimeout && !f.log.info.HasEnded {
		return false
	}
	if restart := f.session.config.RestartRun; restart != nil && restart(f.track.Broadcast, f.publication.ID) {
		f.session.sendToNode(media.Refusal{Query: q.ID, IsAbsent: true})
	} else {
		f.answerQuery(q.Query)
	}
	return true
}

// isRefusedSince reports whether the remote side keeps refusing an ended publication, as it does if that has had no log.
func (f *feed) isRefusedSince(queryTime timing.Time) bool {
	hasEnded := f.state == StateLeft || f.state == StateReplaced
	return hasEnded && f.log.info.ID == 0 && f.retry.refusalTime-queryTime >= media.RetryInterval
}

// isHeadKnownSince reports whether the log's head can stand for one that its writer has had since queryTime.
// After the end of the publication it cannot, because the last frames may be in flight.
func (f *feed) isHeadKnownSince(queryTime timing.Time) bool {
	switch u := f.active; {
	case f.log.info.HasEnded:
		return true
	case u == nil || u.err != nil || u.report != nil && u.report.hasNotice:
		return false
	case f.isFromPublisher():
		return f.isLive()
	case f.state == StateReplaced: // A relay refuses a client a replaced publication unless its publisher has left.
		return u.report != nil && f.retry.refusalTime >= queryTime && f.getTime()-queryTime >= pauseDuration
	}
	return f.isLive() && f.getTime()-max(queryTime, f.active.activationTime) >= f.getHeadDelay(queryTime) && !f.mayBeStalled(queryTime)
}

// mayBeStalled reports whether objects from before queryTime may still wait at a relay that cannot ask for the head. A stalled
// route looks like an idle track, so only later data shows that it works, once the backlog has had the time to follow.
func (f *feed) mayBeStalled(queryTime timing.Time) bool {
	l, now, timeout := &f.log, f.getTime(), timing.Lease
	if f.active.report == nil || l.info.IsUnverified {
		return false
	}
	if l.dataTime >= queryTime+reviewInterval {
		return now < l.backlogEnd && now-queryTime < stallTimeout
	}
	if l.maxHeadInterval > 0 && f.isFrameOverdue() {
		timeout = stallTimeout
	}
	return now-queryTime < timeout
}

func (f *feed) isFrameOverdue() bool {
	return f.getTime()-f.log.headTime > 2*f.log.maxHeadInterval+pauseDuration
}

func (f *feed) getHeadDelay(queryTime timing.Time) time.Duration {
	switch {
	case f.isFrameOverdue():
		return timing.Lease // A relay keeps a subscription whose route has failed for this long.
	case f.state == StateAnnounced:
		return gapTimeout // The lease of a publisher that has left can expire at the viewer's relay first.
	case f.active.activationTime > queryTime:
		return gapTimeout // The relays upstream are resuming the log too.
	}
	return pauseDuration
}

func (f *feed) answerQuery(query media.Query) {
	info := f.log.info
	info.Age = f.getTime() - f.log.describeTime
	info.IsHeadAssumed = true
	if u := f.active; FollowsMove(query) && u != nil && !info.Head.HasReachedGroup(u.endSequence) {
		info.Head = media.Position{Group: u.endSequence - 1, Index: 1} // The answer precedes the frames of that group.
	}
	isLocated := query.Log == info.ID || query.Log == 0 && query.Publication.ID == f.publication.ID
	if query.Kind == media.QueryLocate && !isLocated {
		f.session.sendToNode(media.Refusal{Query: query.ID, IsAbsent: true})
	} else {
		f.sendAnswer(query, media.Answer{Log: info})
	}
}

// sendAnswer keeps the feed until the viewer's Request can have arrived. At the origin that includes an outage of its route.
func (f *feed) sendAnswer(query media.Query, answer media.Answer) {
	f.session.sendToNode(media.Answer{Query: query.ID, Log: answer.Log, StartGroup: answer.StartGroup})
	if query.Kind != media.QueryCurrent {
		return
	}
	if f.idleDeadline = f.getTime() + queryTimeout; f.isFromPublisher() {
		f.idleDeadline = f.getTime() + media.Retention
	}
}

// refuseQueries answers each query with a copy of refusal.
func (f *feed) refuseQueries(refusal media.Refusal) {
	refusal.IsAssumed = refusal.IsAbsent && !f.isFromPublisher() // A relay refuses an ended name whether or not it had a log.
	f.removeQueries(func(q *pendingQuery) bool {
		if refusal.Query = q.ID; q.Kind != media.QueryHead {
			f.session.sendToNode(refusal)
		}
		return true
	})
}
