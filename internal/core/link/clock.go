package link

import "time"

const (
	// clockWindow is the minimum time for which a sample counts.
	clockWindow = 5 * time.Second
	// driftDivisor bounds the drift between two clocks. NTP slews each by at most 1/2000.
	driftDivisor = 1000
)

// peerClock is a lower bound of the peer's clock minus ours. A frame arrives after
// it was sent, so each gives one, and the fastest frame gives the best. A time
// converted with it is never later than the truth, however the link delays frames.
type peerClock struct {
	isKnown bool
	// The best samples of two consecutive windows, each plus the greatest drift up to its arrival.
	current, previous time.Duration
	windowStart       time.Duration
	// lastSentAt is the peer's clock in its latest frame. Its direction of the link worked then.
	lastSentAt time.Duration
}

func getMaxDrift(now time.Duration) time.Duration {
	return (now / driftDivisor).Truncate(time.Microsecond)
}

func (c *peerClock) addSample(sentAt, now time.Duration) {
	switch sample := sentAt - now + getMaxDrift(now); {
	case !c.isKnown:
		*c = peerClock{isKnown: true, current: sample, previous: sample, windowStart: now}
	case now-c.windowStart >= clockWindow:
		c.previous, c.current, c.windowStart = c.current, sample, now
	default:
		c.current = max(c.current, sample)
	}
	c.lastSentAt = max(c.lastSentAt, sentAt)
}

func (c *peerClock) getOffset(now time.Duration) time.Duration {
	return max(c.current, c.previous) - getMaxDrift(now)
}
