package peerquic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestIdleLinkMeasuresItsRoundTripWithoutTheAcknowledgementDelay(t *testing.T) {
	const roundTrip = 2 * millisecond
	for slowDuration, timeout := range map[time.Duration]time.Duration{
		time.Second: time.Second, 10 * time.Second: 3 * time.Second, 10 * time.Minute: time.Minute + time.Second,
	} {
		runLink(t, 0, pathProperties{roundTrip: 22 * millisecond}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
			time.Sleep(slowDuration)
			link.setProperties(pathProperties{roundTrip: roundTrip})
			time.Sleep(timeout)
			assert.InDelta(t, roundTrip, link.sender.GetStatistics().MinRoundTrip, float64(millisecond), "slow for %v", slowDuration)
		})
	}
}
