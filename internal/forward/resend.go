package forward

import (
	"errors"
	"time"
)

// resendWindow covers the frames that are in flight when a relay resets a subscription, and those that it discarded just before.
const resendWindow = time.Second

// resendOfferDuration is how long new subscribers start at resent groups. The next publication reaches every relay in that time.
const resendOfferDuration = 3 * time.Second

var errResetBeforeClose = errors.New("the relay reset the subscription while frames were in flight, and then closed the session")

// resend describes the frames that a relay without delivery reports may have discarded. A draining relay
// of the first release resets a subscription as if its last subscriber had left. Only the close of its session shows the difference.
type resend struct {
	session    *Session // Nil if there are no such frames.
	startGroup uint64
}

// recordUnreportedResetLocked keeps a produced track until a drain of d's relay would have closed the session.
func (d *downstream) recordUnreportedResetLocked() {
	t := d.track
	for _, g := range t.cache.groups {
		if time.Since(g.activityTime) < resendWindow {
			t.writer.resend, t.reconnectDeadline = resend{d.session, g.sequence + 1}, time.Now().Add(reconnectTimeout)
			return
		}
	}
}

// takeResendLocked returns the start group option of the frames that a drain has discarded, or 0. w may be nil.
func (w *TrackWriter) takeResendLocked() uint64 {
	if w == nil || w.resend.session == nil {
		return 0
	}
	pending := w.resend
	if w.resend = (resend{}); pending.session.transport.Context().Err() == nil {
		return 0
	}
	return pending.startGroup
}

// prepareResendLocked precedes the acceptance of d. Viewers were not told the production if the previous relay had no delivery reports.
func (w *TrackWriter) prepareResendLocked(d *downstream) {
	startGroup := w.takeResendLocked()
	if startGroup == 0 && w.unreportedSession != nil && w.unreportedSession != d.session {
		startGroup = w.track.cache.getNewestOption()
	}
	w.track.production.recordResend(startGroup)
	if w.unreportedSession = nil; d.isRelay && !d.delivery.isReported {
		w.unreportedSession = d.session
	}
}

// recordResend does nothing if the start group option startGroup is 0.
func (p *production) recordResend(startGroup uint64) {
	if startGroup > 0 {
		p.resentStartGroup, p.resendTime = startGroup, time.Now()
	}
}

// startAtResentGroupsLocked precedes the acceptance of d, whose subscriber may have missed them under the previous publication.
func (d *downstream) startAtResentGroupsLocked() {
	if t := d.track; d.options.StartGroup == 0 && time.Since(t.production.resendTime) < resendOfferDuration {
		d.options.StartGroup, d.delivery.isResent = max(t.production.resentStartGroup, t.cache.getFirstAvailableOption()), true
	}
}

// HasResentWithin reports whether groups may yet be sent again to another relay, or were within duration.
func (w *TrackWriter) HasResentWithin(duration time.Duration) bool {
	w.track.broadcast.mutex.Lock()
	defer w.track.broadcast.mutex.Unlock()
	return w.resend.session != nil || time.Since(w.track.production.resendTime) < duration
}
