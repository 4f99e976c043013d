package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// grantCheckDelay spares a broadcast that is announced at once the check of its grant.
const grantCheckDelay = 500 * time.Millisecond

// broadcastWaiter waits for the broadcast of one Subscribe call. A relay does not announce
// a name that the credentials do not grant, so each session on which it waits is asked once.
type broadcastWaiter struct {
	client         *Client
	name           string
	followed       *followedName
	handleRefusal  func(error)
	checkedSession atomic.Pointer[moqclient.Session]
}

// waitForChange returns at change or retry, or when ctx is done.
func (w *broadcastWaiter) waitForChange(ctx context.Context, change <-chan struct{}, retry <-chan time.Time) {
	for hasNewSession := true; hasNewSession; {
		session, sessionChange := w.client.getSession()
		timer := time.AfterFunc(grantCheckDelay, func() { w.checkGrant(ctx, session) })
		hasNewSession = false
		select {
		case <-sessionChange:
			hasNewSession = true
		case <-change:
		case <-retry:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

func (w *broadcastWaiter) checkGrant(ctx context.Context, session *moqclient.Session) {
	if w.followed.routedSession.Load() == session || w.checkedSession.Swap(session) == session {
		return
	}
	if err := session.CheckSubscribeGrant(ctx, w.name); hasErrorCode(err, transport.CodeUnauthorized) && session.Context().Err() == nil {
		w.handleRefusal(fmt.Errorf("%w: the credentials do not grant a subscription to %q: %w", ErrUnauthorized, w.name, err))
	}
}
