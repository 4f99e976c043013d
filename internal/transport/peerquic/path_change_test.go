package peerquic

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// videoBytesPerSecond is 8 Mbit/s.
const videoBytesPerSecond = 1_000_000

// startTimedMedia is startMedia with a writer that skips no frame.
// Its result waits for duration, and returns the maximum age of the oldest unread byte in that time.
func (l *simulatedLink) startTimedMedia(t *testing.T, bytesPerSecond int) (measureMaxLag func(duration time.Duration) time.Duration) {
	readBytes := l.startMediaWriter(t, func(media io.Writer) {
		const framesPerSecond = 25
		frame := make([]byte, bytesPerSecond/framesPerSecond)
		for dueTime := time.Now(); ; dueTime = dueTime.Add(time.Second / framesPerSecond) {
			time.Sleep(time.Until(dueTime))
			if _, err := media.Write(frame); err != nil {
				return
			}
		}
	})
	startTime := time.Now()
	return func(duration time.Duration) (maxLag time.Duration) {
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(20 * millisecond) {
			maxLag = max(maxLag, time.Since(startTime)-time.Duration(readBytes.Load())*time.Second/time.Duration(bytesPerSecond))
		}
		return maxLag
	}
}

// measureAnnouncements sends small announcements for duration.
func (l *simulatedLink) measureAnnouncements(t *testing.T, duration time.Duration, results figures) {
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(25 * millisecond) {
		delay, _ := l.sendBurst(t, 100)
		results.addValue("announcement ms", getMilliseconds(delay))
	}
}

func TestMediaDoesNotFillLongQueue(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 40 * millisecond, mbitPerSecond: 0.3, queueDelay: 30 * time.Second},
		{roundTrip: 40 * millisecond, mbitPerSecond: 1, queueDelay: 5 * time.Second},
		{roundTrip: 40 * millisecond, mbitPerSecond: 1, queueDelay: 5 * time.Second, maxPause: 100 * millisecond},
		{roundTrip: 300 * millisecond, mbitPerSecond: 1, queueDelay: 5 * time.Second},
		{roundTrip: 80 * millisecond, mbitPerSecond: 2, queueDelay: 2 * time.Second, loss: 0.02},
	} {
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			mediaBytes := link.startMedia(t, 4*videoBytesPerSecond)
			link.measureAnnouncements(t, time.Minute, results)
			results.addValue("media Mbit/s", float64(mediaBytes.Load())*8e-6/60)
		}, func(t *testing.T, results figures) {
			assert.Less(t, slices.Max(results["announcement ms"]), 1250.0)
			assert.Greater(t, results.getMedian("media Mbit/s"), 0.7*path.mbitPerSecond)
		})
	}
}

func TestUnusedMediaWindowExpires(t *testing.T) {
	runLink(t, 0, pathProperties{roundTrip: 40 * millisecond}, transport.PriorityMedia, func(t *testing.T, link *simulatedLink) {
		link.sendBurst(t, tableBytes)
		link.setProperties(slowPeerPath)
		time.Sleep(35 * time.Second)
		sentBytesBefore := link.getForwardBytes()
		go writeUntilError(link.stream)
		time.Sleep(200 * millisecond)
		assert.Less(t, link.getForwardBytes()-sentBytesBefore, 125_000, "the path delivers 125,000 bytes per second")
	})
}

// runRateDecrease limits a link with 8 Mbit/s of media to mbitPerSecond, and calls checkDelay with the longest delay of an announcement.
func runRateDecrease(t *testing.T, mbitPerSecond float64, checkDelay func(t *testing.T, milliseconds float64)) {
	slowPath := pathProperties{roundTrip: 40 * millisecond, mbitPerSecond: mbitPerSecond, queueDelay: 5 * time.Second}
	runScenario(t, pathProperties{roundTrip: slowPath.roundTrip}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
		link.startMedia(t, videoBytesPerSecond)
		time.Sleep(4 * time.Second)
		link.setProperties(slowPath)
		link.measureAnnouncements(t, 20*time.Second, results)
	}, func(t *testing.T, results figures) {
		checkDelay(t, slices.Max(results["announcement ms"]))
	})
}

func TestMediaStopsWhenRateFallsBeforeLongQueue(t *testing.T) {
	runRateDecrease(t, 2, func(t *testing.T, milliseconds float64) { assert.Less(t, milliseconds, 1250.0) })
}

