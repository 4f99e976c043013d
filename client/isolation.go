package client

import (
	"context"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// An isolated relay hears only its own publishers, and ends all other names with their leases.
// A client that watches those must leave before that, and keep the relay's own names until their publishers have moved too.

// waitForStaleLeases reports whether hasStaleLeases has become true before timeout.
func (c *Client) waitForStaleLeases(ctx context.Context, session *moqclient.Session, timeout time.Duration) bool {
	wasStale := c.hasStaleLeases(session)
	for endTime := time.Now().Add(timeout); time.Now().Before(endTime) && wait.Sleep(ctx, silenceCheckPeriod); {
		if !wasStale && c.hasStaleLeases(session) {
			return true
		}
	}
	return false
}

// hasStaleLeases reports whether a view is about to lose names as it would in an isolation of the relay of session.
func (c *Client) hasStaleLeases(session *moqclient.Session) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for v := range c.views {
		if v.latestSource != nil && v.latestSource.session == session && v.hasStaleLeasesLocked(v.latestSource) {
			return true
		}
	}
	return false
}

// hasStaleLeasesLocked reports whether source has a fresh lease for at most one origin, and a stale one for an entry.
func (v *view) hasStaleLeasesLocked(source *announceStream) bool {
	freshSince, freshCount := time.Now().Add(-timing.FreshAge), 0
	for _, lease := range source.leases {
		if lease.heardAt.After(freshSince) {
			freshCount++
		}
	}
	if freshCount > 1 || freshCount == len(source.leases) {
		return false
	}
	for _, current := range v.entries { // A lease outlasts the last name of its origin.
		if current.source == source && !source.getHeardAt(current).After(freshSince) {
			return true
		}
	}
	return false
}

func (c *Client) recordIsolation(session *moqclient.Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isolatedSession, c.minOverlapEnd = session, time.Now().Add(2*isolationCheckPeriod+sessionOverlap)
}

// hasIsolatedSession reports whether the client still has a session that it has left for an isolation.
// A view that serves only Subscribe then needs leases too, for isHeardOnlyAtIsolatedRelayLocked.
func (c *Client) hasIsolatedSession() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isolatedSession != nil && c.isolatedSession.Context().Err() == nil
}

// isHeardOnlyAtIsolatedRelayLocked reports whether next must not replace the entry of name, because its
// relay no longer hears that publication. It is then going to end it, and may announce a standby instead.
func (v *view) isHeardOnlyAtIsolatedRelayLocked(name string, next entry) bool {
	current, isShown := v.entries[name]
	switch {
	case !isShown || current.source.session != v.client.isolatedSession || next.source.session == current.source.session || next.source.leases == nil:
		return false
	case next.publicationID != current.publicationID:
		return next.publicationID < current.publicationID && !current.isSameBroadcast(next)
	}
	heardAt := next.source.getHeardAt(next)
	return heardAt.Before(v.client.replacementTime) && (current.source.leases == nil || heardAt.Before(current.source.getHeardAt(current)))
}
