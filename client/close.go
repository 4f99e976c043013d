package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// closePollInterval is how often a closing client counts its remaining subscriptions.
	closePollInterval = 5 * time.Millisecond
	// acknowledgementReserve is the time before the deadline of Shutdown that is left for the relay's acknowledgement.
	acknowledgementReserve = time.Second
)

// Close ends the client's broadcasts, makes Watch and Subscribe return, and closes the connection. Before that, it waits
// for the relay to receive the last frames of the subscribed tracks, unless they make no progress for 15 s. Shutdown reports the outcome.
func (c *Client) Close() {
	c.cancel(ErrClosed)
	defer c.closeSessions()
	_ = c.deliverLastFrames(context.Background())
}

// Shutdown is Close with a result, and stops waiting when ctx is done. It fails if the relay has refused a name in the
// current session, and with ErrFramesMissing if any frame of a subscribed track may not have reached a relay.
func (c *Client) Shutdown(ctx context.Context) error {
	c.cancel(ErrClosed)
	defer c.closeSessions()
	session, _ := c.getSession()
	hasBroadcasts := c.publisher.CountBroadcasts() > 0
	var announceErr error
	if hasBroadcasts {
		announceErr = session.WaitUntilAnnounced(ctx)
	}
	deliveryErr := c.deliverLastFrames(ctx)
	if hasBroadcasts && announceErr == nil {
		announceErr = session.FinishAnnouncements(ctx)
	}
	if refusal, isRefused := session.GetFirstRefusal(); isRefused {
		return convertRefusal(refusal)
	}
	return cmp.Or(deliveryErr, announceErr)
}

// deliverLastFrames ends the broadcasts, and waits until their subscriptions have ended.
func (c *Client) deliverLastFrames(ctx context.Context) error {
	// Subscribers give up the previous relay's publication before they subscribe to the next one, which must still exist then.
	waitUntil(ctx, func() bool { return !c.areSubscribersMoving() })
	for c.areSubscribersReturning() && !isDeadlineNear(ctx) && wait.Sleep(ctx, closePollInterval) {
		c.unpublishFailedNames()
	}
	if slices.ContainsFunc(c.listSessions(), hasSubscriptions) {
		wait.Sleep(ctx, closePollInterval) // A Producer that has signalled its completion to the caller may be about to return.
	}
	c.publisher.UnpublishAll()
	if !waitUntil(ctx, func() bool { return !slices.ContainsFunc(c.listSessions(), hasSubscriptions) }) {
		return fmt.Errorf("%w: stopped waiting for the relay to acknowledge them: %w", ErrFramesMissing, context.Cause(ctx))
	}
	return c.publisher.GetDeliveryError()
}

func waitUntil(ctx context.Context, isDone func() bool) bool {
	for !isDone() {
		if !wait.Sleep(ctx, closePollInterval) {
			return false
		}
	}
	return true
}

func hasSubscriptions(session *moqclient.Session) bool {
	return session.GetMediaSession().CountSubscriptions() > 0
}

// areSubscribersMoving reports whether the subscriptions of a retiring session have yet to move to the current one.
func (c *Client) areSubscribersMoving() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for retiring, hadSubscriptions := range c.retiringSessions {
		if hadSubscriptions && c.session.Context().Err() == nil && (hasSubscriptions(retiring) || !hasSubscriptions(c.session)) {
			return true
		}
	}
	return false
}

// areSubscribersReturning reports whether the publications that a reconnection has started may have yet to reach a subscriber
// of the previous ones. The relay has one subscription for all, so that shows only the return of the nearest.
func (c *Client) areSubscribersReturning() bool {
	hasBroadcasts := c.publisher.CountBroadcasts() > 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hasBroadcasts && time.Since(c.republishTime) < sessionOverlap && hasSubscriptions(c.session) && !isChannelClosed(c.session.GetGoaway())
}

// unpublishFailedNames ends failedNames. A Producer often fails because its application stops, and
// its error ends the subscribers' Subscribe calls unless the end of the broadcast follows at once.
func (c *Client) unpublishFailedNames() {
	c.mutex.Lock()
	names := c.failedNames
	c.failedNames = nil
	c.mutex.Unlock()
	c.publisher.Unpublish(names...)
}

func isDeadlineNear(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) < acknowledgementReserve
}

// retireSessionLocked closes a replaced session once the subscriptions and publications have had the time to move.
func (c *Client) retireSessionLocked(session *moqclient.Session) {
	c.retiringSessions[session] = hasSubscriptions(session)
	go func() {
		c.waitForHandover()
		// The relay may be the only one that has the last frames of a track.
		waitUntil(session.Context(), func() bool { return !session.GetMediaSession().HasUpstreams() })
		session.Close()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.retiringSessions, session)
	}()
}

func (c *Client) listSessions() []*moqclient.Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append(slices.Collect(maps.Keys(c.retiringSessions)), c.session)
}

func (c *Client) closeSessions() {
	for _, session := range c.listSessions() {
		session.Close()
	}
}
