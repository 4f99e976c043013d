package claims_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// startLimitedPair returns two relays with a limit of 1,000 broadcasts, of which the first publishes 900 names.
func startLimitedPair(t *testing.T) (m *nodetest.Mesh, first, second *nodetest.Relay, names []string) {
	m, names = nodetest.NewMesh(t, 0), nodetest.GenerateNames(0, 900)
	first, second = m.AddRelay(node.Config{MaxBroadcasts: 1000}), m.AddRelay(node.Config{MaxBroadcasts: 1000})
	m.AddLink(0, 1, false)
	first.Publish(names...)
	m.AdvanceTime(2 * time.Second)
	return m, first, second, names
}

func TestTakeoverNeedsNoCapacity(t *testing.T) {
	m, first, second, names := startLimitedPair(t)
	for _, change := range []func(...string){second.Publish, second.Unpublish, second.Publish, first.Unpublish} {
		change(names...)
		m.AdvanceTime(time.Second)
		for _, r := range m.Relays {
			require.Equal(t, []int{900, 100}, []int{r.CountAnnounced(), r.Table.CountFreeCapacity()})
		}
	}
	first.Publish(nodetest.GenerateNames(900, 100)...)
	require.ErrorIs(t, second.Session.Publish([]byte("x"), 0), claims.ErrTableFull)
}

func TestExpiredPublicationsCountOnlyOnceTheyReturn(t *testing.T) {
	m, first, second, _ := startLimitedPair(t)
	endpoint := first.GetEndpoint(second)
	endpoint.IsCut = true
	m.AdvanceTime(5 * time.Second)
	require.Equal(t, 1000, second.Table.CountFreeCapacity())
	endpoint.IsCut = false
	m.AdvanceTime(2 * time.Second)
	require.Equal(t, []int{900, 100}, []int{second.CountAnnounced(), second.Table.CountFreeCapacity()})
}

func TestClaimBeyondTheLimitOfOneNameIsRequestedOnlyOnceThereIsRoom(t *testing.T) {
	m := nodetest.NewMesh(t, 2)
	crowded, standby, edge := m.Relays[0], m.Relays[1], m.AddRelay(node.Config{NoTransit: true})
	publishers := make([]*nodetest.Publisher, 1024)
	for index := range publishers {
		publishers[index] = crowded.AddPublisher()
		publishers[index].Publish("x")
	}
	m.AddLink(0, 2, false)
	m.AddLink(1, 2, false)
	m.AdvanceTime(time.Second)
	standby.Publish("x")
	m.AdvanceTime(5 * time.Second)
	require.EqualValues(t, 1, edge.Table.GetStatistics().Refusals[claims.RefusalTableFull])
	for _, publisher := range publishers {
		publisher.Session.Close()
	}
	m.AdvanceTime(2 * time.Second)
	require.Equal(t, standby.ID, edge.FindAnnounced("x").GetOriginID())
}

// changeCounter is a claims.Listener that counts the calls of HandleChange.
type changeCounter struct{ callCount int }

func (c *changeCounter) HandleChange(*claims.Publication)         { c.callCount++ }
func (c *changeCounter) HandleNewPublication(*claims.Publication) {}
func (c *changeCounter) PrefetchEnds([]*claims.Publication)       {}
func (c *changeCounter) HandleRouteChange(*claims.Publication)    {}

func TestReviewReportsANameOnceForAllOfItsPublications(t *testing.T) {
	counter, names := &changeCounter{}, nodetest.GenerateNames(0, 10)
	table := claims.NewTable(claims.Config{RelayID: 1}, timing.NewClock(0), counter)
	for range 100 {
		session := table.Publishers.OpenSession(publisher.SessionConfig{})
		for _, name := range names {
			require.NoError(t, session.Publish([]byte(name), 0))
		}
	}
	table.Review()
	require.Equal(t, len(names), counter.callCount)
}

func TestSimultaneousPublishersOfANameCanMoveTwiceInAFullTable(t *testing.T) {
	m, first, second, _ := startLimitedPair(t)
	publishAll := func(r *nodetest.Relay) (err error) {
		for hopID := uint64(1); hopID <= 3; hopID++ {
			err = cmp.Or(err, r.AddAuthenticatedPublisher("tenant", hopID).Session.Publish([]byte("x"), hopID))
		}
		m.AdvanceTime(time.Second)
		return err
	}
	require.NoError(t, publishAll(first))
	first.Publish(nodetest.GenerateNames(1000, first.Table.CountFreeCapacity())...)
	m.AdvanceTime(time.Second)
	require.NoError(t, publishAll(second))
	testsupport.ExpectFailure(t, publishAll(second))
}

