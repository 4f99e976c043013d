package lite

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// This file reads the delivery reports of relays and publishers of the release 7e914c8. A production is a log.

// minNamedPublicationID is the lowest maximum latency that a peer's SUBSCRIBE uses as a publication ID.
const minNamedPublicationID = 1 << 52

// receivedReport is what the remote side has stated about a subscription.
type receivedReport struct {
	startGroup uint64           // That of SUBSCRIBE_OK.
	production v1.SubscribeDrop // The zero value if the publisher states none.
	sent, lost media.RangeSet
	// end is the latest message that has stated where the track ends. hasNotice is set from the first one on.
	end                                     v1.SubscribeDrop
	hasNotice, isUnconfirmed, isInterrupted bool
	// withheld is the rest of the newest group after its FIN. A relay also sends FIN on a group that its publisher has
	// left open, and may continue elsewhere. Only a later group or the completion of the track shows the difference.
	withheld media.Range
	// newestGroupBytes is the size of the FRAMEs of the newest group.
	newestGroupBytes uint64
}

// requestReport adds the request for a report to the options of a SUBSCRIBE. Other implementations ignore it.
func (f *feed) requestReport(options *v1.Options) {
	switch config := &f.session.config; {
	case f.session.isForeignRelay():
	case config.Remote == RemotePeer:
		if options.Ordered = true; f.publication.ID >= minNamedPublicationID {
			options.MaxLatencyMilliseconds = f.publication.ID
		}
	case config.Remote == RemoteClient && config.CountActives != nil:
		// That publisher limits the size of its groups only after this marker, and any viewer can be behind an external relay.
		options.MaxLatencyMilliseconds = v1.EncodeMarker(v1.MarkerExternalRequest, config.CountActives())
	case config.Remote == RemoteRelay && !f.isLive():
		options.MaxLatencyMilliseconds, options.EndGroup = v1.EncodeMarker(v1.MarkerResumeRequest, 0), f.publication.ID
	case config.Remote == RemoteRelay && f.session.hasReported && options.StartGroup == 0 && f.publication != media.AnyPublication:
		options.MaxLatencyMilliseconds = v1.EncodeMarker(v1.MarkerReportRequest, v1.HashPublicationID(f.publication.ID))
	default:
		options.MaxLatencyMilliseconds = v1.EncodeMarker(v1.MarkerReportRequest, 0)
	}
}

// takeSubscribeID returns odd IDs for a peer, which stand for v1.MarkerExternalRequest.
func (s *Session) takeSubscribeID() uint64 {
	if s.config.Remote == RemotePeer {
		s.nextSubscribeID |= 1
	}
	s.nextSubscribeID++
	return s.nextSubscribeID - 1
}

// applyOK returns an error if SUBSCRIBE has raced with a change of the publication.
func (u *upstream) applyOK(options v1.Options) error {
	f := u.feed
	activeNumber, isReported := options.DecodeMarker(v1.MarkerReportConfirmation)
	activeCount, _ := u.options.DecodeMarker(v1.MarkerExternalRequest)
	var isOtherPublication bool
	switch {
	case !f.isFromPublisher():
		isOtherPublication = isReported && f.publication != media.AnyPublication && options.EndGroup != f.publication.ID&v1.MaxPortableID
	case activeNumber > 0 && activeCount > 0:
		isOtherPublication = activeNumber > activeCount || u.isAfterEnd && f.hasPublishedAgain()
	default:
		isOtherPublication = f.hasPublishedAgain()
	}
	if isOtherPublication {
		return errNoRoute
	}
	if isReported {
		u.report, f.session.hasReported = &receivedReport{startGroup: options.StartGroup}, true
	}
	u.hasOK = !isReported || !options.Ordered // That flag says that a production follows.
	return nil
}

// hasPublishedAgain reports whether the name has a later publication of the same session.
func (f *feed) hasPublishedAgain() bool {
	directory := f.session.config.Directory
	latest := directory.FindServed(f.track.Broadcast).Publication
	return latest.ID > f.publication.ID && directory.FindNextHop(f.track.Broadcast, latest).Session == f.session.neighbor
}

