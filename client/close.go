package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// closePollInterval is how often a closing client checks for the acknowledgement of its last frames.
const closePollInterval = 5 * time.Millisecond

// withdrawalTimeout is how long a closing client waits for the replies to its withdrawals. A relay forwards them on arrival.
const withdrawalTimeout = 200 * time.Millisecond

// Close ends the client's broadcasts, makes Watch and Subscribe return, and closes the connection. Before that, it waits
// for the relay to receive the last frames of the subscribed tracks, or for the viewers if the relay cannot keep those,
// unless they make no progress for 15 s. Shutdown reports the outcome.
func (c *Client) Close() {
	c.stopClient()
	defer c.closeSessions()
	defer c.withdrawNotices(context.Background())
	_ = c.deliverLastFrames(context.Background())
}

// Shutdown is Close with a result, and stops waiting when ctx is done. It fails if the relay has refused a name in the
// current session, with ErrDeliveryUnknown if no relay has acknowledged the last frames of a subscribed track, and with
// ErrFramesMissing if a limit or a takeover has kept frames from a viewer. After nil, the viewers have the frames, or the
// origin keeps them. A viewer of an unordered track that falls behind what the origin keeps causes no error.
func (c *Client) Shutdown(ctx context.Context) error {
	c.stopClient()
	defer c.closeSessions()
	defer c.withdrawNotices(ctx)
	session, _ := c.getSession()
	hasBroadcasts := c.publisher.CountBroadcasts() > 0
	var announceErr error
	if hasBroadcasts && !c.publisher.HasPendingLogs() {
		announceErr = session.WaitUntilAnnounced(ctx)
	}
	deliveryErr := c.deliverLastFrames(ctx)
	if hasBroadcasts && announceErr == nil {
		announceErr = session.FinishAnnouncements(ctx)
	}
	if refusal, isRefused := session.GetFirstRefusal(); isRefused {
		return convertRefusal(refusal)
	}
	if c.publisher.WasAccepted() { // The end of a session ends its names too.
		return deliveryErr
	}
	return cmp.Or(deliveryErr, announceErr)
}

// stopClient returns once no reconnection can start a session.
func (c *Client) stopClient() {
	c.sessionStartMutex.Lock()
	defer c.sessionStartMutex.Unlock()
	c.cancel(ErrClosed)
}

// deliverLastFrames ends the broadcasts, and waits for the results of their logs.
func (c *Client) deliverLastFrames(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.deliveryContext, func() { cancel(ErrClosed) })()
	if session, _ := c.getSession(); c.publisher.HasPendingLogs() {
		// A session that has just begun takes the last frames only of a name that it has announced.
		announceContext, cancelAnnounce := context.WithTimeout(ctx, 2*maxRoundTrip)
		_ = session.WaitUntilAnnounced(announceContext) // The results of the logs show a failure.
		cancelAnnounce()
		if !session.HasRecords() {
			c.waitForSubscribersToFollow(ctx, session)
		}
		wait.Sleep(ctx, closePollInterval) // A Producer that has signalled its completion to the caller may be about to return.
	}
	c.publisher.UnpublishAll()
	if !waitUntil(ctx, func() bool { return !c.publisher.HasPendingLogs() }) {
		return fmt.Errorf("%w: stopped waiting for the relay to acknowledge the last frames: %w", ErrDeliveryUnknown, context.Cause(ctx))
	}
	return c.publisher.GetDeliveryError()
}

// withdrawNotices tells the publishers that a takeover has replaced that this client's viewers will not return.
func (c *Client) withdrawNotices(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, withdrawalTimeout)
	defer cancel()
	waitUntil(ctx, func() bool { return !c.publisher.WithdrawNotices() })
}

// waitForSubscribersToFollow returns sessionOverlap after session has replaced another, or acknowledgementReserve before the
// deadline of ctx. Subscribers can fetch a track from a relay without records only if they have asked for it before its name ends.
func (c *Client) waitForSubscribersToFollow(ctx context.Context, session *moqclient.Session) {
	const acknowledgementReserve = time.Second
	c.mutex.Lock()
	delay := time.Until(c.replacementTime.Add(sessionOverlap))
	c.mutex.Unlock()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)-acknowledgementReserve)
	}
	select {
	case <-time.After(delay):
	case <-session.GetGoaway():
	case <-session.Context().Done():
	case <-ctx.Done():
	}
}

// returnToOrigin keeps a session with the relay of lost until ctx is done. The
// names have ended, so viewers would look for their last frames at no other relay.
func (c *Client) returnToOrigin(ctx context.Context, lost *moqclient.Session, dial dialer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.deliveryContext, cancel)()
	address := newAddressList([]dialer{dial}, nil)
	for session := lost; ctx.Err() == nil; {
		connection, err := address.redialCurrent(ctx, context.Cause(session.Context()))
		if err != nil {
			if errors.Is(err, ErrUnauthorized) && c.ctx.Err() != nil {
				c.stopDelivery()
			}
			return
		}
		if c.ctx.Err() != nil { // A closing client has no other session.
			c.logSessionStart(connection)
		}
		session = c.newSession(connection, moqclient.Options{Publisher: c.publisher, Lost: lost})
		c.mutex.Lock()
		c.retiringSessions[session] = struct{}{}
		c.mutex.Unlock()
		select {
		case <-session.Context().Done():
		case <-ctx.Done():
		}
		c.closeRetiringSession(session)
	}
}

func waitUntil(ctx context.Context, isDone func() bool) bool {
	for !isDone() {
		if !wait.Sleep(ctx, closePollInterval) {
			return false
		}
	}
	return true
}

// retireSessionLocked closes a replaced session once the subscriptions and publications have had the time to move.
func (c *Client) retireSessionLocked(session *moqclient.Session) {
	c.retiringSessions[session] = struct{}{}
	minOverlapEnd := c.minOverlapEnd
	go func() {
		c.waitForHandover(session)
		c.waitForEntriesToMove(session)
		wait.Sleep(session.Context(), time.Until(minOverlapEnd))
		// The relay may be the only one that has the last frames of a track.
		waitUntil(session.Context(), func() bool { return !session.HasTransfers() })
		c.closeRetiringSession(session)
	}()
}

func (c *Client) closeRetiringSession(session *moqclient.Session) {
	session.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.retiringSessions, session)
}

func (c *Client) closeSessions() {
	c.stopDelivery()
	c.mutex.Lock()
	sessions := append(slices.Collect(maps.Keys(c.retiringSessions)), c.session)
	c.mutex.Unlock()
	for _, session := range sessions {
		session.Close()
	}
	c.publisher.StopTimers()
}
