package client

import (
	"context"
	"errors"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// After a move or a reconnection, an entry belongs to the previous announce stream until the next one repeats it.
// Nothing marks the end of that initial table, and it can take many seconds.

// catchUp lets the next stream apply the input that a slow handler has held back, before the entries of a previous stream expire.
// Only progress allows a further delay, so a handler that is always slow does not keep them for good.
type catchUp struct {
	hasProgress     bool      // Since endTime was set.
	slowCallEndTime time.Time // When the handler last returned from a call of inputPause or longer.
	endTime         time.Time
}

func (c *catchUp) recordCall(startTime time.Time) {
	if now := time.Now(); now.Sub(startTime) >= inputPause {
		c.slowCallEndTime = now
	}
}

// getExpiryDelay returns a positive result if no entry may expire yet.
func (c *catchUp) getExpiryDelay() time.Duration {
	if endTime := c.slowCallEndTime.Add(inputPause); c.hasProgress && time.Now().Before(endTime) && endTime.After(c.endTime) {
		c.hasProgress, c.endTime = false, endTime
	}
	return time.Until(c.endTime)
}

func (v *view) recordProgressLocked() { v.progressTime, v.catchUp.hasProgress = time.Now(), true }

// scheduleExpiryCheck calls expireLocked after delay, or once the view has caught up after that.
func (v *view) scheduleExpiryCheck(delay time.Duration, expireLocked func()) {
	time.AfterFunc(delay, func() {
		v.changeEntries(func() {
			if delay := v.catchUp.getExpiryDelay(); delay > 0 {
				v.scheduleExpiryCheck(delay, expireLocked)
			} else {
				expireLocked()
			}
		})
	})
}

// isReplaced reports whether the client has a newer session. Such a stream still ends and renews its entries, but starts only the winner of a takeover.
func (s *announceStream) isReplaced() bool {
	select {
	case <-s.sessionChange:
		return true
	default:
		return false
	}
}

// completesTakeoverLocked reports whether a start from a replaced stream is newer than the publication that its relay has last ended.
// The next relay may have yet to see that takeover, and would start the older publication again.
func (v *view) completesTakeoverLocked(source *announceStream, started publicationKey) bool {
	lost, wasLost := v.lostEnds.getValue(publicationKey{name: started.name})
	return wasLost && lost.reporter == source.session && started.id > lost.maxPublicationID && !v.client.tombstones.hasKey(started)
}

// applyReplacedEndLocked applies an end from a replaced stream. Unless the publisher has left,
// it may be half of a takeover or an effect of the drain, so the next stream has the rest of the lease to repeat the name.
func (v *view) applyReplacedEndLocked(source *announceStream, name string) {
	current, isShown := v.entries[name]
	if isShown && v.client.tombstones.hasKey(publicationKey{name, current.publicationID}) {
		v.removeEntryLocked(name, source.reporter)
		return
	}
	if current.source != source {
		return
	}
	delay := reconnectGrace
	if source.leases != nil {
		delay = time.Until(source.getHeardAt(current).Add(leaseDuration))
	}
	time.AfterFunc(delay, func() { v.expireEntry(name, current) })
}

// expireEntry ends name unless another entry has replaced expired.
func (v *view) expireEntry(name string, expired entry) {
	v.scheduleExpiryCheck(0, func() {
		if v.entries[name] == expired {
			v.removeEntryLocked(name, nil)
		}
	})
}

// scheduleExpiry ends the entries of source, which has just ended, once the view has made no progress for reconnectGrace.
func (v *view) scheduleExpiry(source *announceStream) {
	deadline := time.Now().Add(leaseDuration)
	cause := context.Cause(source.session.Context())
	if _, wasClosed := errors.AsType[*transport.Error](cause); cause != nil && !wasClosed && v.isWatched && source.leases == nil {
		deadline = deadline.Add(-silenceDetectionTime) // No lease covers the time for which the relay has been silent.
	}
	var expireEntriesLocked func()
	expireEntriesLocked = func() {
		if delay := min(time.Until(v.progressTime.Add(reconnectGrace)), time.Until(deadline)); delay > 0 {
			v.scheduleExpiryCheck(delay, expireEntriesLocked)
			return
		}
		for name, current := range v.entries {
			if current.source == source {
				v.removeEntryLocked(name, nil)
			}
		}
	}
	v.scheduleExpiryCheck(reconnectGrace, expireEntriesLocked)
}

// waitForHandover returns once a later session than retiring has had its overlap, and still answers.
// Otherwise the close of retiring could end names whose only other publications are at a relay that has just failed.
func (c *Client) waitForHandover(retiring *moqclient.Session) {
	for {
		session, sessionChange := c.getSession()
		if c.publisher.CountBroadcasts() > 0 {
			_ = session.ConfirmAnnouncements(c.ctx) // After a failure, the next session has its own overlap.
		}
		go c.finishMove(retiring)
		if c.waitForOverlap(); session.ConfirmLiveness(retiring.Context()) {
			return
		}
		select {
		case <-sessionChange:
		case <-retiring.Context().Done():
			return
		}
	}
}

// waitForOverlap returns sessionOverlap after the call, and after a session has last taken over an entry.
func (c *Client) waitForOverlap() {
	for delay := sessionOverlap; delay > 0; {
		time.Sleep(delay)
		delay = 0
		c.mutex.Lock()
		for v := range c.views {
			delay = max(delay, time.Until(v.progressTime.Add(sessionOverlap)))
		}
		c.mutex.Unlock()
	}
}
