package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestInputCountsAfterAGapOfACongestedLink(t *testing.T) {
	runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
		c.IsOrdered = true
		for range 4 {
			time.Sleep(250 * time.Millisecond)
			c.PollAliveTime()
		}
		require.Equal(t, time.Now().Add(-MaxInputDelay), c.pollAfterInput(0))
	})
}

func TestInputStopsRenewingTheLeaseWithoutNewAcknowledgements(t *testing.T) {
	runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
		receiveInput := func(duration time.Duration) (aliveTime time.Time) {
			for range duration / timing.Tick {
				time.Sleep(timing.Tick)
				c.measurement.InputCount++
				aliveTime = c.PollAliveTime()
			}
			return aliveTime
		}
		for range 5 { // A congested uplink delivers few acknowledgements, and each is late.
			require.WithinDuration(t, receiveInput(time.Second), time.Now(), MaxInputDelay+2*timing.Tick)
			c.pollAfterInput(10 * time.Second)
		}
		cutTime := time.Now()
		require.Less(t, receiveInput(time.Minute).Sub(cutTime)+timing.Lease, 5*time.Second)
		require.WithinDuration(t, c.pollAfterInput(time.Millisecond), time.Now(), timing.Tick)
	})
}

// The client receives nothing. From blockedTime on, its end waits for the congestion window, which PTO probes ignore.
func TestTimeoutProbesOfABlockedClientDoNotDelayItsEnd(t *testing.T) {
	runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
		const maxEndDelay, probeTimeout = 5 * time.Second, 70 * time.Millisecond
		blockedTime := time.Now()
		for delay := probeTimeout; delay < maxEndDelay; delay = 2*delay + probeTimeout {
			c.scheduleInput(delay, 0)
		}
		for range maxEndDelay / timing.Tick {
			time.Sleep(timing.Tick)
			require.LessOrEqual(t, c.PollAliveTime().Sub(blockedTime)+timing.Lease, maxEndDelay)
		}
	})
}

// The client receives nothing, so no acknowledgement reveals that the packet with its end was lost at endTime.
func TestInputAfterALostEndDoesNotRenewTheLeaseDuringADownlinkCut(t *testing.T) {
	runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
		const maxEndDelay, cutDuration = 5 * time.Second, 18 * time.Second
		endTime := time.Now()
		for range cutDuration / timing.Tick {
			time.Sleep(timing.Tick)
			c.measurement.InputCount++
			require.LessOrEqual(t, c.PollAliveTime().Sub(endTime)+timing.Lease, maxEndDelay)
		}
	})
}
