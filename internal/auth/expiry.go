package auth

import (
	"context"
	"sync"
	"time"
)

// grantExpiry is when a session's credentials expire. A reload of the CA can move it.
type grantExpiry struct {
	mutex sync.Mutex
	time  time.Time
	timer *time.Timer
}

func (e *grantExpiry) setTime(expiry time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.time = expiry; e.timer != nil && e.timer.Stop() {
		e.timer.Reset(time.Until(expiry))
	}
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
	if e.time.IsZero() {
		return
	}
	e.timer = time.AfterFunc(time.Until(e.time), handleExpiry)
	context.AfterFunc(ctx, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.timer.Stop()
	})
}
