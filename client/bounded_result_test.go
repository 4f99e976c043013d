package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/outcome"
)

// losePublisher returns a viewer that has had a frame, and has just reconnected to a relay that no longer announces the name.
func (r *recordRelay) losePublisher() *subscriptionRecord {
	viewer := r.startViewer(SubscribeOptions{}, 0)
	r.startLog(media.LogHeader{ID: firstID}).writeGroup("first")
	r.restartAfter(time.Minute)
	r.acceptViewer()
	return viewer
}

func TestSuccessorWithoutALogDoesNotSuspendTheResult(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.losePublisher()
		relay.loop.Call(func() {
			source := relay.node.AddSource(media.SourceConfig{Broadcast: "a"})
			source.AddPublication(media.Publication{ID: secondID, Origin: relayID}, nil)
			source.Close()
		})
		relay.send(relay.announcements, encodeActive("", secondID))
		advanceTime(100 * time.Millisecond)
		relay.send(relay.announcements, encodeEnded("", secondID))
		advanceTime(media.SettleTimeout + outcome.ReviewInterval)
		require.Len(t, viewer.result, 1)
		require.ErrorIs(t, <-viewer.result, ErrDeliveryUnknown)
	})
}

func TestTimeoutOfSubscribeCountsAcrossReconnections(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.losePublisher()
		advanceTime(10 * time.Second)
		relay.restartAfter(time.Minute)
		relay.acceptViewer()
		require.Empty(t, viewer.result)
		advanceTime(6 * time.Second)
		require.Len(t, viewer.result, 1)
		require.ErrorIs(t, <-viewer.result, ErrDeliveryUnknown)
	})
}

func TestLaterLogDoesNotEraseTheResultOfAnUnansweredQuery(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 0)
		relay.send(relay.announcements, encodeActive("", firstID))
		relay.restartAfter(25 * time.Second)
		relay.acceptViewer()
		log := relay.startLog(media.LogHeader{ID: firstID})
		log.writeGroup("last")
		log.endLog(media.EndCompleted, 0)
		require.ErrorIs(t, <-viewer.result, ErrDeliveryUnknown)
		assert.Equal(t, []Report{{firstID, ResultUnknown, false}, {firstID, ResultComplete, false}}, viewer.reports)
	})
}

func TestOrderedSuccessorOfAnUnorderedLogSkipsNothing(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, 20*time.Second)
		first := relay.startLog(media.LogHeader{ID: firstID})
		first.writeGroup("first")
		first.endLog(media.EndLeft, 0)
		relay.send(relay.announcements, encodeEnded("", firstID))
		second := relay.startLog(media.LogHeader{ID: secondID, Properties: media.TrackProperties{IsOrdered: true}})
		second.writeGroup("1")
		second.writeGroup("2")
		advanceTime(10 * time.Second)
		second.endLog(media.EndCompleted, 0)
		require.NoError(t, <-viewer.result)
		assert.Equal(t, []string{"first", "1", "2"}, viewer.takeItems())
	})
}

func TestSlowHandlerFinishesAnOrderedLogBeforeItsSuccessor(t *testing.T) {
	runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
		viewer := relay.startViewer(SubscribeOptions{}, time.Second)
		first := relay.startLog(media.LogHeader{ID: firstID, Properties: media.TrackProperties{IsOrdered: true}})
		for range 30 {
			first.writeGroup("first")
		}
		first.endLog(media.EndLeft, 0)
		relay.send(relay.announcements, encodeEnded("", firstID))
		second := relay.startLog(media.LogHeader{ID: secondID})
		second.writeGroup("second")
		advanceTime(time.Minute)
		second.endLog(media.EndCompleted, 0)
		require.NoError(t, <-viewer.result)
		assert.Len(t, viewer.takeItems(), 31)
	})
}

func TestSubscribeInAWatchHandlerNoticesAnEndThatTheHandlerDelays(t *testing.T) {
	for _, isLive := range []bool{false, true} {
		runWithRecordRelay(t, func(t *testing.T, relay *recordRelay) {
			frames := &recorder[Frame]{result: make(chan error, 2)}
			go func() {
				_ = relay.client.Watch(t.Context(), "a", func([]Event) {
					frames.result <- relay.client.Subscribe(t.Context(), "a", "data", func(frame Frame) { frames.addItems(frame) })
				})
			}()
			relay.acceptViewer()
			if !isLive {
				relay.send(relay.announcements, encodeActive("", firstID))
				advanceTime(slowHandlerDuration + staleLimit + media.SettleTimeout + time.Second)
				require.NotEmpty(t, frames.result)
				require.ErrorIs(t, <-frames.result, ErrDeliveryUnknown)
				return
			}
			log := relay.startLog(media.LogHeader{ID: firstID})
			advanceTime(time.Minute) // A large table precedes the name.
			log.writeGroup("frame")
			log.endLog(media.EndCompleted, 0)
			require.NoError(t, <-frames.result)
			require.Len(t, frames.takeItems(), 1)
		})
	}
}
