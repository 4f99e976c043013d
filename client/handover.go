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

// isReplaced reports whether the client has a newer session. Such a stream still ends and renews its entries, but starts none.
func (s *announceStream) isReplaced() bool {
	select {
	case <-s.sessionChange:
		return true
	default:
		return false
	}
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
	v.changeEntries(func() {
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
	var expireEntries func()
	expireEntries = func() {
		v.changeEntries(func() {
			if delay := min(time.Until(v.progressTime.Add(reconnectGrace)), time.Until(deadline)); delay > 0 {
				time.AfterFunc(delay, expireEntries)
				return
			}
			for name, current := range v.entries {
				if current.source == source {
					v.removeEntryLocked(name, nil)
				}
			}
		})
	}
	time.AfterFunc(reconnectGrace, expireEntries)
}

// waitForHandover returns once a later session than retiring has had its overlap, and still answers.
// Otherwise the close of retiring could end names whose only other publications are at a relay that has just failed.
func (c *Client) waitForHandover(retiring *moqclient.Session) {
	for {
		session, sessionChange := c.getSession()
		if c.waitForOverlap(session); session.ConfirmLiveness(retiring.Context()) {
			return
		}
		select {
		case <-sessionChange:
		case <-retiring.Context().Done():
			return
		}
	}
}

// waitForOverlap returns sessionOverlap after session has sent the client's names, and a session has last taken over an entry.
func (c *Client) waitForOverlap(session *moqclient.Session) {
	if c.publisher.CountBroadcasts() > 0 {
		_ = session.WaitUntilAnnounced(c.ctx) // After a failure, the next session has its own overlap.
	}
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
