package forward

import (
	"slices"
	"time"
)

// startIdleTimerLocked closes a track without subscribers unless one arrives. An interruption
// travels up the route as a reset, and only the origin waits for the whole cacheDuration.
func (t *track) startIdleTimerLocked() {
	resumeDeadline := t.interruptionTime.Add(cacheDuration)
	delay := max(teardownDelay, time.Until(t.reconnectDeadline))
	switch {
	case t.isClosed || t.isEnding && !t.isFinished:
		return
	case t.isRetained && t.isRouteAbsent:
		delay = time.Until(t.endTime.Add(endedTrackRetention))
	case t.isRetained:
		delay = max(time.Until(t.endTime.Add(cacheDuration)), time.Until(resumeDeadline))
	case t.isFinished:
		delay = 0
	case t.isAtOrigin():
		delay = max(teardownDelay, time.Until(resumeDeadline))
	}
	var timer *time.Timer
	timer = t.broadcast.runAfter(delay, func() {
		if t.idleTimer == timer && len(t.downstreams) == 0 && (!t.isEnding || t.isFinished) {
			if !time.Now().Before(resumeDeadline) {
				t.current.markDeparture()
			}
			t.closeTrackLocked(nil)
		}
	})
	t.idleTimer = timer
}

// leaveRouteLocked ends the track of a publication whose route is absent.
func (t *track) leaveRouteLocked(hasPublisherLeft bool) {
	t.stopAdmittingLocked()
	if t.isEnding {
		return
	}
	t.broadcast.endedDownstreams = append(t.broadcast.endedDownstreams, t.downstreams...)
	t.isRouteAbsent, t.hasPublisherLeft = true, hasPublisherLeft
	t.markEndingLocked()
	t.setRetainedLocked(hasPublisherLeft && t.key.subscription == nil)
	if t.writer != nil && hasPublisherLeft {
		t.finishTrackLocked()
	} else {
		t.reviewEndLocked()
	}
}

// isSupersededLocked reports whether the subscribers of an ended publication have had teardownDelay, and another one is shown.
func (t *track) isSupersededLocked() bool {
	b := t.broadcast
	return t.isRouteAbsent && b.route.State != RouteAbsent && !b.isShownLocked(t.key.publicationID) && time.Since(t.endTime) >= teardownDelay
}

// isSupersededLocked reports whether the last frames would mix with those of the next publication. A subscriber with a delivery report orders them itself.
func (d *downstream) isSupersededLocked() bool {
	return !d.delivery.isReported && !d.track.isComplete && d.track.isSupersededLocked()
}

// endUnboundSubscriptionsLocked applies to a publication that is routed but not shown.
func (t *track) endUnboundSubscriptionsLocked() {
	unbound := slices.DeleteFunc(slices.Clone(t.downstreams), func(d *downstream) bool {
		return d.isBoundToPublicationLocked() || d.awaitsCompletionLocked()
	})
	if len(unbound) == 0 || t.isEnding {
		return
	}
	t.broadcast.endedDownstreams = append(t.broadcast.endedDownstreams, unbound...)
	// A subscriber with a delivery report unsubscribes once the next publication delivers. The track may end before that.
	for isReported, delay := range map[bool]time.Duration{false: teardownDelay, true: gapTimeout} {
		t.broadcast.runAfter(delay, func() {
			for _, d := range unbound {
				if d.delivery.isReported == isReported && (!isReported || t.isLiveLocked()) {
					d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
				}
			}
		})
	}
}

// resetEndedDownstreamsLocked cuts the teardown short at a start, which no frame of an ended subscription
// should follow. The last frames of a publication that is absent, as after its publisher left, still do.
func (b *broadcast) resetEndedDownstreamsLocked() {
	for _, d := range b.endedDownstreams {
		isReplaced := d.delivery.isReported && d.isAccepted && !b.isShownLocked(d.track.key.publicationID)
		if d.track.getRouteLocked().State != RouteAbsent && !d.track.hasPublisherLeft && !d.awaitsCompletionLocked() && !isReplaced {
			d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
		}
	}
	b.endedDownstreams = nil
}

