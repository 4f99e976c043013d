package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestCompletedTrackHasAnAccurateResult(t *testing.T) {
	for name, test := range map[string]struct {
		isUnverified, hasGap, requiresVerification bool
		expectedResult                             Result
		expectedErr                                error
	}{
		"complete":              {requiresVerification: true, expectedResult: ResultComplete},
		"unverified":            {isUnverified: true, expectedResult: ResultUnverified},
		"verification required": {isUnverified: true, requiresVerification: true, expectedResult: ResultUnverified, expectedErr: ErrUnverified},
		"missing":               {hasGap: true, expectedResult: ResultMissing, expectedErr: ErrFramesMissing},
	} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			viewer := relay.startViewer(SubscribeOptions{RequiresVerification: test.requiresVerification}, 0)
			log := relay.startLog(media.LogHeader{ID: firstID, IsUnverified: test.isUnverified, HasConsecutiveGroups: true})
			if log.writeGroup("first"); test.hasGap {
				relay.loop.Call(func() {
					assert.NoError(t, log.writer.WriteRecord(media.MakeObjectRecord(media.Position{Group: 2}, &media.Object{})))
				})
			}
			log.endLog(media.EndCompleted, 0)
			err := <-viewer.result
			assert.ErrorIs(t, err, test.expectedErr, name)
			assert.NotErrorIs(t, err, ErrDeliveryUnknown, name)
			assert.Equal(t, test.expectedResult, viewer.finalResult, name)
			assert.Equal(t, []Report{{firstID, test.expectedResult, false}}, viewer.reports, name)
		})
	}
}

func TestSubscribeWaitsAfterADepartureAndReportsEachPublisher(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 0)
		first := relay.startLog(media.LogHeader{ID: firstID})
		first.writeGroup("first")
		first.endLog(media.EndLeft, 0)
		relay.send(relay.announcements, encodeEnded("", firstID))
		advanceTime(time.Minute)
		second := relay.startLog(media.LogHeader{ID: secondID})
		second.writeGroup("second")
		second.endLog(media.EndCompleted, 0)
		require.NoError(t, <-viewer.result)
		assert.Equal(t, []Report{{firstID, ResultComplete, false}, {secondID, ResultComplete, false}}, viewer.reports)
	})
}

func TestSubscribeFetchesTheFramesOfAnOutageOnce(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			viewer := relay.startViewer(SubscribeOptions{}, 0)
			log := relay.startLog(media.LogHeader{ID: firstID})
			log.writeGroup("1", "2")
			relay.session.Close(transport.CodeClosed, "")
			log.writeGroup("3")
			log.writeGroup("4")
			relay.restartAfter(outage)
			relay.acceptViewer()
			relay.send(relay.announcements, encodeActive("", firstID))
			log.endLog(media.EndCompleted, 0)
			require.NoError(t, <-viewer.result)
			assert.ElementsMatch(t, []string{"1", "2", "3", "4"}, viewer.takeItems())
		})
	}
}

func TestSubscribeReportsAnUnknownResultIfItsNameIsGoneAfterAnOutage(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 0)
		relay.startLog(media.LogHeader{ID: firstID}).writeGroup("first")
		relay.restartAfter(time.Minute)
		require.Empty(t, viewer.result)
		relay.acceptViewer()
		advanceTime(media.SettleTimeout)
		require.Len(t, viewer.result, 1)
		err := <-viewer.result
		assert.True(t, errors.Is(err, ErrDeliveryUnknown) && errors.Is(err, ErrFramesMissing), err)
		assert.Equal(t, ResultUnknown, viewer.finalResult)
	})
}

func TestSubscribeOutlastsALongOutageOfItsOwnLink(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 0)
		log := relay.startLog(media.LogHeader{ID: firstID})
		log.writeGroup("before")
		relay.restartAfter(time.Minute)
		relay.acceptViewer()
		relay.send(relay.announcements, encodeActive("", firstID))
		advanceTime(time.Minute)
		log.writeGroup("after")
		log.endLog(media.EndCompleted, 0)
		require.NoError(t, <-viewer.result)
		assert.Equal(t, []string{"before", "after"}, viewer.takeItems())
	})
}

func TestFailedTrackNamesItsCause(t *testing.T) {
	for code, expected := range map[transport.ErrorCode]string{
		transport.CodeCancelled:     "the publisher has failed the track",
		transport.CodeNotFound:      "track not found",
		transport.CodeFrameTooLarge: "a frame exceeds the limit of 33554432 bytes",
	} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			viewer := relay.startViewer(SubscribeOptions{}, 0)
			relay.startLog(media.LogHeader{ID: firstID}).endLog(media.EndFailed, code)
			assert.ErrorContains(t, <-viewer.result, expected)
		})
	}
}

