package routing_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// serveListings answers each listing from its beginning, with batchNameCount names per tick. It also starts one further name per tick.
func (s *interruptedSession) serveListings(t *testing.T, names []string, batchNameCount int, duration time.Duration) {
	listingCount, listedCount := s.listingCount, len(names)
	for index := range int(duration / timing.Tick) {
		if s.listingCount > listingCount {
			listingCount, listedCount = s.listingCount, 0
		}
		names = append(names, fmt.Sprint("further/", index))
		batch := names[listedCount:min(listedCount+batchNameCount, len(names))]
		listedCount += len(batch)
		s.publishNames(t, names[len(names)-1:])
		s.listNames(batch...)
		s.advanceTime(timing.Tick, true)
	}
}

func TestNameThatIsListedAfterManyRefusedOnesReturns(t *testing.T) {
	s := newInterruptedSession(t, 6*time.Second)
	s.listNames(slices.Insert(nodetest.GenerateNames(0, 20_000), 10_000, "kept")...)
	s.advanceTime(3*time.Second, true)
	require.Equal(t, []string{"-kept", "-ended", "+kept"}, s.events)
}

// The slower listing takes longer than the first two timeouts.
func TestStartsThatAListingHasEvictedAreListedAgainBesideFurtherStarts(t *testing.T) {
	for batchNameCount, duration := range map[int]time.Duration{3000: 3 * time.Second, 250: 10 * time.Second} {
		s, names := newInterruptedSession(t, 6*time.Second), append(nodetest.GenerateNames(0, 3000), "kept", "ended")
		s.listNames(names...)
		s.publishNames(t, names[:3000])
		s.serveListings(t, names, batchNameCount, duration)
		require.Equal(t, routing.RequestNothing, s.request, "batchNameCount %d", batchNameCount)
		require.Equal(t, s.GetBroadcastCount(), s.mesh.Relays[1].CountAnnounced(), "batchNameCount %d", batchNameCount)
	}
}

func (s *interruptedSession) unpublishNames(t *testing.T, names []string) {
	for _, name := range names {
		require.True(t, s.Unpublish([]byte(name)))
	}
}

func (s *interruptedSession) listEnds(names []string) {
	for _, name := range names {
		s.HandleListedName([]byte(name), false)
	}
}

// endNamesWithListing ends 20 names per tick for 3 s after an interruption, and reports whether "kept" returns.
// The ends on the listing are listingOffset names ahead of those on the announce stream.
func endNamesWithListing(t *testing.T, listingOffset int, isListingFirst bool) bool {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 400)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.listNames(append(names, "kept")...)
	for index := 0; index < 240; index += 20 {
		listedEnds := names[index+listingOffset:][:20]
		if isListingFirst {
			s.listEnds(listedEnds)
		}
		if s.unpublishNames(t, names[index:][:20]); !isListingFirst {
			s.listEnds(listedEnds)
		}
		s.advanceTime(timing.Tick, true)
	}
	return slices.Contains(s.events, "+kept")
}

func expectLateReturn(t *testing.T, hasReturned bool) {
	t.Helper()
	var violation error
	if !hasReturned {
		violation = errors.New("the name is absent 3 s after the interruption")
	}
	testsupport.ExpectFailure(t, violation)
}

func TestBacklogOfEndsDelaysAListedName(t *testing.T) {
	require.False(t, endNamesWithListing(t, 20, true))
}

func TestListedNameReturnsInTimeIfTheListingHasTheSameEnds(t *testing.T) {
	t.Run("listing first", func(t *testing.T) { expectLateReturn(t, endNamesWithListing(t, 0, true)) })
	t.Run("announce stream first", func(t *testing.T) { expectLateReturn(t, endNamesWithListing(t, 0, false)) })
}

// The client ended all of names during the interruption, and removes each from its table only when it writes that end.
func TestListedNamesWhoseEndsAreQueuedInTheClientDoNotReappear(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 500)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.events, s.hasUndeliveredData = nil, false
	s.listNames(append(names, "kept")...)
	for batch := range slices.Chunk(names, 60) {
		s.unpublishNames(t, batch)
		s.listEnds(batch)
		s.advanceTime(timing.Tick, true)
	}
	s.advanceTime(2*time.Second, true)
	require.Equal(t, []string{"+kept"}, s.events)
}

func TestListedNameReturnsInTimeIfTheListingRepeatsEndsLate(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 240)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.listNames(append(names, "kept")...)
	for batch := range slices.Chunk(names, 20) {
		s.unpublishNames(t, batch)
		s.advanceTime(timing.Tick, true)
		s.listEnds(batch)
	}
	expectLateReturn(t, slices.Contains(s.events, "+kept"))
}

// endNamesWithoutListing ends batchNameCount names per tick for 3 s after an interruption, and reports whether "kept" returns.
// One tick in deliveryTickCount has a delivery report.
func endNamesWithoutListing(t *testing.T, batchNameCount, deliveryTickCount int) bool {
	const tickCount = 12
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, tickCount*batchNameCount)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	for index := range tickCount {
		s.HandleStreamInput()
		s.unpublishNames(t, names[index*batchNameCount:][:batchNameCount])
		s.hasUndeliveredData = index%deliveryTickCount != 0
		s.advanceTime(timing.Tick, true)
	}
	return slices.Contains(s.events, "+kept")
}

