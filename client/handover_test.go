package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

// sendTable starts nameCount names, one per interval.
func (r *scriptedRelay) sendTable(stream transport.SendStream, nameCount int, interval time.Duration) {
	for index := range nameCount {
		advanceTime(interval)
		r.send(stream, encodeActive(fmt.Sprint(index), firstID))
	}
}

func TestReconnectionEndsNoNameOfATableThatIsStillArriving(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		relay.sendTable(relay.acceptLeasedStream(time.Time{}), 8, 0)
		require.Len(t, events.takeItems(), 8)
		departureTime := time.Now()
		relay.restartAfter(0)
		relay.sendTable(relay.acceptLeasedStream(time.Time{}), 7, 500*time.Millisecond)
		advanceTime(time.Until(departureTime.Add(staleLimit)))
		assert.Equal(t, []Event{{"7", false, firstID}}, events.takeItems())
	})
}

func TestPreviousRelayEndsAndRenewsNamesUntilTheNextHasRepeatedThem(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		previousStream, previous := relay.acceptLeasedStream(time.Time{}), *relay
		relay.sendTable(previousStream, 20, 0)
		relay.send(previousStream, encodeActive("left", firstID), encodeActive("replaced", firstID), encodeActive("lost", firstID))
		require.Len(t, events.takeItems(), 23)

		relay.start()
		previous.sendGoaway()
		stream := relay.acceptLeasedStream(time.Time{})
		relay.sendTable(stream, 20, 500*time.Millisecond)
		require.Empty(t, events.takeItems())
		relay.send(previousStream, encodeEnded("left", firstID), encodeEnded("lost"), encodeEnded("replaced"), encodeActive("replaced", secondID))
		assert.Equal(t, []Event{{"left", false, firstID}}, events.takeItems())
		relay.send(stream, encodeActive("replaced", secondID))
		advanceTime(time.Second) // The start needs a lease from after the end.
		assert.Equal(t, []Event{{"replaced", false, firstID}, {"replaced", true, secondID}}, events.takeItems())
		advanceTime(leaseDuration)
		assert.Equal(t, []Event{{"lost", false, firstID}}, events.takeItems())
		assert.Error(t, previous.session.Context().Err())
	})
}

func TestNameDoesNotReappearAsAnotherDeadPublicationAtTheNextRelay(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		events := relay.startWatch("")
		stream, departureTime := relay.acceptLeasedStream(time.Time{}), time.Now()
		relay.send(stream, encodeActive("a", firstID), encodeEnded("a", firstID), encodeActive("b", secondID), encodeEnded("b"))
		require.Len(t, events.takeItems(), 4)
		relay.restartAfter(0)
		relay.send(relay.acceptLeasedStream(departureTime), encodeActive("a", secondID), encodeActive("b", firstID))
		advanceTime(time.Minute)
		assert.Empty(t, events.takeItems())
	})
}

func TestPreviousSessionOutlastsANextOneThatFails(t *testing.T) {
	runWithRelay(t, func(t *testing.T, relay *scriptedRelay) {
		relay.startWatch("")
		relay.acceptLeasedStream(time.Time{})
		previous := *relay
		relay.start()
		previous.sendGoaway()
		relay.acceptLeasedStream(time.Time{})
		relay.restartAfter(sessionOverlap + time.Second)
		require.NoError(t, previous.session.Context().Err())
		relay.acceptLeasedStream(time.Time{})
		advanceTime(sessionOverlap + time.Second)
		require.Error(t, previous.session.Context().Err())
	})
}
