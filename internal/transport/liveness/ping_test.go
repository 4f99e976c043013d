package liveness

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
)

// scriptedConnection has the input that a test gives it.
type scriptedConnection struct {
	Pinger
	mutex       sync.Mutex
	measurement Measurement
	// pauseDuration blocks the next probe, as a pause of the process would.
	pauseDuration time.Duration
}

// runAfterRoundTrip calls test in virtual time, on a connection that has completed two round trips.
func runAfterRoundTrip(t *testing.T, test func(*testing.T, *scriptedConnection)) {
	bubble.RunTest(t, func(t *testing.T) {
		c := &scriptedConnection{}
		c.SessionContext = t.Context()
		c.SendProbe = func() {
			time.Sleep(c.pauseDuration)
			c.pauseDuration = 0
		}
		c.GetMeasurement = func() Measurement {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.measurement
		}
		c.scheduleInput(50*time.Millisecond, time.Millisecond)
		_, err := c.Ping(t.Context())
		require.NoError(t, err)
		time.Sleep(acknowledgementDelay)
		c.pollAfterInput(time.Millisecond)
		test(t, c)
	})
}

// scheduleInput delivers a packet after delay. It yields a sample unless roundTrip is 0.
func (c *scriptedConnection) scheduleInput(delay, roundTrip time.Duration) {
	time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.measurement.InputCount++
		if roundTrip > 0 {
			c.measurement.SampleID++
			c.measurement.LatestRoundTrip = roundTrip
		}
	})
}

func (c *scriptedConnection) pollAfterInput(roundTrip time.Duration) time.Time {
	c.PollAliveTime()
	c.scheduleInput(time.Millisecond, roundTrip)
	time.Sleep(acknowledgementDelay)
	return c.PollAliveTime()
}

func (c *scriptedConnection) requireNoAnswer(t *testing.T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := c.Ping(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestPingSubtractsTheDelayOfTheInput(t *testing.T) {
	for roundTrip, expectedAge := range map[time.Duration]time.Duration{
		20 * time.Millisecond: 20 * time.Millisecond, 3 * time.Second: MaxInputDelay, 0: MaxInputDelay,
	} {
		runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
			c.IsOrdered = roundTrip == 0 // Only then does input count long after the last sample.
			for range time.Second / acknowledgementDelay {
				c.pollAfterInput(0)
			}
			startTime := time.Now()
			aliveTime := c.pollAfterInput(roundTrip)
			assert.Equal(t, expectedAge, startTime.Sub(aliveTime), "round trip %v", roundTrip)
		})
	}
}

func TestPingAfterAGapIgnoresRoundTripsThatBeganBeforeTheCall(t *testing.T) {
	for delay := time.Millisecond; delay < time.Second; delay += 10 * time.Millisecond {
		runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
			time.Sleep(time.Second)
			c.scheduleInput(delay, delay+time.Millisecond)
			c.requireNoAnswer(t)
		})
	}
}

func TestStarvedPollReturnsTheStartOfAnEarlierRoundTrip(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, time.Second} {
		runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
			const roundTrip = time.Second
			time.Sleep(time.Second)
			startTime := time.Now()
			c.PollAliveTime()
			c.scheduleInput(stall/2, roundTrip)
			time.Sleep(stall)
			assert.Equal(t, startTime.Add(-roundTrip), c.PollAliveTime())
		})
	}
}

func TestSampleThatWaitedThroughAStallIsDatedByItsProbe(t *testing.T) {
	for _, stallDuration := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second} {
		for _, roundTrip := range []time.Duration{time.Millisecond, stallDuration} {
			runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
				c.PollAliveTime()
				probeTime := time.Now()
				c.measurement.SampleSendTime = probeTime
				c.scheduleInput(stallDuration, roundTrip)
				time.Sleep(stallDuration + time.Millisecond)
				require.Equal(t, probeTime, c.PollAliveTime())
			})
		}
	}
}
