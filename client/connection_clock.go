package client

import (
	"context"
	"sync"
	"time"
)

// connectionClock advances only while the client has a session, so its own outages count towards no timeout. It is safe for concurrent use.
type connectionClock struct {
	mutex        sync.Mutex
	sessionCount int
	total        time.Duration // Up to updateTime.
	updateTime   time.Time
}

// addSession counts a session until its context is done.
func (c *connectionClock) addSession(ctx context.Context) {
	c.updateTotal(1)
	context.AfterFunc(ctx, func() { c.updateTotal(-1) })
}

// getConnectedDuration returns the time in which any session has been open.
func (c *connectionClock) getConnectedDuration() time.Duration { return c.updateTotal(0) }

func (c *connectionClock) updateTotal(addedSessionCount int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.sessionCount > 0 {
		c.total += now.Sub(c.updateTime)
	}
	c.sessionCount, c.updateTime = c.sessionCount+addedSessionCount, now
	return c.total
}
