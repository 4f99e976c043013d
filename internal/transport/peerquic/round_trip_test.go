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

func TestMinRoundTripFollowsLongerPath(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 30 * millisecond},
		{roundTrip: 150 * millisecond, loss: 0.05, maxPause: 10 * millisecond},
		{roundTrip: 800 * millisecond},
	} {
		for _, bytesPerSecond := range []int{0, 200_000} {
			runLink(t, 0, pathProperties{roundTrip: 10 * millisecond}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
				if bytesPerSecond > 0 {
					link.startMedia(t, bytesPerSecond)
				}
				time.Sleep(2 * time.Second)
				link.setProperties(path)
				time.Sleep(20 * time.Second)
				assert.InDelta(t, path.roundTrip, link.sender.GetMinRoundTrip(), float64(path.roundTrip/20), "%v with %d bytes per second", path, bytesPerSecond)
			})
		}
	}
}

func TestMinRoundTripIgnoresQueuesAndBusyHosts(t *testing.T) {
	const roundTrip = 20 * millisecond
	for path, bytesPerSecond := range map[pathProperties]int{
		{roundTrip: roundTrip, mbitPerSecond: 1}:                                500_000,
		{roundTrip: roundTrip, mbitPerSecond: 0.3, queueDelay: 5 * time.Second}: 500_000,
		{roundTrip: roundTrip, mbitPerSecond: 1, queueDelay: 5 * time.Second}:   120_000,
		{roundTrip: roundTrip, mbitPerSecond: 2, loss: 0.05}:                    500_000,
		{roundTrip: roundTrip + 20*millisecond, maxPause: 50 * millisecond}:     0,
		{roundTrip: roundTrip + 200*millisecond, maxPause: 500 * millisecond}:   10_000,
	} {
		runLink(t, 0, pathProperties{roundTrip: roundTrip}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink) {
			time.Sleep(time.Second)
			link.setProperties(path)
			if bytesPerSecond > 0 {
				link.startMedia(t, bytesPerSecond)
			}
			for range 1200 {
				time.Sleep(100 * millisecond)
				if !assert.Less(t, link.sender.GetMinRoundTrip(), roundTrip+millisecond, "%v", path) {
					return
				}
			}
		})
	}
}
