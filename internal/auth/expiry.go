package auth

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"
)

// grantExpiry is when a session's credentials expire. A reload of the CA and a renewal can move it.
type grantExpiry struct {
	mutex sync.Mutex
	time  time.Time
	timer *time.Timer
	// handleExpiry is nil before ScheduleExpiry, and after the end of its context.
	handleExpiry func()
	// renewal is the source of the latest token that RenewGrant has adopted, or nil.
	renewal *grantSource
}

func (e *grantExpiry) setTime(expiry time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.setTimeLocked(expiry)
}

func (e *grantExpiry) setTimeLocked(expiry time.Time) {
	if e.time = expiry; e.timer != nil {
		e.timer.Stop()
	}
	if e.handleExpiry != nil && !expiry.IsZero() {
		e.timer = time.AfterFunc(time.Until(expiry), e.handleExpiry)
	}
}

// getCurrentSource returns what the grant of s now depends on.
func (s *grantSource) getCurrentSource() *grantSource {
	e := s.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return cmp.Or(e.renewal, s)
}

// RenewGrant makes token the credential of grant, a result of a, and
// returns the expiry of token. The grant stays the same, so token must have its subject and all its prefixes.
func (a *Authenticator) RenewGrant(grant Grant, token string) (expiry time.Time, err error) {
	renewed, err := a.authenticateSource(grantSource{root: grant.source.root, token: token})
	switch {
	case err != nil:
		return expiry, err
	case renewed.source.key == nil: // A development relay without keys ignores tokens.
		return grant.GetCurrentExpiry(), nil
	case grant.source.key == nil:
		return expiry, fmt.Errorf("%w: the session began without a token, expected the first one in its URL or SETUP", ErrForbidden)
	case renewed.Subject != grant.Subject:
		return expiry, fmt.Errorf("%w: the token has the subject %.100q, expected %.100q as in the session's first", ErrForbidden, renewed.Subject, grant.Subject)
	case !renewed.coversGrant(grant):
		return expiry, fmt.Errorf("%w: the token grants less than the session's first", ErrForbidden)
	}
	e := grant.source.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.renewal, renewed.source.expiry = renewed.source, e
	e.setTimeLocked(renewed.Expiry)
	return renewed.Expiry, nil
}

// GetCurrentExpiry returns Expiry as of the latest CheckGrant. g must be the result of an Authenticator.
func (g Grant) GetCurrentExpiry() time.Time {
	e := g.source.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.time
}

// ScheduleExpiry calls handleExpiry at GetCurrentExpiry, unless that is zero or ctx is done first.
func (g Grant) ScheduleExpiry(ctx context.Context, handleExpiry func()) {
	e := g.source.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.handleExpiry = handleExpiry
	e.setTimeLocked(e.time)
	context.AfterFunc(ctx, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.handleExpiry = nil
		e.setTimeLocked(e.time)
	})
}
