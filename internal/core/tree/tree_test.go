package tree_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/core/tree"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

const (
	originID = 1
	// noRelay is the index of a parent or supplier that does not exist.
	noRelay = -1
	// step is the time that a distance takes on any link.
	step = 25 * time.Millisecond
)

// mesh maintains the tree of its first relay.
type mesh struct {
	clock  *timing.Clock
	relays []*relay
	facts  tree.Facts
}

type relay struct {
	*tree.Tree
	forest   *tree.Forest
	links    []*tree.Link       // By the index of the peer.
	received []control.Distance // The latest, by the same index.
}

// The mesh reviews each tree at each step.
func (*relay) ScheduleReview(timing.Time)      {}
func (*relay) ScheduleExactReview(timing.Time) {}

func newMesh(relayCount int, noTransitIndexes ...int) *mesh {
	m := &mesh{clock: timing.NewClock(0)}
	for index := range relayCount {
		r := &relay{links: make([]*tree.Link, relayCount), received: make([]control.Distance, relayCount)}
		r.forest = tree.NewForest(m.clock, originID+uint64(index), !slices.Contains(noTransitIndexes, index))
		r.Tree = r.forest.AddTree(originID, r)
		for other := 1; other < relayCount; other++ {
			r.forest.AddTree(originID+uint64(other), r)
		}
		m.relays = append(m.relays, r)
	}
	return m
}

func (m *mesh) addCustomLink(a, b, delayMilliseconds int, config tree.LinkConfig) {
	for _, ends := range [][2]int{{a, b}, {b, a}} {
		r := m.relays[ends[0]]
		config.PeerID, config.Wake = originID+uint64(ends[1]), func() {}
		r.links[ends[1]] = r.forest.AddLink(config, 2*time.Duration(delayMilliseconds)*time.Millisecond)
		r.QueueDistance(r.links[ends[1]], true)
	}
}

func (m *mesh) addLink(a, b, delayMilliseconds int) {
	m.addCustomLink(a, b, delayMilliseconds, tree.LinkConfig{})
}

// setSuspended applies to the link between the origin and another relay.
func (m *mesh) setSuspended(index int, isSuspended bool) {
	for _, ends := range [][2]int{{0, index}, {index, 0}} {
		m.relays[ends[0]].links[ends[1]].SetSuspended(isSuspended)
		m.relays[ends[0]].RequestReview()
	}
}

func (m *mesh) advanceTime(duration time.Duration) {
	for range duration / step {
		m.clock.Now += step
		for _, r := range m.relays {
			if r.Review(m.facts); r.ReviewHopLimit(tree.HopLimitFacts{}) && r.HandleShortestRequest(m.clock.Now) {
				r.RequestReview()
			}
		}
		for index := range m.relays {
			m.sendDistances(index)
		}
	}
}

func (m *mesh) sendDistances(senderIndex int) {
	for index, l := range m.relays[senderIndex].links {
		if l == nil {
			continue
		}
		if l.SetRoundTrip(l.GetRoundTrip()) {
			m.relays[senderIndex].RequestReview()
		}
		if !l.IsSuspended() {
			l.TakeDistances(func(_ tree.Owner, distance control.Distance) {
				m.receiveDistance(m.relays[index], senderIndex, distance)
			})
		}
	}
}

func (m *mesh) receiveDistance(r *relay, senderIndex int, distance control.Distance) {
	if distance.OriginID != originID {
		return
	}
	r.received[senderIndex] = distance
	isNewRequest := distance.NeedsShortest && r.HandleShortestRequest(m.clock.Now-distance.RequestAge)
	if r.HandleDistance(r.links[senderIndex], distance) || isNewRequest {
		r.RequestReview()
	}
}

func (r *relay) findPeer(l *tree.Link) int {
	if l == nil {
		return noRelay
	}
	return slices.Index(r.links, l)
}

func (m *mesh) listParents() (parents []int) {
	for _, r := range m.relays {
		parents = append(parents, r.findPeer(r.GetParent()))
	}
	return parents
}

// newTriangle returns a mesh in which the last relay has a direct link of 10 ms, and a detour of 40 ms with detourConfig.
func newTriangle(detourConfig tree.LinkConfig) *mesh {
	m := newMesh(3)
	m.addLink(0, 1, 20)
	m.addLink(0, 2, 10)
	m.addCustomLink(1, 2, 20, detourConfig)
	m.advanceTime(time.Second)
	return m
}

func TestDelaysEqualThoseOfTheShortestPaths(t *testing.T) {
	const relayCount, hopMilliseconds = 12, 5
	for seed := range uint64(100) {
		m, source := newMesh(relayCount), rand.New(rand.NewPCG(seed, 0))
		var links [][3]int
		for a := 1; a < relayCount; a++ {
			for _, b := range source.Perm(a)[:min(a, 3)] {
				delay := source.IntN(70)
				m.addLink(a, b, delay)
				links = append(links, [3]int{a, b, delay}, [3]int{b, a, delay})
			}
		}
		expected := append([]int{0}, slices.Repeat([]int{1 << 20}, relayCount-1)...)
		for _, l := range slices.Repeat(links, relayCount) {
			expected[l[1]] = min(expected[l[1]], expected[l[0]]+l[2]+hopMilliseconds)
		}
		m.advanceTime(time.Second)
		for index, r := range m.relays {
			require.EqualValues(t, expected[index], r.GetDelay().Milliseconds(), "seed %d, relay %d", seed, index)
		}
	}
}

