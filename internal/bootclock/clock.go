// Package bootclock is a monotonic clock that includes system suspends. Go's own
// stops during one on Linux, so a relay that wakes would take old evidence for fresh.
package bootclock

import (
	"sync"
	"time"
)

// minSuspend exceeds the error of reading two clocks in turn.
const minSuspend = 10 * time.Millisecond

// Clock measures the time since its start. It is safe for concurrent use.
type Clock struct {
	startTime time.Time

	mutex    sync.Mutex // Guards the fields below.
	readTime time.Time
	// systemSuspended is the last result of readSystemSuspended, and suspended the part of it since startTime.
	systemSuspended, suspended time.Duration
	// wakeTime is the first reading after the last suspend.
	wakeTime time.Time
}

// New returns a clock whose zero is startTime, which must be a recent result of time.Now.
func New(startTime time.Time) *Clock {
	return &Clock{startTime: startTime, readTime: startTime, systemSuspended: readSystemSuspended(), wakeTime: startTime}
}

// ReadElapsed returns the time since the start.
func (c *Clock) ReadElapsed() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if now.Round(0).Sub(c.readTime)-now.Sub(c.readTime) >= minSuspend { // A suspend advances the wall clock, which needs no system call.
		c.recordSuspended(readSystemSuspended(), now)
	}
	c.readTime = now
	return now.Sub(c.startTime) + c.suspended
}

func (c *Clock) recordSuspended(systemSuspended time.Duration, now time.Time) {
	if increase := systemSuspended - c.systemSuspended; increase >= minSuspend {
		c.systemSuspended, c.suspended, c.wakeTime = systemSuspended, c.suspended+increase, now
	}
}

// ConvertToElapsed returns the reading at a past time, or an earlier one if that time may precede a suspend.
func (c *Clock) ConvertToElapsed(past time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if past.Before(c.wakeTime) {
		return past.Sub(c.startTime)
	}
	return past.Sub(c.startTime) + c.suspended
}

// ConvertToTime returns when the clock will read elapsed, unless the system is suspended again.
func (c *Clock) ConvertToTime(elapsed time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startTime.Add(elapsed - c.suspended)
}
