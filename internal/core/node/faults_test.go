package node_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/node"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	startLimit = 3 * time.Second
	endLimit   = 5 * time.Second
)

// generateLongNames returns names of nameBytes that have only a short prefix in common.
func generateLongNames(first, count, nameBytes int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("%08d", first+index) + strings.Repeat("x", nameBytes-8)
	}
	return names
}

func measureHeapBytes() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// Each length is used for one period only, so memory that is reusable only for names of one size would grow.
func TestMemoryFollowsTheLiveTable(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const liveCount, periodCount = 500, 60
		m := nodetest.NewPath(t, 2, isV1)
		origin, watcher := m.Relays[0], m.Relays[1].AddWatcher("")
		origin.AddPublisher().Publish("other/tenant")
		var live []string
		var initialBytes int
		for period := range periodCount {
			origin.Unpublish(live...)
			live = generateLongNames(period*liveCount, liveCount, v1.MaxNameBytes-4*period)
			origin.Publish(live...)
			m.AdvanceTime(4 * time.Second)
			watcher.ReadEvents()
			if clear(watcher.Hops); period == 10 {
				initialBytes = measureHeapBytes()
			}
		}
		require.Less(t, measureHeapBytes()-initialBytes, 2<<20, "the names of the later periods have 22 MB")

		expected := []string{"+other/tenant"}
		for _, name := range live {
			expected = append(expected, "+"+name)
		}
		require.ElementsMatch(t, expected, m.Relays[1].AddWatcher("").ReadEvents())
	})
}

func TestRefusedClaimsAreAdoptedOnceThereIsRoom(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const capacity = 1000
		for _, freedCount := range []int{capacity / 2, 10} {
			m := nodetest.NewMesh(t, 3)
			first, second, behind, full := m.Relays[0], m.Relays[1], m.Relays[2], m.AddRelay(node.Config{MaxBroadcasts: capacity})
			first.Publish(nodetest.GenerateNames(0, capacity)...)
			m.AddLink(0, 3, isV1)
			m.AddLink(1, 3, isV1)
			m.AddLink(2, 3, isV1)
			m.AdvanceTime(5 * time.Second)
			second.Publish(nodetest.GenerateNames(capacity, capacity/2)...)
			m.AdvanceTime(5 * time.Second)
			require.True(t, full.Table.IsFull())
			require.NotZero(t, full.Table.GetStatistics().Refusals[claims.RefusalTableFull])

			first.Unpublish(nodetest.GenerateNames(0, freedCount)...)
			m.AdvanceTime(startLimit)
			for _, r := range []*nodetest.Relay{full, behind} {
				require.Equal(t, capacity, r.CountAnnounced(), "freedCount %d", freedCount)
				require.Zero(t, r.Announcer.GetStatistics().FaultEndCount)
			}
		}
	})
}

func TestPublisherAtTheSameRelayRemainsWhenTheNewerOneLeaves(t *testing.T) {
	for name, leave := range map[string]func(*nodetest.Publisher){
		"clean":  func(p *nodetest.Publisher) { p.Unpublish("x") },
		"silent": func(p *nodetest.Publisher) { p.IsSilent = true },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
				m := nodetest.NewPath(t, 2, isV1)
				origin, newer := m.Relays[0], m.Relays[0].AddPublisher()
				origin.Publish("x")
				m.AdvanceTime(time.Second)
				remainingID := origin.FindAnnounced("x").ID
				newer.Publish("x")
				m.AdvanceTime(startLimit)
				require.Greater(t, m.Relays[1].FindAnnounced("x").ID, remainingID)

				leave(newer)
				m.AdvanceTime(endLimit + time.Second)
				for _, r := range m.Relays {
					require.Equal(t, remainingID, r.Announcer.FindAnnounced([]byte("x")).ID)
					require.EqualValues(t, 3, r.Announcer.GetStatistics().StartCount)
				}
			})
		})
	}
}

func TestWatcherThatStartsWithoutARouteGetsATrueHopList(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 3, isV1)
		origin, transit, edge := m.Relays[0], m.Relays[1], m.Relays[2]
		origin.Publish("x")
		m.AdvanceTime(time.Second)
		edge.GetEndpoint(transit).Disconnect()
		m.AdvanceTime(timing.Tick)
		require.False(t, edge.FindAnnounced("x").IsRouted())
		watcher := edge.AddWatcher("")
		require.Equal(t, []string{"+x"}, watcher.ReadEvents())
		require.Equal(t, []uint64{origin.FindAnnounced("x").ID, origin.ID, transit.ID, edge.ID}, watcher.Hops["x"])
	})
}

func TestDrainAndRestartOfTheOnlyTransitRelayEndsNothing(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 3, isV1)
		origin, transit, edge := m.Relays[0], m.Relays[1], m.Relays[2]
		origin.Publish("x")
		m.AdvanceTime(5 * time.Second)
		watcher := edge.AddWatcher("")
		require.Equal(t, []string{"+x"}, watcher.ReadEvents())

		transit.Table.Drain()
		m.AdvanceUntil(timing.HandoverTimeout, "the claims are withdrawn", transit.Table.HasWithdrawn)
		m.AdvanceTime(time.Second)
		transit.GetEndpoint(origin).Disconnect()
		transit.GetEndpoint(edge).Disconnect()
		transit.Restart()
		m.AddLink(0, 1, isV1)
		m.AddLink(1, 2, isV1)
		m.AdvanceTime(2 * endLimit)
		require.Empty(t, watcher.ReadEvents())
		require.True(t, edge.FindAnnounced("x").IsRouted())
	})
}