func TestUndeliveredEndsDelayAnUnlistedName(t *testing.T) {
	require.False(t, endNamesWithoutListing(t, 1, 4))
}

func TestUnlistedNameReturnsInTimeBesideDeliveredEnds(t *testing.T) {
	t.Run("1 per tick", func(t *testing.T) { expectLateReturn(t, endNamesWithoutListing(t, 1, 1)) })
	t.Run("15 per tick", func(t *testing.T) { expectLateReturn(t, endNamesWithoutListing(t, 15, 1)) })
}

// The client ended all names but "kept" during the interruption, and writes one end per 25 ms.
func TestUnlistedNamesWhoseEndsAreQueuedInTheClientDoNotReappear(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 180)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.events, s.hasUndeliveredData = nil, false
	for batch := range slices.Chunk(append(names, "ended"), 10) {
		s.HandleStreamInput()
		s.unpublishNames(t, batch)
		s.advanceTime(timing.Tick, true)
	}
	s.advanceTime(2*time.Second, true)
	require.Equal(t, []string{"+kept"}, s.events)
}

// A backlog whose packets are not full has the same input.
func TestUnlistedNameReturnsInTimeBesideBurstsOfEnds(t *testing.T) {
	expectLateReturn(t, endNamesWithoutListing(t, 20, 1))
}

// recordStandbyEvents returns the events at the origin and the edge after the newest of three publishers has left.
// The session has the second publication, and answers each listing after listingDelay.
func recordStandbyEvents(t *testing.T, listingDelay time.Duration) (originEvents, edgeEvents []string) {
	s := newInterruptedSession(t, 0)
	origin := s.mesh.Relays[0]
	s.addPrimary("shared")
	s.publishNames(t, []string{"shared"})
	origin.Publish("shared")
	watcher := origin.AddWatcher("")
	s.advanceTime(2*timing.Lease, true)
	s.mesh.AdvanceTime(nodetest.Step)
	watcher.ReadEvents()
	s.events, s.hasUndeliveredData = nil, true
	origin.Unpublish("shared")
	for deadline := s.mesh.Now + 3*timing.Lease; s.mesh.Now < deadline; {
		if s.advanceTime(timing.Tick, true); s.request == routing.RequestListing {
			s.advanceTime(listingDelay, true)
			s.listNames("shared")
		}
		originEvents = append(originEvents, watcher.ReadEvents()...)
	}
	return originEvents, s.events
}

func TestOlderStandbyWaitsForTheListingOfANewerOneAtItsOrigin(t *testing.T) {
	originEvents, _ := recordStandbyEvents(t, 1750*time.Millisecond)
	require.Equal(t, []string{"-shared", "+shared"}, originEvents)
}

func expectFailureOfSingleRestart(t *testing.T, events []string) {
	t.Helper()
	var violation error
	if len(events) > 2 {
		violation = fmt.Errorf("the name restarts more than once: %v", events)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestOlderStandbyWaitsForTheListingOfANewerOneAtOtherRelays(t *testing.T) {
	_, edgeEvents := recordStandbyEvents(t, 1750*time.Millisecond)
	expectFailureOfSingleRestart(t, edgeEvents)
}

func TestListingsThatOutlastTheStandbyTimeoutCauseOneRestart(t *testing.T) {
	originEvents, _ := recordStandbyEvents(t, 2500*time.Millisecond)
	expectFailureOfSingleRestart(t, originEvents)
}

// expectReappearance requires that s.events began after the client ended endedNames.
func (s *interruptedSession) expectReappearance(t *testing.T, endedNames []string) {
	t.Helper()
	var violation error
	if index := slices.IndexFunc(endedNames, func(name string) bool { return slices.Contains(s.events, "+"+name) }); index >= 0 {
		violation = fmt.Errorf("name %q started after its client had ended it", endedNames[index])
	}
	testsupport.ExpectFailure(t, violation)
}

// The client ends names just after it has written the listing, and those ends arrive 3 s later.
func TestNamesThatEndBehindASlowListingDoNotReappear(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 300)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.events = nil
	for batch := range slices.Chunk(names, 25) {
		s.listNames(batch...)
		s.advanceTime(timing.Tick, true)
	}
	s.unpublishNames(t, names)
	s.expectReappearance(t, names)
}

// The client is that of TestListedNamesWhoseEndsAreQueuedInTheClientDoNotReappear, with one end per 25 ms.
func TestListedNamesWhoseEndsAreWrittenSlowlyDoNotReappear(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 180)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.events, s.hasUndeliveredData = nil, false
	s.listNames(names...)
	for batch := range slices.Chunk(names, 10) {
		s.unpublishNames(t, batch)
		s.listEnds(batch)
		s.advanceTime(timing.Tick, true)
	}
	s.expectReappearance(t, names)
}

// The client ended names during the interruption. While those ends wait for a
// retransmission, liveness.Pinger reports one round trip without a data packet as a delivery.
func TestUnlistedNamesDoNotReappearAfterAFalseDeliveryReport(t *testing.T) {
	s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 120)
	s.publishNames(t, names)
	s.advanceTime(6*time.Second, false)
	s.events = nil
	s.HandleStreamInput()
	s.unpublishNames(t, names[:10])
	for index := range 12 {
		s.hasUndeliveredData = index != 8
		s.advanceTime(timing.Tick, true)
	}
	s.unpublishNames(t, names[10:])
	s.expectReappearance(t, names)
}