func TestEachPublisherOfANameCanMoveTwiceInAFullTable(t *testing.T) {
	for _, publisherCount := range []uint64{1, 2, 3, 20} {
		m, config := nodetest.NewMesh(t, 0), node.Config{MaxBroadcasts: 100}
		first, second := m.AddRelay(config), m.AddRelay(config)
		m.AddLink(0, 1, false)
		m.AdvanceTime(timing.Lease)
		publishAll := func(r *nodetest.Relay) (publishers []*nodetest.Publisher) {
			for index := range publisherCount {
				publishers = append(publishers, r.AddAuthenticatedPublisher("tenant", index+1))
				publishers[index].Publish("x")
				m.AdvanceTime(2 * time.Second) // A standby that cannot keep its rank gives the winner a further publication.
			}
			return publishers
		}
		previous := publishAll(first)
		first.Publish(nodetest.GenerateNames(0, first.Table.CountFreeCapacity())...)
		m.AdvanceTime(time.Second)
		previous = append(previous, publishAll(second)...)
		publishAll(second)
		if publisherCount > 1 {
			require.ErrorIs(t, second.AddAuthenticatedPublisher("tenant", 1).Session.Publish([]byte("x"), 1), claims.ErrTableFull)
		}
		for _, publisher := range previous {
			publisher.Session.Close()
		}
		m.AdvanceTime(20 * time.Second)
		for _, r := range m.Relays {
			require.Equal(t, second.ID, r.FindAnnounced("x").GetOriginID())
			require.Zero(t, r.Table.CountFreeCapacity())
			require.EqualValues(t, min(publisherCount-1, 1), r.Table.GetStatistics().UncountedCount)
		}
	}
}

// moveInFullTable returns the first refusal of a publisher whose name has a standby, and whose origin crashes moveCount times within a lease.
func moveInFullTable(t *testing.T, hopID uint64, moveCount int) error {
	m, config := nodetest.NewMesh(t, 0), node.Config{MaxBroadcasts: 100}
	hub := m.AddRelay(config)
	for index := range moveCount + 1 {
		m.AddRelay(config)
		m.AddLink(0, index+1, false)
	}
	origins := m.Relays[1:]
	m.AdvanceTime(timing.Lease)
	hub.AddAuthenticatedPublisher("standby", 100).Publish("x")
	m.AdvanceTime(2 * time.Second)
	origins[0].AddAuthenticatedPublisher("tenant", hopID).Publish("x")
	m.AdvanceTime(2 * time.Second)
	hub.Publish(nodetest.GenerateNames(0, hub.Table.CountFreeCapacity())...)
	for index, next := range origins[1:] {
		m.AdvanceTime(500 * time.Millisecond)
		origins[index].Restart()
		if err := next.AddAuthenticatedPublisher("tenant", hopID).Session.Publish([]byte("x"), hopID); err != nil {
			require.ErrorIs(t, err, claims.ErrTableFull)
			return err
		}
	}
	return nil
}

func TestPublisherWithAStandbyCanMoveThreeTimesInAFullTable(t *testing.T) {
	require.NoError(t, moveInFullTable(t, 1, 2))
	testsupport.ExpectFailure(t, moveInFullTable(t, 1, 3))
}

func TestPublisherWithAStandbyCanMoveWithoutAHopIDInAFullTable(t *testing.T) {
	require.NoError(t, moveInFullTable(t, 1, 1))
	testsupport.ExpectFailure(t, moveInFullTable(t, 0, 1))
}

// Each arrival visits all publications of the name. Its allocations stand for that work.
func TestCostOfAFurtherPublisherDoesNotGrowWithTheOthersOfItsName(t *testing.T) {
	const sampleCount, maxFactor = 10, 3
	measureArrivals := func(publisherCount int) int {
		m, hopID := nodetest.NewMesh(t, 1), uint64(0)
		addPublishers := func(count int) {
			for range count {
				hopID++
				m.Relays[0].AddAuthenticatedPublisher("tenant", hopID).Publish("x")
				m.AdvanceStep()
			}
		}
		addPublishers(publisherCount)
		return testsupport.MeasureAllocatedBytes(func() { addPublishers(sampleCount) }) / sampleCount
	}
	var violation error
	if few, many := measureArrivals(25), measureArrivals(400); many > maxFactor*few {
		violation = fmt.Errorf("a further publisher allocates %d bytes beside 25 others, and %d beside 400", few, many)
	}
	testsupport.ExpectFailure(t, violation)
}
