package lite

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// externalLinger is how long moq-relay has to forward the last frames. It discards them when its subscription is reset.
	externalLinger = 10 * time.Second
	// failureRetention is how long moq-relay is refused a track that has failed. It answers the reset of a track that
	// has delivered groups with a new subscription, which would produce the track again, and passes on only a refusal.
	failureRetention = 2500 * time.Millisecond
)

type confirmationState uint8

const (
	confirmationNone confirmationState = iota
	confirmationPending
	confirmationDone
)

// downstreamEnd describes how a downstream ends.
type downstreamEnd struct {
	// resetDeadline is when the subscription is reset because its publication is no longer announced, or timing.Infinity.
	resetDeadline timing.Time
	isUnannounced bool
	// mayResubscribe is set if an external relay has cancelled a live track.
	mayResubscribe bool
	// departure is the result of a log that has ended with its session, while the publisher may have moved. It is nil otherwise.
	departure *media.Event
	// deferredResult is the latest result of a log after which the subscription has continued, or nil. See handleIdle.
	deferredResult *media.Event
	// reason and code are those of the viewer's result, if hasResult is set.
	reason            media.EndReason
	code              transport.ErrorCode
	hasResult, hasFIN bool
	confirmation      confirmationState
	confirmationTime  timing.Time // When confirmWrites succeeded.
}

func (d *downstream) findState() State {
	return d.session.findServedState(d.track.Broadcast, d.publication)
}

// findServedState returns the state of a publication that this side serves.
func (s *Session) findServedState(broadcast string, publication media.Publication) State {
	directory := s.config.Directory
	if s.config.Remote != RemoteRelay {
		_, state := directory.FindPublication(broadcast, publication.ID)
		return state
	}
	if directory.FindServed(broadcast).Publication == publication {
		return StateAnnounced
	}
	return StateLeft
}

// handleRouteChange keeps the frames of two publications apart. A subscriber with a report orders them itself, and a peer names the one it needs.
func (d *downstream) handleRouteChange() {
	d.followMove()
	s, e, state := d.session, &d.end, d.findState()
	isPeer := s.config.Remote == RemotePeer
	if state == StateAnnounced || state == StateHidden && isPeer {
		// When a link reverses its direction, a peer needs its subscription until its own new route is accepted.
		if (!isPeer || !d.hasOK) && s.routesThroughRemote(d.track.Broadcast, d.publication) || e.resetDeadline != timing.Infinity {
			d.resetSubscription(transport.CodeNoRoute)
		}
		return
	}
	e.isUnannounced = true
	d.viewer.SetAnnounced(media.Publication{})
	if departure := e.departure; departure != nil {
		e.departure = nil
		d.handleResult(departure)
	}
	hasSuccessor := s.config.Directory.FindServed(d.track.Broadcast).Publication.ID != 0
	switch {
	case e.reason == media.EndCompleted, d.report != nil && state != StateAbsent, state == StateLeft && !hasSuccessor:
	case state == StateHidden && hasSuccessor:
		d.resetSubscription(transport.CodeNoRoute)
	default:
		e.resetDeadline = min(e.resetDeadline, d.getTime()+pauseDuration)
		d.reviewEnd()
	}
}

func (d *downstream) canFollowMove() bool {
	return !d.isForRelay() && d.run != 0 && !d.end.hasResult && !d.end.isUnannounced
}

// followMove continues a client's subscription with the announced publication, if that belongs to the same run.
func (d *downstream) followMove() {
	if !d.canFollowMove() {
		return
	}
	served := d.session.config.Directory.FindServed(d.track.Broadcast)
	if served.Continues(Served{Publication: d.publication, Run: d.run}) {
		d.publication, d.run = served.Publication, served.Run
		d.viewer.SetAnnouncedAs(d.publication, d.shownID)
	}
}

func (d *downstream) handleResult(result *media.Event) {
	if d.followMove(); result.PrecedesCompletion {
		result.Reason = 0
	}
	e, out := &d.end, &d.output
	isExact, hasEnd := result.Result <= media.ResultUnverified, result.Reason != 0
	if result.Publication != d.publication && result.Reason != media.EndCompleted && result.Reason != media.EndFailed {
		d.deferResult(result) // The publisher has moved.
		return
	}
	if d.canFollowMove() && result.Reason == media.EndLeft && result.Result != media.ResultComplete && d.findState() == StateAnnounced {
		e.departure, out.hasLoss = new(*result), out.hasLoss || !isExact
		return
	}
	if result.Reason == media.EndStopped || result.Reason == 0 && !d.isBounded() {
		if state := d.findState(); state == StateLeft {
			result.Reason, isExact = media.EndLeft, result.Result == media.ResultComplete // An assumed head proves no end.
		} else if state == StateAnnounced && d.report == nil && result.Log != 0 {
			d.deferResult(result) // The viewer continues with the publication's next log.
			return
		}
	}
	e.hasResult, e.reason, e.code = true, result.Reason, transport.ConvertErrorCode(result.Code)
	if d.report != nil {
		d.report.isUnconfirmed = !isExact && (!out.hasLoss || !hasEnd || result.Result == media.ResultUnknown)
	}
	if out.hasLoss = out.hasLoss || !isExact; result.Log == 0 {
		d.resetSubscription(transport.CodeNoRoute)
		return
	}
	if e.reason == media.EndCompleted {
		e.resetDeadline = timing.Infinity
	}
	preferences := d.getPreferences()
	preferences.MaxLatency = 0 // There are no newer frames to reach.
	d.flow.SetPreferences(preferences)
	// A reset would discard the whole frames of an open group that are still unsent. But a relay resumes a log that has not ended.
	d.finishGroups(media.Range{End: media.Infinity}, d.isForRelay() && (e.reason == 0 || e.reason == media.EndStopped))
	d.reviewEnd()
}

