package forward

import (
	"cmp"
	"errors"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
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
	startGroup := t.cache.getFirstActiveOption(resendWindow)
	if d.countUnsentBytesLocked() > 0 {
		startGroup = min(cmp.Or(startGroup, v1.MaxVarint), d.writers[0].group.sequence+1)
	}
	if startGroup > 0 {
		t.writer.resend, t.reconnectDeadline = resend{d.session, startGroup}, time.Now().Add(reconnectTimeout)
	}
}

// getFirstActiveOption returns the start group option of the first group whose activityTime is within maxAge, or 0.
func (c *cache) getFirstActiveOption(maxAge time.Duration) uint64 {
	for _, g := range c.groups {
		if time.Since(g.activityTime) < maxAge {
			return g.sequence + 1
		}
	}
	return 0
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
	switch c := &w.track.cache; {
	case startGroup > 0 || w.lastSession == nil || w.lastSession == d.session || !w.lastSession.config.IsRelay:
	case !d.delivery.isReported: // That relay requests no replay, so its cache must reach back to the move.
		startGroup = c.getFirstActiveOption(min(time.Since(d.session.startTime), reconnectTimeout) + resendWindow)
	case !w.isLastReported:
		startGroup = c.getNewestOption()
	}
	w.track.production.recordResend(startGroup)
	w.lastSession, w.isLastReported = d.session, d.delivery.isReported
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