func (u *upstream) applyReport(message v1.SubscribeDrop) error {
	r, groups := u.report, makeGroupRange(message.FirstGroup, message.LastGroup)
	if !u.hasOK {
		r.production, u.hasOK = message, true
		return nil
	}
	switch message.ErrorCode {
	case v1.ReportSent:
		r.sent.Add(groups)
	case v1.ReportLost:
		r.lost.Add(groups)
	case v1.ReportInterrupted:
		r.isInterrupted = true
	case v1.ReportUnconfirmed:
		r.isUnconfirmed = true
	case v1.ReportCompleting, v1.ReportLeaving, v1.ReportCompleted, v1.ReportPublisherLeft:
		r.end, r.hasNotice = message, true
	}
	if max(len(r.sent), len(r.lost)) > media.MaxRanges {
		return &transport.Error{Code: transport.CodeProtocolViolation}
	}
	return nil
}

func (r *receivedReport) getLogID() media.LogID {
	return media.LogID(r.production.LastGroup & v1.MaxPortableID)
}

// continuesReportedLog accepts a track without a production as the rest of an unverified log.
// Its origin keeps the subscription to the publisher for Retention after a route has failed.
func (u *upstream) continuesReportedLog() bool {
	id, r := u.feed.log.info.ID, u.report
	return r.getLogID() == id || r.getLogID() == 0 && id >= minUnverifiedLogID && r.startGroup+1 >= u.options.StartGroup
}

// describeReportedLog completes info. Only a publisher states the first group, and nobody the age.
func (u *upstream) describeReportedLog(info *media.LogInfo) {
	r := u.report
	if id := r.getLogID(); id != 0 {
		info.ID, info.HasConsecutiveGroups = id, id < minUnverifiedLogID
	}
	statedGroup := max(r.startGroup, 1) - 1
	if u.options.StartGroup == 0 || statedGroup < info.FirstGroup {
		info.FirstGroup = statedGroup
	}
	u.served, info.IsPartial = makeOpenRange(info.FirstGroup), true
	if u.feed.isFromPublisher() && r.production.ErrorCode == v1.ReportProduction && r.production.FirstGroup == info.FirstGroup {
		info.IsPartial = false
	}
	if info.HasConsecutiveGroups && (u.feed.log.info.ID == 0 || info.FirstGroup == 0) {
		info.FirstGroup = statedGroup // The requested start may precede the log.
	}
	if statedGroup > info.FirstGroup {
		info.Head = media.Position{Group: statedGroup, Index: 1}
	}
}

func (r *receivedReport) recordFrame(f *feed, position media.Position, byteCount int) {
	if !r.withheld.IsEmpty() && position.Group > r.withheld.Start.Group {
		r.releaseWithheld(f)
	}
	if position.Group == f.log.info.Head.Group {
		if position.Index == 0 {
			r.newestGroupBytes = 0
		}
		r.newestGroupBytes += uint64(byteCount)
	}
}

func (r *receivedReport) releaseWithheld(f *feed) {
	f.emitEmpty(r.withheld, 0, false)
	r.withheld = media.Range{}
}

func (u *upstream) finishReportedGroup(rest media.Range) {
	f := u.feed
	if f.isFromPublisher() || f.log.info.HasEnded || rest.Start.Group+1 < u.endSequence {
		f.emitEmpty(rest, 0, false)
		return
	}
	u.report.releaseWithheld(f)
	u.report.withheld = rest
}

// needsReportedHead reports whether a query for the head needs a new subscription, which shows whether a replaced publisher has left.
func (f *feed) needsReportedHead() bool {
	return f.state == StateReplaced && !f.active.report.hasNotice && slices.ContainsFunc(f.queries, func(q pendingQuery) bool {
		return q.Kind == media.QueryHead && q.startTime > max(f.active.requestTime, f.retry.refusalTime)
	})
}

