package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputCountsAfterAGapOfACongestedLink(t *testing.T) {
	runAfterRoundTrip(t, func(t *testing.T, c *scriptedConnection) {
		for range 4 {
			time.Sleep(250 * time.Millisecond)
			c.PollAliveTime()
		}
		require.Equal(t, time.Now().Add(-MaxInputDelay), c.pollAfterInput(0))
	})
}