// requirePromptStarts publishes a name at each tick, and requires that each reaches edge in time and stays.
func requirePromptStarts(t *testing.T, m *nodetest.Mesh, publisher *nodetest.Publisher, edge *nodetest.Relay, duration time.Duration) {
	t.Helper()
	const maxLag = int(startLimit / timing.Tick)
	names := nodetest.GenerateNames(publisher.Session.GetBroadcastCount(), int(duration/timing.Tick))
	for index := range len(names) + maxLag - 1 {
		if index < len(names) {
			publisher.Publish(names[index])
		}
		m.AdvanceTime(timing.Tick)
		for _, name := range names[:max(0, index+2-maxLag)] {
			require.NotNil(t, edge.FindAnnounced(name), "name %q at %v", name, m.Now)
		}
	}
}

func TestSlowPublishersDoNotDelayTheOthersOfTheirOrigin(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewMesh(t, 2)
		m.AddLink(0, 1, isV1).SetDelay(900 * time.Millisecond)
		m.AdvanceTime(5 * time.Second)
		for index := range 3 {
			slow := m.Relays[0].AddPublisher()
			slow.RoundTrip = 1200 * time.Millisecond
			slow.Publish(fmt.Sprint("slow/", index))
			m.AdvanceTime(400 * time.Millisecond)
		}
		requirePromptStarts(t, m, m.Relays[0].Publisher, m.Relays[1], 30*time.Second)
	})
}

// The names are what one credential may publish at once by default. They take 4 s to cross the link.
func TestBulkPublisherDoesNotDelayTheOthersOfItsOrigin(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const nameCount = 48 << 10
		m := nodetest.NewPath(t, 2, isV1)
		origin, edge, bulk := m.Relays[0], m.Relays[1], m.Relays[0].AddPublisher()
		origin.GetEndpoint(edge).BytesPerSecond = 100_000_000 / 8
		origin.Publish("established")
		bulk.Publish(generateLongNames(0, nameCount, v1.MaxNameBytes)...)
		requirePromptStarts(t, m, origin.Publisher, edge, 5*time.Second)
		require.Greater(t, edge.CountAnnounced(), nameCount)

		bulk.Session.Close()
		requirePromptStarts(t, m, origin.Publisher, edge, 5*time.Second)
		require.Equal(t, origin.Session.GetBroadcastCount(), edge.CountAnnounced())
		require.Zero(t, edge.Announcer.GetStatistics().FaultEndCount)
	})
}

func TestRestartedOriginEndsItsPreviousBroadcastsWithinALease(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		m := nodetest.NewPath(t, 4, isV1)
		origin := m.Relays[0]
		origin.Publish("x", "y")
		m.AdvanceTime(5 * time.Second)
		require.Equal(t, 2, m.Relays[3].CountAnnounced())

		previous := m.Relays[1].GetEndpoint(origin)
		origin.Restart()
		m.Relays[1].RemoveLink(previous.Link)
		m.AddLink(0, 1, isV1).SetDelay(50 * time.Millisecond)
		m.AdvanceTime(timing.Lease)
		for _, r := range m.Relays[1:] {
			require.Zero(t, r.CountAnnounced())
			require.EqualValues(t, 2, r.Announcer.GetStatistics().FaultEndCount)
		}
	})
}

// The statistics are behind each scrape of the metrics. They must come from counters and bit sets, not from the publications.
func TestStatisticsReadNoPublication(t *testing.T) {
	m, names := nodetest.NewPath(t, 2, false), nodetest.GenerateNames(0, 1000)
	m.Relays[0].Publish(names...)
	edge := m.Relays[1]
	for _, name := range names {
		*edge.FindAnnounced(name) = claims.Publication{}
	}
	statistics, claims := edge.Table.GetStatistics(), edge.GetEndpoint(m.Relays[0]).Link.GetPeer().CountClaims()
	require.Equal(t, []int{1000, 1000, 1000, 1000}, []int{statistics.AnnouncedCount, statistics.RoutedCount, claims.Received, claims.Selected})
}

// The other publisher starts names faster than the link carries them, each in a lower slot than the last.
func TestStartIsNotStarvedByReusedSlots(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const namesPerTick = 40
		m := nodetest.NewPath(t, 2, isV1)
		origin, edge, churning := m.Relays[0], m.Relays[1], m.Relays[0].AddPublisher()
		origin.Publish("established")
		churning.Publish(generateLongNames(0, 1000, 8)...)
		churning.Session.Close()
		origin.GetEndpoint(edge).BytesPerSecond = 100 << 10
		m.AdvanceTime(timing.Retention + 2*time.Second)
		for tick := range 5 * int(time.Second/timing.Tick) {
			if tick == 6 { // The buffer of the link is full by now.
				origin.Publish("x")
			}
			churning.Publish(generateLongNames(tick*namesPerTick, namesPerTick, v1.MaxNameBytes)...)
			m.AdvanceTime(timing.Tick)
		}
		require.NotNil(t, edge.FindAnnounced("x"))
	})
}