func (t *track) markEndingLocked() {
	if t.isEnding {
		return
	}
	t.isEnding, t.endTime = true, time.Now()
	t.lastFrames.acceptedSession.recordTrackEnd(t.key.publicationID)
	for _, d := range t.downstreams {
		d.stopCountingLocked()
	}
	if t.writer != nil {
		t.writer.finishProductionLocked()
	}
}

func (t *track) stopAdmittingLocked() {
	if t.broadcast.tracks[t.key] == t {
		delete(t.broadcast.tracks, t.key)
	}
}

func (t *track) releaseSourceLocked() {
	t.markEndingLocked()
	t.isFinished = true
	t.current.releaseSubscription()
	t.previous.releaseSubscription()
	if t.writer != nil {
		t.writer.resolveUnconfirmedGroupLocked()
		t.writer.cancel()
	}
}

// finishTrackLocked ends each subscription after its remaining groups. The publisher has
// completed the track or has left. The origin keeps the track for subscribers that resume.
func (t *track) finishTrackLocked() {
	if t.isFinished || t.discardPolledDepartureLocked() {
		return
	}
	if t.key.subscription != nil {
		t.recordUnansweredBackfillLocked()
		t.closeTrackLocked(t.getResultLocked())
		return
	}
	t.releaseSourceLocked()
	isResumable := t.isComplete && !t.isRouteAbsent || t.hasPublisherLeft
	isResumable = isResumable && t.isAtOrigin() && t.current.isAcceptedLocked()
	if t.setRetainedLocked(isResumable && (!t.hasPublisherLeft || t.retainEndedTrackLocked())); !t.isRetained {
		t.stopAdmittingLocked()
	}
	if len(t.downstreams) == 0 {
		t.startIdleTimerLocked()
	}
	for _, d := range slices.Backward(t.downstreams) {
		d.finishSubscriptionLocked()
	}
}

func (t *track) setRetainedLocked(isRetained bool) {
	switch b := t.broadcast; {
	case isRetained == t.isRetained:
	case isRetained && b.retainedTracks == nil:
		b.retainedTracks = map[trackKey][]*track{t.key: {t}}
	case isRetained:
		b.retainedTracks[t.key] = append(b.retainedTracks[t.key], t)
	case len(b.retainedTracks[t.key]) == 1:
		delete(b.retainedTracks, t.key)
	default:
		b.retainedTracks[t.key] = slices.DeleteFunc(b.retainedTracks[t.key], func(other *track) bool { return other == t })
	}
	t.isRetained = isRetained
}

// getResultLocked returns the result of a local Subscription whose publisher has completed the track or has left.
// In the latter case only the loss of the last group is an error, so a live viewer follows a restart whatever it missed earlier.
func (t *track) getResultLocked() error {
	switch {
	case !t.lostGroups.isEmpty() && (t.isComplete || t.lostGroups.end >= t.cache.getEndSequence()):
		return errIncomplete
	case t.lastFrames.isUnconfirmed:
		return ErrUnconfirmedEnd
	case !t.isComplete:
		return ErrBroadcastEnded
	}
	return nil
}

// closeTrackLocked releases the source and the cache, and ends the remaining subscriptions with err.
func (t *track) closeTrackLocked(err error) {
	if t.isClosed {
		return
	}
	b := t.broadcast
	t.isClosed = true
	t.stopAdmittingLocked()
	t.releaseSourceLocked()
	for _, d := range slices.Backward(t.downstreams) {
		d.recordFailureLocked(err)
		d.resetSubscriptionLocked(d.getFailureCodeLocked(err))
	}
	if subscription := t.key.subscription; subscription != nil {
		subscription.result = err
		subscription.recordPositionLocked()
		subscription.startDeliveryLocked()
	}
	t.setRetainedLocked(false)
	b.forwarder.cachedBytes.Add(-int64(t.cache.byteCount))
	t.cache = cache{}
	b.removeTrackLocked(t)
}