func (f *feed) reviewReportedEnd() {
	u, r := f.active, f.active.report
	f.applyReportedLoss(media.Position{Group: max(r.end.LastGroup, u.endSequence)})
	end, reason := media.Position{Group: max(r.end.LastGroup, f.log.info.FirstGroup)}, media.EndLeft
	if r.end.ErrorCode == v1.ReportCompleting || r.end.ErrorCode == v1.ReportCompleted {
		reason = media.EndCompleted
	}
	if r.hasNotice && !r.isUnconfirmed && (reason == media.EndCompleted || f.isFromPublisher()) {
		r.releaseWithheld(f)
		f.emitEnd(end, reason, 0, false)
	}
	if (r.hasNotice || u.err != nil) && f.ending.startTime == 0 {
		f.ending.startTime = f.getTime()
	}
	hasStalled := f.ending.startTime != 0 && f.getTime()-max(f.ending.startTime, f.log.dataTime) >= media.SettleTimeout
	switch code := getResetCode(u.err); {
	case hasStalled:
		f.log.info.HasEnded = false // FIN would acknowledge the report.
		f.abandonLog()
	case u.err == nil:
	case !u.hasFIN() && !isRouteFailure(code) && (!isLimit(code) || f.session.config.Remote != RemotePeer):
		mayOvertakeGroups := f.session.config.Remote == RemotePeer && code != transport.CodeNotFound
		if !mayOvertakeGroups || f.getTime()-max(f.ending.startTime, f.log.dataTime) >= 2*pauseDuration {
			f.failLog(code)
		}
	case !u.hasFIN() || !r.hasNotice:
		f.retrySubscription()
	case u.groupCount < r.end.FirstGroup || !f.hasReportedGroups() || !u.servesRanges(f.request.pending):
	case f.log.info.HasEnded || r.isUnconfirmed:
		f.endLog(reason, 0, r.isUnconfirmed)
	default:
		f.finishDeparture(end)
	}
}

// applyReportedLoss gives up the lost groups before end. A relay reports all groups as lost if it does not know which are.
func (f *feed) applyReportedLoss(end media.Position) {
	r := f.active.report
	for _, lost := range r.lost.Intersect(f.findGaps(end)) {
		f.reportUnavailable(lost, media.Unavailable{})
	}
	if r.lost.Remove(f.log.covered...); r.hasNotice && r.lost.Contains(end) && end.Group < media.MaxNumber {
		r.lost.Remove(media.Range{Start: end, End: media.Infinity})
		r.isUnconfirmed = true
	}
}

func (f *feed) hasReportedGroups() bool {
	missing := f.active.report.sent.Subtract(f.log.covered)
	missing.Remove(f.active.report.withheld)
	return len(missing) == 0
}

// finishDeparture follows a relay's report that the publisher has left, which it also sends if that has only moved.
// The end is therefore assumed, and it is not passed on once the node has turned to another route.
func (f *feed) finishDeparture(end media.Position) {
	if f.request.lastCancel != nil {
		f.closeFeed()
		return
	}
	r := f.active.report
	if f.log.info.IsUnverified && !r.isInterrupted {
		r.releaseWithheld(f)
	}
	f.endLog(media.EndLeft, 0, r.withheld.End != end && f.getEndPosition().IsBefore(end))
}

// sendTakeoverNotice tells a replaced publisher how much of its track the viewers have had.
func (u *upstream) sendTakeoverNotice() {
	f, cancel := u.feed, u.feed.request.lastCancel
	if u.report == nil || !f.isFromPublisher() || cancel == nil || !cancel.IsDisplaced {
		return
	}
	notice := v1.Options{MaxLatencyMilliseconds: v1.EncodeMarker(v1.MarkerTakeoverNotice, 0)}
	if head := f.log.info.Head; !cancel.Head.IsBefore(head) && head.Index > 0 {
		notice.MaxLatencyMilliseconds = v1.EncodeMarker(v1.MarkerTakeoverNotice, u.report.newestGroupBytes)
		notice.StartGroup = min(head.Group+1, v1.MaxPortableID)
	}
	u.stream.Write(v1.AppendSubscribeUpdate(nil, notice))
}
