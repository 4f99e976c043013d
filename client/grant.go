package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// grantCheckDelay spares a broadcast that is announced at once the check of its grant.
const grantCheckDelay = 500 * time.Millisecond

// checkGrants returns an error once a relay refuses a subscription to name, or ctx is done. A relay does not
// announce a name that the credentials do not grant, so each session that has not announced it is asked once.
func (c *Client) checkGrants(ctx context.Context, name string, followed *followedName) error {
	for ctx.Err() == nil {
		session, sessionChange := c.getSession()
		wait.Sleep(ctx, grantCheckDelay)
		c.mutex.Lock()
		needsCheck := session == c.session && session != followed.announcingSession
		c.mutex.Unlock()
		if needsCheck && ctx.Err() == nil {
			if err := session.CheckSubscribeGrant(ctx, name); hasErrorCode(err, transport.CodeUnauthorized) && session.Context().Err() == nil {
				return fmt.Errorf("%w: the credentials do not grant a subscription to %q: %w", ErrUnauthorized, name, err)
			}
		}
		select {
		case <-sessionChange:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// explainRefusal adds the rule that name breaks to a refusal. Only the relay decides, since other implementations accept more names.
func explainRefusal(name string, err error) error {
	if nameErr := v1.CheckName([]byte(name)); nameErr != nil && errors.Is(err, ErrUnauthorized) {
		return fmt.Errorf("%q: %w: %w", name, nameErr, err)
	}
	return err
}
