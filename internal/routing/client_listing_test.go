package routing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/routing"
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
