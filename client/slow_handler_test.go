package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startSlowWatch returns the events of a handler whose call takes duration if isSlow accepts its first event.
func (r *scriptedRelay) startSlowWatch(duration time.Duration, isSlow func(Event) bool) *recorder[Event] {
	events := &recorder[Event]{}
	go func() {
		_ = r.client.Watch(r.t.Context(), "", func(batch []Event) {
			if events.addItems(batch...); isSlow(batch[0]) {
				time.Sleep(duration)
			}
		})
	}()
	return events
}

func isEnd(event Event) bool { return !event.IsActive }

// A timer ends the name that the next relay does not repeat, and the renewals of the other name wait for that call.
func TestSlowHandlerOfAnExpiryEndsNoRenewedName(t *testing.T) {
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 50 * time.Millisecond {
		runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
			events := relay.startSlowWatch(6*time.Second, isEnd)
			relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("left", firstID), encodeLiveActive())
			require.Len(t, events.takeItems(), 2)
			relay.restartAfter(0)
			advanceTime(phase)
			relay.send(relay.acceptLeasedStream(time.Time{}), encodeLiveActive())
			advanceTime(time.Minute)
			assert.Equal(t, []Event{{"left", false, firstID}}, events.takeItems(), "phase %v", phase)
		})
	}
}

// The first call outlasts the previous relay's leases, and a second slow call divides the next relay's table.
func TestSlowHandlerDuringAFailoverEndsNoRepeatedName(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startSlowWatch(6*time.Second, func(event Event) bool { return event.IsActive })
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("first", firstID), encodeActive("left", secondID), encodeLiveActive())
		require.Len(t, events.takeItems(), 3)
		relay.restartAfter(0)
		stream := relay.acceptLeasedStream(time.Time{})
		relay.send(stream, encodeActive("first", firstID), encodeActive("new", secondID+1))
		advanceTime(7 * time.Second)
		relay.send(stream, encodeLiveActive())
		advanceTime(time.Minute)
		assert.Equal(t, []Event{{"new", true, secondID + 1}, {"left", false, secondID}}, events.takeItems())
	})
}

func TestHandlerThatIsAlwaysSlowStillGetsTheEndsOfAFailedRelay(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startSlowWatch(time.Second, func(Event) bool { return true })
		relay.send(relay.acceptLeasedStream(time.Time{}), encodeActive("left", firstID))
		relay.restartAfter(0)
		stream := relay.acceptLeasedStream(time.Time{})
		for index := range uint64(200) {
			relay.send(stream, encodeActive(fmt.Sprint(index), secondID+index))
		}
		assert.Contains(t, events.takeItems(), Event{"left", false, firstID})
	})
}