func TestRelayWithoutTransitIsNoParent(t *testing.T) {
	m := newMesh(3, 1)
	m.addLink(0, 1, 1)
	m.addLink(1, 2, 1)
	m.advanceTime(time.Second)
	require.Equal(t, []int{noRelay, 0, noRelay}, m.listParents())
}

func TestCycleBehindAPartitionLosesItsPaths(t *testing.T) {
	m := newMesh(5)
	for _, ends := range [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 1}} {
		m.addLink(ends[0], ends[1], 10)
	}
	m.advanceTime(time.Second)
	m.setSuspended(1, true)
	m.advanceTime(2 * timing.Hold)
	require.Equal(t, slices.Repeat([]int{noRelay}, 5), m.listParents())
}

func TestNewParentWaitsForAStamp(t *testing.T) {
	m := newTriangle(tree.LinkConfig{})
	m.facts.HaveStampsStopped = true
	m.setSuspended(2, true)
	m.advanceTime(time.Second)
	require.False(t, m.relays[2].IsReachable())
	require.True(t, m.relays[2].IsAwaitingStamp())

	m.facts.HaveStampsStopped = false
	m.relays[2].RequestReview()
	m.advanceTime(step)
	require.Equal(t, []int{noRelay, 0, 1}, m.listParents())
}

func TestLinkThatHasResumedIsAvoidedUntilItIsStable(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		m := newTriangle(tree.LinkConfig{IsBackup: isBackup})
		m.setSuspended(2, true)
		m.advanceTime(time.Second)
		m.setSuspended(2, false)
		m.advanceTime(timing.StableLink - step)
		require.Equal(t, []int{noRelay, 0, 1}, m.listParents(), "isBackup=%t", isBackup)
		m.advanceTime(timing.Tick)
		require.Equal(t, []int{noRelay, 0, 0}, m.listParents(), "isBackup=%t", isBackup)
	}
}

func TestWorkingRoutesMoveOnlyForAGainAndWithinTheBudget(t *testing.T) {
	for name, test := range map[string]struct {
		delay, expectedParent int
		mayMove               bool
	}{"small gain": {98, 1, true}, "no budget": {50, 1, false}, "gain": {50, 2, true}} {
		m := newMesh(4)
		m.addLink(0, 1, 10)
		m.addLink(0, 2, 10)
		m.addLink(1, 3, 100)
		m.advanceTime(time.Second)
		m.facts = tree.Facts{HasNames: true, HasRoutes: true, MayMove: test.mayMove}
		m.addLink(2, 3, test.delay)
		m.advanceTime(time.Second)
		require.Equal(t, test.expectedParent, m.listParents()[3], name)
	}
}

func TestRelayBeyondTheHopLimitGetsASupplierOfFewestHops(t *testing.T) {
	const lastIndex = chain.MaxHops + 1
	m := newMesh(lastIndex + 1)
	for index := range lastIndex {
		m.addLink(index, index+1, 1)
	}
	m.addLink(0, 8, 300)
	m.advanceTime(timing.StableTree)
	r := m.relays[8]
	require.Equal(t, 7, r.findPeer(r.GetSupplier()))
	m.advanceTime(2 * timing.ShortestDuration)
	require.Equal(t, []int{7, 0}, []int{r.findPeer(r.GetParent()), r.findPeer(r.GetSupplier())})
	require.Equal(t, lastIndex-7, m.relays[lastIndex].CountHops())
}

func TestDrainingRelayIsAParentOnlyOfThoseWithoutAnother(t *testing.T) {
	m := newMesh(4)
	m.addLink(0, 1, 1)
	m.addLink(1, 2, 1)
	m.addLink(1, 3, 1)
	m.addCustomLink(0, 2, 200, tree.LinkConfig{IsBackup: true})
	m.advanceTime(time.Second)
	require.Equal(t, []int{noRelay, 0, 1, 1}, m.listParents())

	draining := m.relays[1]
	draining.forest.StartDrain()
	draining.QueueDistances(true)
	m.advanceTime(time.Second)
	require.Equal(t, []int{noRelay, 0, 0, 1}, m.listParents())
	draining.forest.Detach()
	draining.RequestReview()
	m.advanceTime(time.Second)
	require.Equal(t, []int{noRelay, noRelay, 0, noRelay}, m.listParents())
}

func TestDrainFlagReachesEachRelay(t *testing.T) {
	m := newTriangle(tree.LinkConfig{})
	m.relays[0].forest.StartDrain()
	m.advanceTime(timing.Tick)
	for _, r := range m.relays {
		require.Equal(t, []bool{true, false}, []bool{r.forest.IsDraining(originID), r.forest.IsDraining(originID + 1)})
	}
}

// The relays 5 and 6 are descendants of 4, whose cost exceeds what they can report.
func TestSaturatedCostOfADescendantMakesItNoParent(t *testing.T) {
	m := newMesh(7)
	for index := range 4 {
		m.addCustomLink(index, index+1, 1, tree.LinkConfig{IsBackup: true})
	}
	m.addCustomLink(4, 5, 1, tree.LinkConfig{HasNarrowCosts: true})
	m.addCustomLink(5, 6, 1, tree.LinkConfig{HasNarrowCosts: true})
	m.advanceTime(time.Second)
	require.EqualValues(t, control.MaxNarrowCost, m.relays[5].received[4].Cost)
	m.addCustomLink(6, 4, 1, tree.LinkConfig{HasNarrowCosts: true})
	for range 10 {
		m.advanceTime(step)
		require.Equal(t, 3, m.listParents()[4])
	}
}