// deferResult records a result that ends the subscription only if no other follows.
func (d *downstream) deferResult(result *media.Event) {
	if d.output.hasLoss = d.output.hasLoss || result.Result > media.ResultUnverified; result.Log != 0 {
		d.end.deferredResult = new(*result)
	}
}

// handleIdle ends a subscription whose publication has ended without a log, or without the further one that deferResult has expected.
func (d *downstream) handleIdle() {
	switch result := d.end.deferredResult; {
	case d.hasOK && !d.end.isUnannounced:
	case !d.hasOK || result == nil:
		d.resetSubscription(transport.CodeNoRoute)
	default:
		// The reason 0 would state that a bounded subscription has reached its end group.
		result.Publication, result.Reason = d.publication, cmp.Or(result.Reason, media.EndStopped)
		d.handleResult(result)
	}
}

// reviewEnd does what is due, and sets the timer for the rest.
func (d *downstream) reviewEnd() {
	e, now := &d.end, d.getTime()
	if now >= d.okDeadline && !d.isClosed {
		d.sendOK(0, nil)
	}
	d.viewer.SetSending(e.hasResult && d.report != nil) // A subscriber with a report closes once it has all groups.
	endTime := timing.Infinity
	if e.hasResult && len(d.output.groups) == 0 && !e.hasFIN && e.confirmation != confirmationPending {
		endTime = d.getEndTime()
	}
	switch {
	case d.isClosed:
	case now >= e.resetDeadline:
		d.resetSubscription(transport.CodeNoRoute)
	case now < endTime:
		if d.timer == nil {
			d.timer = d.session.host.NewTimer(d.reviewEnd)
		}
		d.timer.SetDeadline(min(endTime, e.resetDeadline, d.okDeadline))
	case d.report != nil && (e.reason == media.EndCompleted || e.reason == media.EndLeft):
		d.sendReport()
		d.sendFIN()
	case e.confirmation == confirmationNone && d.output.endSequence > 0:
		d.confirmWrites()
	default:
		d.sendPlainEnd()
	}
}

// getEndTime returns when the end follows the last write. Without a report, a subscriber discards the groups that it has not read at the end.
// A client's pause therefore begins with the confirmation: a stalled connection delivers the groups long after their writes.
func (d *downstream) getEndTime() timing.Time {
	switch reason, writeTime := d.end.reason, d.output.writeTime; {
	case d.output.endSequence == 0, d.report != nil && reason != media.EndFailed, d.ranges != nil && reason <= media.EndCompleted:
		return 0
	case reason == media.EndLeft && d.session.mayBeForeignRelay():
		return writeTime + d.session.getExternalLinger()
	case d.session.config.Remote != RemoteClient:
		return writeTime + pauseDuration
	case d.end.confirmation == confirmationNone:
		return 0
	default:
		return max(writeTime, d.end.confirmationTime) + pauseDuration
	}
}

// getExternalLinger is shorter at a publisher, whose application waits for it.
func (s *Session) getExternalLinger() time.Duration {
	if s.config.Remote == RemoteRelay {
		return maxLatency
	}
	return externalLinger
}

func (d *downstream) confirmWrites() {
	viewer := d.viewer
	d.end.confirmation = confirmationPending
	d.session.host.ConfirmWrites(func(isConfirmed bool) {
		switch {
		case d.viewer != viewer: // SUBSCRIBE_UPDATE has moved the end.
		case isConfirmed:
			d.end.confirmation, d.end.confirmationTime = confirmationDone, d.getTime()
			d.reviewEnd()
		default:
			d.resetSubscription(transport.CodeReaderTooSlow)
		}
	})
	d.reviewEnd()
}

