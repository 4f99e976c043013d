package border

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var tableNames = nodetest.GenerateNames(0, 200)

func TestTableQueryReplacesTheQueriesOfNames(t *testing.T) {
	f := newFixture(t)
	f.startNames(foreignHops, tableNames...)
	assert.Equal(t, len(tableNames), f.relay.CountAnnounced())
	assert.Empty(t, f.takeNextQuery().Request.Prefix)
	assert.Empty(t, f.queries)

	f.announceNames(nil, tableNames[1:]...)
	assert.Equal(t, tableNames[0], f.takeNextQuery().Request.Prefix)
}

func TestFewForeignNamesAreQueriedSinglyBesideALargeTable(t *testing.T) {
	f := newFixture(t)
	for _, name := range tableNames[20:] {
		f.relay.Publish(name)
		f.announceNames([]uint64{f.relay.FindAnnounced(name).ID, meshMarker, f.relay.ID, externalID}, name)
	}
	f.startNames(foreignHops, tableNames[:20]...)
	assert.Equal(t, len(tableNames), f.relay.CountAnnounced())
	assert.NotEmpty(t, f.takeNextQuery().Request.Prefix)
}

func TestTableQueryOutlastsAPauseAndConfirmsLaterAnnouncements(t *testing.T) {
	f := newFixture(t)
	f.announceNames(foreignHops, tableNames[100:]...)
	f.queries = nil
	q := f.takeNextQuery()
	f.announceNames(foreignHops, tableNames[:100]...)
	for index, name := range tableNames {
		if q.HandleAnnounce(newMessage(name, foreignHops)); index == 150 {
			f.advanceTime(400*time.Millisecond, nil)
		}
	}
	f.runUntilIdle()
	assert.Equal(t, len(tableNames), f.relay.CountAnnounced())
	assert.True(t, q.isClosed)
}

func TestSlowAnswersToTableQueriesDoNotOverlap(t *testing.T) {
	f := newFixture(t)
	f.startNames(foreignHops, tableNames...)
	q := f.takeNextQuery()
	for _, name := range tableNames[:20] {
		q.HandleAnnounce(newMessage(name, foreignHops))
		f.advanceTime(PollInterval, nil)
	}
	assert.Empty(t, f.queries)
}

func TestTableQueryShowsAnotherPublisher(t *testing.T) {
	for _, successorID := range []uint64{publisherID - 1, publisherID + 1} {
		f := newFixture(t)
		f.startNames(foreignHops, tableNames...)
		f.advanceTime(confirmationAge+3*timing.Tick, f.offerNames([]uint64{successorID, externalID}, tableNames...))
		assert.Equal(t, successorID, f.relay.FindAnnounced(tableNames[0]).ID)
	}
}

func TestNameThatAnswersOmitDoesNotExpireTheOthers(t *testing.T) {
	f := newFixture(t)
	f.startNames(foreignHops, tableNames...)
	watcher := f.relay.AddWatcher("")
	watcher.ReadEvents()
	f.advanceTime(timing.Lease-confirmationAge+PollInterval, f.offerNames(foreignHops, tableNames[1:]...))
	assert.Equal(t, []string{"-" + tableNames[0]}, watcher.ReadEvents())
}

func TestEndOnAQueryShowsARestartInAnyOrderOfTheStreams(t *testing.T) {
	rerouted := []uint64{publisherID, 3, 4, externalID}
	messages := [][]uint64{nil, rerouted}
	for earlierCount := range len(messages) + 1 {
		f := newFixture(t)
		f.startNames([]uint64{publisherID, 3, externalID}, "x")
		q := f.takeNextQuery()
		q.HandleAnnounce(newMessage("", rerouted))
		for _, hops := range messages[:earlierCount] {
			f.announceNames(hops, "x")
		}
		q.HandleAnnounce(newMessage("", nil))
		for _, hops := range messages[earlierCount:] {
			f.announceNames(hops, "x")
		}
		f.advanceTime(confirmationAge+time.Second, f.offerNames(rerouted, "x"))
		assert.EqualValues(t, publisherID+v1.GenerationStride, f.relay.FindAnnounced("x").ID, "after %d messages", earlierCount)
	}
}

