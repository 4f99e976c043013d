package relay

import "time"

// clockPeriod exceeds the time in which the readings that have waited out a pause or a cut arrive.
const clockPeriod = time.Second

// clientClock gives a lower bound of a client's time. Each reading is one, and lower by its delay, so the clock
// uses the best of the last two periods that had readings. Earlier ones would not follow the drift.
type clientClock struct {
	previousOffset, offset, periodStart time.Duration
}

// newClientClock takes the arrival of the request, from whose departure the client counts.
func newClientClock(now time.Duration) clientClock { return clientClock{-now, -now, now} }

func (c *clientClock) addReading(reading, now time.Duration) {
	if now-c.periodStart >= clockPeriod {
		c.previousOffset, c.offset, c.periodStart = c.offset, reading-now, now
	}
	c.offset = max(c.offset, reading-now)
}

func (c *clientClock) getTime(now time.Duration) time.Duration {
	return now + max(c.previousOffset, c.offset)
}