// sendPlainEnd sends FIN, which claims a whole track, or else a reset.
func (d *downstream) sendPlainEnd() {
	switch e := &d.end; {
	case e.reason == media.EndFailed:
		d.failTrack(e.code)
	case d.isBounded() && e.reason == 0, e.reason == media.EndCompleted && (!d.output.hasLoss || d.isBounded()):
		d.describeEnd()
		d.sendFIN()
	case d.output.hasLoss && e.reason != 0:
		d.resetSubscription(transport.CodeReaderTooSlow)
	default:
		d.resetSubscription(transport.CodeNoRoute)
	}
}

// describeEnd writes what precedes a plain FIN.
func (d *downstream) describeEnd() {
	isCompleted := d.end.reason == media.EndCompleted
	if d.ranges != nil {
		d.describeRangeEnd()
		return
	}
	if d.statesRange() {
		if isCompleted || !d.hasOK {
			d.stream.Write(v1.AppendSubscribeEnd(nil, min(d.output.endSequence, v1.MaxVarint)))
		}
		return
	}
	if !d.hasOK {
		d.sendOK(0, nil)
	}
	if isCompleted && d.isBounded() {
		d.reportAbsentGroups(makeOpenRange(max(d.output.endSequence, max(d.options.StartGroup, 1)-1))[0])
	}
}

// sendFIN keeps the subscription for a subscriber that answers. moq-relay discards its unsent frames when a publisher closes the session.
func (d *downstream) sendFIN() {
	if d.end.hasFIN = true; d.isClosed || d.ranges != nil && !d.ranges.hasFIN { // Until its own FIN, the subscriber may add ranges.
		return
	}
	switch d.stream.Finish(); {
	case d.report != nil:
		d.end.resetDeadline = d.getTime() + media.SettleTimeout
	case d.session.config.Remote == RemoteRelay:
		d.end.resetDeadline = d.getTime() + maxLatency
	default:
		d.stream.CancelRead(transport.CodeCancelled)
		d.closeDownstream(transport.CodeCancelled, false)
	}
	d.reviewEnd()
}

func (d *downstream) mayBeForForeignRelay() bool {
	return d.session.mayBeForeignRelay() && d.report == nil
}

// failTrack replaces the code 0 for a relay that would take it for the end of the broadcast or a lost route.
func (d *downstream) failTrack(code transport.ErrorCode) {
	s, key := d.session, feedKey{d.track, d.publication.ID}
	if code == transport.CodeCancelled && s.mayBeForeignRelay() {
		code = transport.CodeTrackFailed
	}
	if d.mayBeForForeignRelay() && d.output.endSequence > 0 {
		s.failedTracks[key] = s.encodeCode(code)
		s.host.NewTimer(func() { delete(s.failedTracks, key) }).SetDeadline(d.getTime() + failureRetention)
	}
	d.resetSubscription(code)
}

// handleUnsubscribe follows the subscriber's FIN or reset. A relay sends a reset if it may resume the track on another route.
func (d *downstream) handleUnsubscribe(hasFIN bool) {
	hasUnsentData := slices.ContainsFunc(d.output.groups, func(g outgoingGroup) bool { return g.stream.GetUnsentBytes() > 0 })
	if hasFIN || !hasUnsentData && (d.report == nil || !d.end.hasResult) {
		d.end.confirmation = confirmationDone
	}
	d.end.mayResubscribe = d.session.config.Remote == RemoteExternal && !d.end.hasResult && !d.end.isUnannounced
	d.stream.Reset(transport.CodeCancelled)
	d.closeDownstream(transport.CodeCancelled, d.isForRelay() && !hasFIN)
}

func (d *downstream) handleSessionEnd(isOrderly bool) {
	d.closeDownstream(transport.CodeCancelled, !isOrderly)
}

func (d *downstream) resetSubscription(code transport.ErrorCode) {
	if code == transport.CodeNotFound && d.mayBeForForeignRelay() {
		code = transport.CodeExternalNotFound
	}
	if !d.isClosed {
		d.stream.Reset(d.session.encodeCode(code))
		d.closeDownstream(code, d.isForRelay() && isRouteFailure(code))
	}
}

// closeDownstream keeps the writer running if isInterrupted is set, because the subscriber may resume.
func (d *downstream) closeDownstream(code transport.ErrorCode, isInterrupted bool) {
	if d.isClosed {
		return
	}
	s := d.session
	if d.isClosed = true; d.timer != nil {
		d.timer.SetDeadline(timing.Infinity)
	}
	d.flow.Close(s.encodeCode(code))
	closeViewer := d.viewer.Close
	if isInterrupted {
		closeViewer = d.viewer.CloseInterrupted
	}
	if d.end.mayResubscribe {
		s.retainViewer(d.track.Broadcast, closeViewer)
	} else {
		closeViewer()
	}
	s.endDelivery(d.output.log, d.end.confirmation == confirmationDone || d.output.endSequence == 0 && d.end.hasResult)
	s.removeTransfer(d.track.Broadcast, d.number)
	s.releaseSubscription(d.track)
}
