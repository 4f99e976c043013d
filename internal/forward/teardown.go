package forward

import (
	"slices"
	"time"
)

// startIdleTimerLocked closes the track unless a subscriber arrives. An interruption
// travels up the route as a reset, and only the origin waits for the whole cacheDuration.
func (t *track) startIdleTimerLocked() {
	resumeDeadline := t.interruptionTime.Add(cacheDuration)
	deadline := t.reconnectDeadline
	if t.isAtOrigin() {
		deadline = resumeDeadline
	}
	var timer *time.Timer
	timer = t.broadcast.runAfter(max(teardownDelay, time.Until(deadline)), func() {
		if t.idleTimer == timer && len(t.downstreams) == 0 && !t.isEnding {
			if !time.Now().Before(resumeDeadline) {
				t.current.markDeparture()
			}
			t.closeTrackLocked(nil)
		}
	})
	t.idleTimer = timer
}

// leaveRouteLocked ends the track of a publication whose route is absent.
func (t *track) leaveRouteLocked() {
	if !t.isEnding {
		t.broadcast.endedDownstreams = append(t.broadcast.endedDownstreams, t.downstreams...)
	}
	t.stopAdmittingLocked()
	t.endTrackLocked(ErrBroadcastEnded, teardownDelay)
}

// endUnboundSubscriptionsLocked applies to a publication that is routed but not shown.
func (t *track) endUnboundSubscriptionsLocked() {
	unbound := slices.DeleteFunc(slices.Clone(t.downstreams), (*downstream).isBoundToPublicationLocked)
	if len(unbound) == 0 || t.isEnding {
		return
	}
	t.broadcast.endedDownstreams = append(t.broadcast.endedDownstreams, unbound...)
	t.broadcast.runAfter(teardownDelay, func() {
		for _, d := range unbound {
			d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
		}
	})
}

// resetEndedDownstreamsLocked cuts the teardown short at a start, which no frame of an ended subscription
// should follow. The last frames of a publication that is absent, as after its publisher left, still do.
func (b *broadcast) resetEndedDownstreamsLocked() {
	for _, d := range b.endedDownstreams {
		if d.track.getRouteLocked().State != RouteAbsent {
			d.resetSubscriptionLocked(getResetCode(ErrBroadcastEnded))
		}
	}
	b.endedDownstreams = nil
}

// endTrackLocked stops following the route, and closes the track after delay. Frames flow until
// then. err is nil for a complete track, which its origin keeps for subscribers that resume.
func (t *track) endTrackLocked(err error, delay time.Duration) {
	if t.isEnding {
		return
	}
	t.markEndingLocked()
	isRetained := err == nil && t.isAtOrigin()
	if !isRetained {
		t.stopAdmittingLocked()
	}
	deadline := time.Now().Add(maxClientLag)
	var closeWhenDrained func()
	closeWhenDrained = func() {
		switch {
		case err == nil && len(t.readers) > 0 && time.Now().Before(deadline):
			t.broadcast.runAfter(teardownDelay, closeWhenDrained)
		case isRetained:
			t.finishTrackLocked(nil)
			t.broadcast.runAfter(cacheDuration, func() { t.closeTrackLocked(nil) })
		default:
			t.closeTrackLocked(err)
		}
	}
	t.broadcast.runAfter(delay, closeWhenDrained)
}

func (t *track) markEndingLocked() {
	t.isEnding = true
	for _, d := range t.downstreams {
		d.stopCountingLocked()
	}
	if t.writer != nil {
		t.writer.finishGroupLocked()
	}
}

func (t *track) stopAdmittingLocked() {
	if t.broadcast.tracks[t.key] == t {
		delete(t.broadcast.tracks, t.key)
	}
}

// finishTrackLocked releases the source and ends the subscriptions, with FIN if err is nil.
func (t *track) finishTrackLocked(err error) {
	if t.isFinished {
		return
	}
	t.markEndingLocked()
	t.isFinished = true
	t.current.releaseSubscription()
	t.previous.releaseSubscription()
	if t.writer != nil {
		t.writer.cancel()
	}
	for _, d := range slices.Backward(t.downstreams) {
		if err == nil {
			d.finishSubscriptionLocked()
		} else {
			d.resetSubscriptionLocked(getResetCode(err))
		}
	}
	if subscription := t.key.subscription; subscription != nil {
		t.broadcast.forwarder.executor.submitTask(func() { subscription.deliverEnd(err) })
	}
}

// closeTrackLocked finishes the track and releases its cache.
func (t *track) closeTrackLocked(err error) {
	if t.isClosed {
		return
	}
	t.isClosed = true
	t.stopAdmittingLocked()
	t.finishTrackLocked(err)
	t.broadcast.forwarder.cachedBytes.Add(-int64(t.cache.byteCount))
	t.cache = cache{}
	t.broadcast.removeTrackLocked(t)
}
