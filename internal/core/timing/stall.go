package timing

import "time"

// A relay that was not running has sent nothing, so it cannot expect an answer until it has resumed. Only the first
// stall of a wait therefore restarts its timeout: what the relay sends after that one is answered during any later one.

// maxStallCount stalls, which begin over two ticks apart, outlast every timeout that allows for them.
const maxStallCount = 16

type stall struct{ stalledAt, resumedAt Time }

// recordStall extends the previous stall if no tick has run, and so no heartbeat was sent, since that one.
func (c *Clock) recordStall(resumedAt Time) {
	if count := len(c.stalls); count > 0 && c.TickedAt < c.ResumedAt {
		c.stalls[count-1].resumedAt = resumedAt
	} else {
		c.stalls = append(c.stalls[max(0, count+1-maxStallCount):], stall{c.Now, resumedAt})
	}
	c.StalledAt, c.ResumedAt = c.Now, resumedAt
}

// FindResumption returns the end of the first stall of at least minDuration that ended after since, or Never.
func (c *Clock) FindResumption(since Time, minDuration time.Duration) Time {
	return c.findStallEnd(minDuration, func(s stall) bool { return s.resumedAt > since })
}

// FindPauseEnd returns the end of the first LongPause after the arrival of evidence from heardAt, or Never.
// Evidence that is dated within a pause has arrived after it, so the next pause applies if there is one.
func (c *Clock) FindPauseEnd(heardAt Time) Time {
	return max(c.FindResumption(heardAt, LongPause), c.findStallEnd(LongPause, func(s stall) bool { return s.stalledAt >= heardAt }))
}

func (c *Clock) findStallEnd(minDuration time.Duration, isMatch func(stall) bool) Time {
	for _, s := range c.stalls {
		if isMatch(s) && s.resumedAt-s.stalledAt >= minDuration {
			return s.resumedAt
		}
	}
	return Never
}

// GetWaitStart returns the time from which a wait that began at since counts.
func (c *Clock) GetWaitStart(since Time) Time { return max(since, c.FindResumption(since, 0)) }

// GetWaitDuration returns for how long input that is awaited from since on is known to be missing.
// For one Tick after a stall, the input that arrived during it may be unread.
func (c *Clock) GetWaitDuration(since Time) time.Duration {
	if c.Now-c.ResumedAt < Tick {
		return c.StalledAt - c.GetWaitStart(since)
	}
	return c.Now - c.GetWaitStart(since)
}