func TestSlowHandlerStaysWithinTheMaximumLatency(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 200*time.Millisecond)
		log := relay.startLog(media.LogHeader{ID: firstID})
		for range 600 {
			log.writeGroup(time.Now().Format(time.RFC3339Nano))
		}
		writeTime, err := time.Parse(time.RFC3339Nano, slices.Max(viewer.takeItems()))
		require.NoError(t, err)
		assert.Less(t, time.Since(writeTime), maxLatency+time.Second)
		log.endLog(media.EndCompleted, 0)
		assert.NoError(t, <-viewer.result)
		assert.Equal(t, []Report{{firstID, ResultComplete, true}}, viewer.reports)
	})
}

func TestSlowHandlerSkipsNothingOfAnOrderedTrack(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 100*time.Millisecond)
		log := relay.startLog(media.LogHeader{ID: firstID, Properties: media.TrackProperties{IsOrdered: true}})
		for range 600 {
			log.writeGroup("line")
		}
		log.endLog(media.EndCompleted, 0)
		require.NoError(t, <-viewer.result)
		assert.Len(t, viewer.takeItems(), 600)
	})
}

func TestSlowHandlerGetsEveryFrameOfACompletedTrack(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 100*time.Millisecond)
		log := relay.startLog(media.LogHeader{ID: firstID})
		for range 10 {
			log.writeGroup(slices.Repeat([]string{"frame"}, 100)...)
		}
		log.endLog(media.EndCompleted, 0)
		relay.send(relay.announcements, encodeEnded("", firstID))
		require.NoError(t, <-viewer.result)
		assert.Len(t, viewer.takeItems(), 1000)
	})
}

// restartBehindSlowHandler returns what a handler that takes 100 ms per frame has had, duration after a restart that follows frameCount frames by lag.
func restartBehindSlowHandler(t *testing.T, options SubscribeOptions, frameCount int, lag, duration time.Duration) (payloads []string) {
	runWithRecordRelay(t, func(_ *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(options, 100*time.Millisecond)
		first := relay.startLog(media.LogHeader{ID: firstID})
		first.writeGroup(slices.Repeat([]string{"first"}, frameCount)...)
		advanceTime(lag)
		deadline := time.Now().Add(duration)
		first.endLog(media.EndLeft, 0)
		relay.send(relay.announcements, encodeEnded("", firstID))
		relay.startLog(media.LogHeader{ID: secondID}).writeGroup("second")
		advanceTime(time.Until(deadline))
		payloads = viewer.takeItems()
	})
	return payloads
}

func TestSlowHandlerSkipsTheBacklogOfAnEndedPublicationOnlyBeyondTheMaximumLatency(t *testing.T) {
	for name, test := range map[string]struct {
		frameCount, minFrameCount        int
		lag, maxRestartDelay, maxLatency time.Duration
	}{
		"6 s behind":         {frameCount: 300, lag: 6 * time.Second, maxRestartDelay: time.Second},
		"falling 5 s behind": {frameCount: 300, lag: time.Second, maxRestartDelay: 4500 * time.Millisecond, minFrameCount: 50},
		"at most 4 s behind": {frameCount: 40, lag: time.Second, maxRestartDelay: 3500 * time.Millisecond, minFrameCount: 40},
		"a limit of 1 s":     {frameCount: 40, lag: time.Second, maxRestartDelay: time.Second, maxLatency: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			payloads := restartBehindSlowHandler(t, SubscribeOptions{MaxLatency: test.maxLatency}, test.frameCount, test.lag, test.maxRestartDelay)
			require.Equal(t, "second", payloads[len(payloads)-1])
			require.Greater(t, len(payloads), test.minFrameCount)
		})
	}
}

func TestDepartureEndsSubscribeOnlyIfTheLastGroupIsLost(t *testing.T) {
	for lastPosition, expectedCount := range map[media.Position]int{{Group: 2}: 0, {Group: 2, Index: 1}: 1} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			viewer := relay.startViewer(SubscribeOptions{}, 0)
			log := relay.startLog(media.LogHeader{ID: firstID, HasConsecutiveGroups: true})
			log.writeGroup("first")
			relay.loop.Call(func() {
				assert.NoError(t, log.writer.WriteRecord(media.MakeObjectRecord(lastPosition, &media.Object{})))
			})
			log.endLog(media.EndLeft, 0)
			advanceTime(time.Minute)
			assert.Len(t, viewer.result, expectedCount, "last position %v", lastPosition)
		})
	}
}
