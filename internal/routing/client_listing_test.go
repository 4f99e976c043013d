package routing_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/timing"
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

func TestBurstsOfEndsDelayAListedNameUnlessTheListingHasTheSameEnds(t *testing.T) {
	for name, testCase := range map[string]struct {
		listingOffset               int
		isListingFirst, isAnnounced bool
	}{
		"listing first":         {0, true, true},
		"announce stream first": {0, false, true},
		"backlog":               {20, true, false},
	} {
		s, names := newInterruptedSession(t, 0), nodetest.GenerateNames(0, 400)
		s.publishNames(t, names)
		s.advanceTime(6*time.Second, false)
		s.listNames(append(names, "kept")...)
		for index := 0; index < 240; index += 20 {
			listedEnds := names[index+testCase.listingOffset:][:20]
			if testCase.isListingFirst {
				s.listEnds(listedEnds)
			}
			if s.unpublishNames(t, names[index:][:20]); !testCase.isListingFirst {
				s.listEnds(listedEnds)
			}
			s.advanceTime(timing.Tick, true)
		}
		require.Equal(t, testCase.isAnnounced, slices.Contains(s.events, "+kept"), name)
	}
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
	var violation error
	if !slices.Contains(s.events, "+kept") {
		violation = errors.New("the name is absent 3 s after the interruption")
	}
	testsupport.ExpectFailure(t, violation)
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

func TestUnlistedNameReturnsBesideEndsOnlyIfTheyAreDeliveredThroughout(t *testing.T) {
	require.True(t, endNamesWithoutListing(t, 1, 1))
	require.True(t, endNamesWithoutListing(t, 15, 1))
	require.False(t, endNamesWithoutListing(t, 1, 4))
}

// A backlog whose packets are not full has the same input.
func TestUnlistedNameReturnsInTimeBesideBurstsOfEnds(t *testing.T) {
	var violation error
	if !endNamesWithoutListing(t, 20, 1) {
		violation = errors.New("the name is absent 3 s after the interruption")
	}
	testsupport.ExpectFailure(t, violation)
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
