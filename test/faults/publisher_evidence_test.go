//go:build linux

package faults_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startSendingPublisher returns a plain publisher of "media" and "other", whose small frames keep arriving while it receives nothing.
func startSendingPublisher(t *testing.T, properties netem.Properties) (*moqclient.Publisher, *emulatedPath, *eventRecorder) {
	origin, publisher := startRelay(t, "origin"), moqclient.NewPublisher()
	require.NoError(t, publisher.Publish(func(ctx context.Context, track *moqclient.TrackWriter) (err error) {
		for ; ctx.Err() == nil && err == nil; time.Sleep(50 * time.Millisecond) {
			err = track.WriteFrame(make([]byte, 20))
		}
		return err
	}, "media", "other"))
	path, viewer := startPath(t, origin.clientAddress, properties), dialSession(t, origin.clientAddress, nil)
	dialSession(t, path.address, publisher)
	recorder := recordAnnouncements(t, viewer)
	recorder.waitForCounts(t, eventCounts{startCount: 2}, setupTimeout)
	_, err := viewer.Subscribe("media", "data", moqclient.Handler{OnFrame: func(moqclient.Frame) {}})
	require.NoError(t, err)
	time.Sleep(3 * time.Second)
	return publisher, path, recorder
}

func TestEndThatIsLostDuringADownlinkCutIsInTime(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		for _, cutLead := range []time.Duration{0, time.Second} {
			runVirtualSubtest(t, fmt.Sprint(delay, cutLead), func(t *testing.T) {
				properties := netem.Properties{Delay: delay}
				publisher, path, recorder := startSendingPublisher(t, properties)
				path.setDirection(fromRelay, netem.Properties{IsCut: true})
				time.Sleep(cutLead)
				path.setDirection(towardsRelay, netem.Properties{Delay: delay, Loss: 1})
				time.AfterFunc(40*time.Millisecond, func() { path.setDirection(towardsRelay, properties) })
				publisher.Unpublish("other")
				time.Sleep(maxEndDelay)
				require.True(t, hasEnd(recorder, "other"))
			})
		}
	}
}

func TestShortDownlinkCutEndsNoName(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 150 * time.Millisecond, 350 * time.Millisecond} {
		runVirtualSubtest(t, delay.String(), func(t *testing.T) {
			properties := netem.Properties{Delay: delay}
			_, path, recorder := startSendingPublisher(t, properties)
			for range 5 {
				path.setDirection(fromRelay, netem.Properties{IsCut: true})
				time.Sleep(2500*time.Millisecond - 2*delay)
				path.setProperties(properties)
				time.Sleep(5050 * time.Millisecond)
			}
			require.Equal(t, eventCounts{startCount: 2}, recorder.getCounts())
		})
	}
}

// republishNames ends and starts batches of a plain publisher's names, which each need its confirmation. It returns the slowest start.
func republishNames(t *testing.T, uplink netem.Properties, nameCount, batchCount, batchSize int, arguments ...string) (maxDelay time.Duration) {
	origin, publisher, names := startRelay(t, "origin", arguments...), moqclient.NewPublisher(), generateNames("live", nameCount)
	require.NoError(t, publisher.Publish(nil, names...))
	dialSession(t, startPath(t, origin.clientAddress, uplink).address, publisher)
	recorder, expected := recordAnnouncements(t, dialSession(t, origin.clientAddress, nil)), eventCounts{startCount: nameCount}
	recorder.waitForCounts(t, expected, time.Minute)
	for range batchCount {
		var batch []string
		for index := range batchSize {
			batch = append(batch, names[index*nameCount/batchSize])
		}
		publisher.Unpublish(batch...)
		time.Sleep(time.Second)
		startTime := time.Now()
		require.NoError(t, publisher.Publish(nil, batch...))
		expected.startCount, expected.endCount = expected.startCount+batchSize, expected.endCount+batchSize
		maxDelay = max(maxDelay, recorder.waitForCounts(t, expected, time.Minute).Sub(startTime))
	}
	return maxDelay
}

func TestListingsOfTheRelayDoNotExhaustAPublishersRate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		limits := []string{"--max-session-announce-rate", "1000", "--max-session-broadcasts", "8000"}
		require.Less(t, republishNames(t, netem.Properties{Delay: 100 * time.Millisecond}, 8000, 3, 600, limits...), maxStartDelay)
	})
}

func TestManyGatedNamesOfAPlainPublisherOnASlowUplinkStartInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var violation error
		if delay := republishNames(t, netem.Properties{Delay: 100 * time.Millisecond, MbitPerSecond: 0.25}, 8000, 1, 600); delay > maxStartDelay {
			violation = fmt.Errorf("the slowest start took %v, expected at most %v", delay, maxStartDelay)
		}
		testsupport.ExpectFailure(t, violation)
	})
}

// With a delayed acknowledgement and the wait for a poll, each answer arrives just after the third tick.
func TestPublisherJustBelowTheAssumedRoundTripRecoversFromALoss(t *testing.T) {
	for _, roundTrip := range []time.Duration{700 * time.Millisecond, 730 * time.Millisecond, 748 * time.Millisecond} {
		runVirtualSubtest(t, roundTrip.String(), func(t *testing.T) {
			origin := startRelay(t, "origin")
			edge := startRelay(t, "edge", "--peer", startPath(t, origin.peerAddress, netem.Properties{Delay: 700 * time.Millisecond}).address)
			edge.waitForLinks(t, 1)
			properties := netem.Properties{Delay: roundTrip / 2}
			path, recorder := startPath(t, origin.clientAddress, properties), recordAnnouncements(t, dialSession(t, edge.clientAddress, nil))
			publisher := dialClient(t, path.address)
			require.NoError(t, publisher.Publish(nil, "first"))
			require.NoError(t, dialClient(t, startPath(t, origin.clientAddress, netem.Properties{Delay: 300 * time.Millisecond}).address).Publish(nil, "other"))
			recorder.waitForCounts(t, eventCounts{startCount: 2}, time.Minute)
			path.setProperties(netem.Properties{IsCut: true})
			time.Sleep(300 * time.Millisecond)
			path.setProperties(properties)
			time.Sleep(3 * time.Second)
			for index, name := range generateNames("live", 10) {
				require.NoError(t, publisher.Publish(nil, name))
				recorder.waitForCounts(t, eventCounts{startCount: 3 + index}, maxStartDelay+roundTrip/2)
			}
		})
	}
}
