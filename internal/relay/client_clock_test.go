package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadingsThatAPauseHasDelayedDoNotSetTheClientsClockBack(t *testing.T) {
	const startTime = time.Hour
	clock := newClientClock(startTime)
	clock.addReading(0, startTime)
	clock.addReading(10*time.Second, startTime+13*time.Second)
	clock.addReading(10500*time.Millisecond, startTime+13*time.Second+time.Millisecond)
	require.Equal(t, 14*time.Second, clock.getTime(startTime+14*time.Second))

	clock.addReading(12*time.Second, startTime+15*time.Second) // The client's clock has stood still.
	clock.addReading(13*time.Second, startTime+16*time.Second)
	require.Equal(t, 14*time.Second, clock.getTime(startTime+17*time.Second))
}