func TestAnnouncementIsTimelyAfterExtremeRateDecrease(t *testing.T) {
	runRateDecrease(t, 0.2, func(t *testing.T, milliseconds float64) {
		var violation error
		if milliseconds > 3000 {
			violation = fmt.Errorf("an announcement waited %.0f ms behind media in flight, expected at most 3000", milliseconds)
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestMediaKeepsItsRateAfterDelayIncrease(t *testing.T) {
	for _, change := range []struct {
		path           pathProperties
		peakRoundTrip  time.Duration // For the first 1.5 s.
		bytesPerSecond int
	}{
		{pathProperties{roundTrip: 160 * millisecond}, 280 * millisecond, videoBytesPerSecond},
		{pathProperties{roundTrip: 200 * millisecond}, 200 * millisecond, 4 * videoBytesPerSecond},
		{pathProperties{roundTrip: 230 * millisecond, maxPause: 10 * millisecond}, 230 * millisecond, videoBytesPerSecond},
		{pathProperties{roundTrip: 280 * millisecond}, 280 * millisecond, videoBytesPerSecond},
		{pathProperties{roundTrip: 280 * millisecond, loss: 0.02}, 280 * millisecond, videoBytesPerSecond},
		{pathProperties{roundTrip: 600 * millisecond}, 600 * millisecond, 2 * videoBytesPerSecond},
		{pathProperties{roundTrip: time.Second}, time.Second, videoBytesPerSecond / 8},
	} {
		t.Run(change.path.String(), func(t *testing.T) {
			runScenario(t, pathProperties{roundTrip: 40 * millisecond}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
				measureMaxLag := link.startTimedMedia(t, change.bytesPerSecond)
				time.Sleep(4 * time.Second)
				link.setProperties(pathProperties{roundTrip: change.peakRoundTrip})
				time.AfterFunc(1500*millisecond, func() { link.setProperties(change.path) })
				results.addValue("peak lag ms", getMilliseconds(measureMaxLag(10*time.Second)))
				results.addValue("final lag ms", getMilliseconds(measureMaxLag(3*time.Second)))
			}, func(t *testing.T, results figures) {
				assert.Less(t, results.getMedian("peak lag ms"), getMilliseconds(time.Second+3*change.peakRoundTrip))
				assert.Less(t, results.getMedian("final lag ms"), 1000.0)
			})
		})
	}
}

func TestMediaRecoversFromHeavyLossOnLossyPath(t *testing.T) {
	for name, disruption := range map[string]pathProperties{
		"loss":       {roundTrip: 150 * millisecond, loss: 0.5},
		"rate limit": {roundTrip: 150 * millisecond, loss: 0.1, mbitPerSecond: 1},
	} {
		t.Run(name, func(t *testing.T) {
			for loss, maxPause := range map[float64]time.Duration{0.05: 50 * millisecond, 0.07: 10 * millisecond, 0.08: 30 * millisecond, 0.1: 10 * millisecond} {
				path := pathProperties{roundTrip: disruption.roundTrip, loss: loss, maxPause: maxPause}
				runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
					measureMaxLag := link.startTimedMedia(t, videoBytesPerSecond)
					for range 2 {
						time.Sleep(2 * time.Second)
						link.setProperties(disruption)
						time.Sleep(3 * time.Second)
						link.setProperties(path)
						results.addValue("peak lag ms", getMilliseconds(measureMaxLag(20*time.Second)))
						results.addValue("final lag ms", getMilliseconds(measureMaxLag(2*time.Second)))
					}
				}, func(t *testing.T, results figures) {
					assert.Less(t, slices.Max(results["final lag ms"]), 2000.0)
				})
			}
		})
	}
}

func TestReorderingIsNotLoss(t *testing.T) {
	for _, path := range []pathProperties{
		{roundTrip: 10 * millisecond, maxReordering: 5 * millisecond},
		{roundTrip: 80 * millisecond, maxReordering: 2 * millisecond},
		{roundTrip: 80 * millisecond, maxReordering: 20 * millisecond},
		{roundTrip: 150 * millisecond, maxReordering: 5 * millisecond, loss: 0.02},
	} {
		runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
			results.addValue("lag ms", getMilliseconds(link.startTimedMedia(t, 2_500_000)(8*time.Second)))
			statistics := link.sender.GetStatistics()
			results.addValue("loss", float64(statistics.PacketsLost)/float64(statistics.PacketsSent))
		}, func(t *testing.T, results figures) {
			assert.Less(t, results.getMedian("lag ms"), 1000.0)
			assert.Less(t, results.getMedian("loss"), path.loss+0.01)
		})
	}
}

func TestMediaIsTimelyOnANewLongLink(t *testing.T) {
	runScenario(t, pathProperties{roundTrip: time.Second}, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
		results.addValue("peak lag ms", getMilliseconds(link.startTimedMedia(t, videoBytesPerSecond)(15*time.Second)))
	}, func(t *testing.T, results figures) {
		var violation error
		if milliseconds := slices.Max(results["peak lag ms"]); milliseconds > 2000 {
			violation = fmt.Errorf("media was %.0f ms late, expected at most 2000", milliseconds)
		}
		testsupport.ExpectFailure(t, violation)
	})
}

func TestMediaKeepsItsRateWithExtremeJitter(t *testing.T) {
	path := pathProperties{roundTrip: 80 * millisecond, maxPause: 300 * millisecond, loss: 0.02}
	runScenario(t, path, transport.PriorityAnnounce, func(t *testing.T, link *simulatedLink, results figures) {
		mediaBytes := link.startMedia(t, videoBytesPerSecond)
		time.Sleep(30 * time.Second)
		results.addValue("delivered percent", 100*float64(mediaBytes.Load())/(30*videoBytesPerSecond))
	}, func(t *testing.T, results figures) {
		var violation error
		if percent := results.getMedian("delivered percent"); percent < 90 {
			violation = fmt.Errorf("the link delivered %.0f%% of the media, expected at least 90%%", percent)
		}
		testsupport.ExpectIntermittentFailure(t, violation)
	})
}