func TestQueryThatOvertakesTheAnnouncementOfItsRouteCountsNoRestart(t *testing.T) {
	for name, hops := range map[string][]uint64{
		"another route":     {publisherID, 3, 4, externalID},
		"another publisher": {publisherID + 1, 3, externalID},
		"a new generation":  {publisherID + v1.GenerationStride, 3, externalID},
	} {
		f := newFixture(t)
		f.startNames([]uint64{publisherID, 3, externalID}, "x")
		f.advanceTime(2*timing.Tick, f.offerNames(hops, "x"))
		f.announceNames(nil, "x")
		f.startNames(hops, "x")
		f.advanceTime(confirmationAge, f.offerNames(hops, "x")) // The start needs evidence from after the end.
		assert.Equal(t, hops[0], f.relay.FindAnnounced("x").ID, name)
	}
}

func TestBorderAdoptsTheGenerationOfAnotherBorder(t *testing.T) {
	m := nodetest.NewPath(t, 2, false)
	first, second := addFixture(m, 0), addFixture(m, 1)
	answerBoth := func() {
		second.runUntilIdle()
		first.offerNames(foreignHops, "x")()
		second.offerNames(foreignHops, "x")()
	}
	second.announceNames(foreignHops, "x")
	for range 2 {
		first.announceNames(nil, "x")
		first.announceNames(foreignHops, "x")
		first.advanceTime(3*time.Second, answerBoth)
	}
	first.advanceTime(2*confirmationAge, answerBoth) // The takeover at second needs evidence from after its end.
	announced := second.relay.FindAnnounced("x")
	require.EqualValues(t, publisherID+v1.GenerationStride, announced.ID)
	assert.Same(t, second, announced.GetOwner())
}

func TestPublisherBehindAFurtherExternalRelayMustAnswerProbes(t *testing.T) {
	f, hops := newFixture(t), []uint64{publisherID, 3, externalID}
	f.startNames(hops, "x")
	require.NotNil(t, f.relay.FindAnnounced("x"))
	f.advanceTime(5*time.Second, func() {
		f.probes = nil
		f.offerNames(hops, "x")()
	})
	assert.Nil(t, f.relay.FindAnnounced("x"))
}

// The carrier of a table track gets a query of its own at each tick.
func TestTableQueryAwaitsItsLastNameAlthoughAnotherHasAQueryOfItsOwn(t *testing.T) {
	f, names := newFixture(t), nodetest.GenerateNames(0, 2*sampleSize)
	meshHops := []uint64{publisherID + 1, meshMarker, 5, externalID}
	f.startNames(foreignHops, names...)
	f.announceNames(meshHops, "carrier")
	q := f.takeNextQuery()
	require.Empty(t, q.Request.Prefix)
	f.sendQuery("carrier", f.broadcastsByName["carrier"])
	q.HandleAnnounce(newMessage("carrier", meshHops))
	for _, name := range names {
		require.False(t, q.isClosed, "before %s", name)
		q.HandleAnnounce(newMessage(name, foreignHops))
	}
	assert.True(t, q.isClosed)
}

// A busy moq-relay has taken 3 s to drop a publisher. Only probes would show that, and it logs each of them.
func TestVanishedPublisherEndsInTimeAtAnExternalRelayThatExceedsItsIdleTimeout(t *testing.T) {
	f := newFixture(t)
	f.startNames(foreignHops, "x")
	f.advanceTime(3*time.Second, func() {
		f.probes = nil
		f.offerNames(foreignHops, "x")()
	})
	f.announceNames(nil, "x")
	f.advanceTime(2*time.Second, nil)
	var violation error
	if f.relay.FindAnnounced("x") != nil {
		violation = errors.New("x is announced 5 s after its publisher has vanished")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestNamesOfAForeignPublisherKeepDistinctOrdinalsThatAreReused(t *testing.T) {
	f := newFixture(t)
	getOrdinals := func(names ...string) (ordinals []uint32) {
		for _, name := range names {
			ordinals = append(ordinals, f.relay.FindAnnounced(name).GetOrdinal())
		}
		return ordinals
	}
	f.startNames(foreignHops, "a", "b", "c")
	assert.Equal(t, []uint32{0, 1, 2}, getOrdinals("a", "b", "c"))
	f.announceNames(nil, "a", "c")
	f.advanceTime(2*timing.Retention, f.offerNames(foreignHops, "b"))
	assert.False(t, f.HasName("a"))
	f.startNames(foreignHops, "d", "e", "f")
	assert.ElementsMatch(t, []uint32{0, 1, 2, 3}, getOrdinals("b", "d", "e", "f"))
}
