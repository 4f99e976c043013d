package claims_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

var churnSeedCount = flag.Uint64("churn-seeds", 40, "number of seeds of TestLogsConvergeAfterChurnAndReroutesOnSlowLinks")

// churnMesh has slow links, so that cursors have backlogs while routes move and logs are compacted.
type churnMesh struct {
	*nodetest.Mesh
	t          *testing.T
	random     *rand.Rand
	links      []churnLink
	publishers []*churnPublisher
	nameCount  int
}

type churnLink struct {
	*nodetest.Endpoint
	isV1, isRelease bool
}

type churnPublisher struct {
	*nodetest.Publisher
	names []string
}

func newChurnMesh(t *testing.T, seed uint64) *churnMesh {
	const relayCount = 6
	m := &churnMesh{Mesh: nodetest.NewMesh(t, relayCount), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for _, ends := range [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 0}, {0, 2}, {1, 4}} {
		l := churnLink{isV1: m.random.IntN(2) == 0, isRelease: m.random.IntN(4) == 0}
		l.Endpoint = m.AddLink(ends[0], ends[1], l.isV1)
		l.SetDelay(time.Duration(m.random.IntN(5)) * nodetest.Step)
		l.BytesPerSecond, l.Remote.BytesPerSecond = 10_000<<m.random.IntN(6), 10_000<<m.random.IntN(6)
		m.links = append(m.links, l)
		m.reconnectLink(l)
	}
	for index := range 4 {
		m.publishers = append(m.publishers, &churnPublisher{Publisher: m.Relays[index%2].AddPublisher()})
	}
	return m
}

// reconnectLink also requires Active and Ended to alternate for each path of a v1 session.
func (m *churnMesh) reconnectLink(l churnLink) {
	for _, side := range []*nodetest.Endpoint{l.Endpoint, l.Remote} {
		isActive := map[string]bool{}
		if side.IsCut = false; l.isV1 {
			side.OnAnnounce = func(data []byte) {
				for _, message := range nodetest.DecodeAnnouncements(m.t, data) {
					if isActive[string(message.Suffix)] == message.Active {
						m.t.Fatalf("path %q has the status active=%t twice", message.Suffix, message.Active)
					}
					isActive[string(message.Suffix)] = message.Active
				}
			}
		}
	}
	if l.isRelease {
		l.ReconnectAsRelease()
	} else {
		l.Reconnect()
	}
}

func (m *churnMesh) applyRandomEvent() {
	l, p := m.links[m.random.IntN(len(m.links))], m.publishers[m.random.IntN(len(m.publishers))]
	switch m.random.IntN(10) {
	case 0, 1:
		names := nodetest.GenerateNames(m.nameCount, 1<<m.random.IntN(11))
		m.nameCount, p.names = m.nameCount+len(names), append(p.names, names...)
		p.Publish(names...)
	case 2, 3:
		m.random.Shuffle(len(p.names), func(a, b int) { p.names[a], p.names[b] = p.names[b], p.names[a] })
		keptCount := m.random.IntN(len(p.names) + 1)
		p.Unpublish(p.names[keptCount:]...)
		p.names = p.names[:keptCount]
	case 4:
		l.Disconnect()
	case 5:
		l.IsCut, l.Remote.IsCut = !l.IsCut, !l.IsCut
	case 6:
		p.IsSilent = !p.IsSilent
	default:
		m.reconnectLink(l)
	}
}

// requireConvergence requires each relay to route each live name on the chain of its next hop, and on one chain per origin.
func (m *churnMesh) requireConvergence() {
	liveCount := 0
	for _, p := range m.publishers {
		liveCount += len(p.names)
		for _, name := range p.names {
			for index, r := range m.Relays {
				announced := r.FindAnnounced(name)
				if announced == nil || !announced.IsRouted() {
					m.t.Fatalf("relay %d does not route %q: %+v", index, name, r.Table.Inspect([]byte(name)))
				}
				hops := announced.GetChain()
				if last := len(hops) - 1; last >= 0 && !slices.Equal(hops[:last], m.Relays[hops[last]-m.Relays[0].ID].FindAnnounced(name).GetChain()) ||
					!slices.Equal(hops, r.FindAnnounced(p.names[0]).GetChain()) {
					m.t.Fatalf("relay %d has the stale chain %x for %q", index, hops, name)
				}
			}
		}
	}
	for index, r := range m.Relays {
		require.Equal(m.t, liveCount, r.Table.GetStatistics().RecordCount, "relay %d", index)
	}
}

func TestLogsConvergeAfterChurnAndReroutesOnSlowLinks(t *testing.T) {
	for seed := range *churnSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newChurnMesh(t, seed)
			for range 80 {
				m.applyRandomEvent()
				m.AdvanceTime(nodetest.Step << m.random.IntN(9) / 2)
			}
			for _, l := range m.links {
				if l.IsCut, l.Remote.IsCut = false, false; l.Link.IsClosed() || l.Remote.Link.IsClosed() {
					m.reconnectLink(l)
				}
			}
			for _, p := range m.publishers {
				p.IsSilent = false
			}
			m.AdvanceTime(timing.Lease)
			for _, l := range m.links {
				l.BytesPerSecond, l.Remote.BytesPerSecond = 1<<20, 1<<20
			}
			m.AdvanceTime(2 * timing.Retention)
			m.requireConvergence()
		})
	}
}

// The edge may have received the claim after the live set had ended it, and then depends on that message.
func TestDeferredEndIsSentAlthoughTheRouteHasMovedThroughThePeer(t *testing.T) {
	m := nodetest.NewPath(t, 3, true)
	origin, transit, edge := m.Relays[0], m.Relays[1], m.Relays[2]
	origin.Publish("ended")
	id, link := edge.FindAnnounced("ended").ID, transit.GetEndpoint(edge)
	var output []byte
	link.OnAnnounce = func(data []byte) { output = append(output, data...) }
	origin.Unpublish("ended")
	link.Link.GetPeer().HandleClaim(chain.Chain{origin.ID, edge.ID}, id+2, 0, []byte("started"))
	m.AdvanceTime(timing.EndDeferral + timing.Tick)
	require.Equal(t, v1.AppendAnnounce(nil, false, []byte("ended"), []uint64{id}), output)
}

func TestLongChurnTakesNoMoreMemoryThanAMinute(t *testing.T) {
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		const liveCount, startsPerSecond = 2000, 200
		m, random := nodetest.NewPath(t, 3, isV1), rand.New(rand.NewPCG(1, 1))
		initialBytes, live, nameCount := measureHeapBytes(), nodetest.GenerateNames(0, liveCount), liveCount
		m.Relays[0].Publish(live...)
		measureChurn := func(duration time.Duration) int {
			for range duration / time.Second {
				started, ended := nodetest.GenerateNames(nameCount, startsPerSecond), []string(nil)
				for index, replacedIndex := range random.Perm(liveCount - 1)[:startsPerSecond] { // The last name stays.
					ended, live[replacedIndex] = append(ended, live[replacedIndex]), started[index]
				}
				nameCount += startsPerSecond
				m.Relays[0].Unpublish(ended...)
				m.Relays[0].Publish(started...)
				m.AdvanceTime(time.Second)
			}
			return measureHeapBytes() - initialBytes
		}
		minuteBytes := measureChurn(time.Minute)
		require.Less(t, measureChurn(10*time.Minute), minuteBytes*3/2, "a log has up to twice its entries")
		require.Equal(t, liveCount, m.Relays[2].CountAnnounced())
	})
}
