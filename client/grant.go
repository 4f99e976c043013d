package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// grantCheckDelay spares a broadcast that is announced at once the check of its grant.
const grantCheckDelay = 500 * time.Millisecond

// broadcastWaiter waits for the broadcast of one Subscribe call. A relay does not announce
// a name that the credentials do not grant, so each session on which it waits is asked once.
type broadcastWaiter struct {
	client        *Client
	name          string
	followed      *followedName
	handleRefusal func(error)
	session       *moqclient.Session // The latest one for which a check was scheduled.
}

// waitForChange returns at change, retry or a new session, or when ctx is done.
func (w *broadcastWaiter) waitForChange(ctx context.Context, change <-chan struct{}, retry <-chan time.Time) {
	session, sessionChange := w.client.getSession()
	if session != w.session {
		w.session = session
		time.AfterFunc(grantCheckDelay, func() { w.checkGrant(ctx, session) })
	}
	select {
	case <-sessionChange:
	case <-change:
	case <-retry:
	case <-ctx.Done():
	}
}

func (w *broadcastWaiter) checkGrant(ctx context.Context, session *moqclient.Session) {
	w.client.mutex.Lock()
	needsCheck := session == w.client.session && session != w.followed.announcingSession
	w.client.mutex.Unlock()
	if !needsCheck || ctx.Err() != nil {
		return
	}
	if err := session.CheckSubscribeGrant(ctx, w.name); hasErrorCode(err, transport.CodeUnauthorized) && session.Context().Err() == nil {
		w.handleRefusal(fmt.Errorf("%w: the credentials do not grant a subscription to %q: %w", ErrUnauthorized, w.name, err))
	}
}

// explainRefusal adds the rule that name breaks to a refusal. Only the relay decides, since 0556bc2 accepts more names.
func explainRefusal(name string, err error) error {
	if nameErr := v1.CheckName([]byte(name)); nameErr != nil && errors.Is(err, ErrUnauthorized) {
		return fmt.Errorf("%q: %w: %w", name, nameErr, err)
	}
	return err
}
