package mediasim

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

const maxRelayCount = 5

// modelRouting gives each relay the shortest paths and the claims after a random delay, so routes can loop for a while.
// A relay learns of no publication that has ended meanwhile.
type modelRouting struct {
	world        *world
	shortest     [maxRelayCount][maxRelayCount]*peerLink // By relay and origin.
	tables       [maxRelayCount]modelTable
	isOutOfDate  bool
	clockOffsets [maxRelayCount]uint64
}

type modelTable struct {
	links      [maxRelayCount]*peerLink // By origin.
	claimTimes []timing.Time            // When each of world.publications was last heard of, or 0.
	announced  *publication
}

func newModelRouting(w *world) routing {
	m := &modelRouting{world: w}
	if w.drawChance(8) {
		m.clockOffsets[w.IntN(len(w.relays))] = 1000
	}
	return m
}

func (m *modelRouting) handleLinkChange(*peerLink)  { m.isOutOfDate = true }
func (m *modelRouting) endPublication(*publication) {}

func (m *modelRouting) handleRelayChange(r *relay) {
	if m.isOutOfDate = true; !r.isDraining {
		m.tables[r.index] = modelTable{}
	}
}

// startPublication returns an ID above the origin's clock and the IDs that it knows of. The remainder by 100 makes it unique.
func (m *modelRouting) startPublication(p *publication) uint64 {
	count := uint64(len(m.world.publications))
	clock := count + 1 + m.clockOffsets[p.origin.index]
	for _, known := range m.listPublications(p.origin) {
		clock = max(clock, known.ID/100+1)
	}
	m.tables[p.origin.index].recordClaim(int(count), m.world.now)
	return clock*100 + count
}

func (t *modelTable) recordClaim(index int, now timing.Time) {
	for len(t.claimTimes) <= index {
		t.claimTimes = append(t.claimTimes, 0)
	}
	t.claimTimes[index] = now
}

func (m *modelRouting) computeShortestPaths() {
	m.shortest, m.isOutOfDate = [maxRelayCount][maxRelayCount]*peerLink{}, false
	for origin := range m.world.relays {
		distances := [maxRelayCount]int{1e6, 1e6, 1e6, 1e6, 1e6}
		distances[origin] = 0
		for range m.world.relays {
			for _, l := range m.world.peerLinks {
				for side, r := range l.relays {
					next := l.relays[1-side]
					distance := distances[next.index] + l.cost
					if next.isDraining {
						distance += 100
					}
					if l.isUp() && distance < distances[r.index] {
						distances[r.index], m.shortest[r.index][origin] = distance, l
					}
				}
			}
		}
	}
}

func (m *modelRouting) advanceRouting() {
	if m.isOutOfDate {
		m.computeShortestPaths()
	}
	for _, r := range m.world.relays {
		if m.world.drawChance(3) || m.world.now%time.Second == 0 {
			m.updateTable(r, &m.tables[r.index])
		}
	}
}

// updateTable announces the newest reachable publication. An unreachable one stays for a lease.
func (m *modelRouting) updateTable(r *relay, table *modelTable) {
	w, previous := m.world, table.announced
	table.links, table.announced = m.shortest[r.index], nil
	for index, p := range w.publications {
		isReachable := (p.origin == r || table.links[p.origin.index] != nil) && !p.endpoint.process.hasExited
		isHeard := isReachable && p.endTime == timing.Infinity
		if isReachable && w.now-p.endTime <= time.Second {
			table.recordClaim(index, w.now)
		}
		isLeased := p == previous && !isReachable && w.now-table.claimTimes[index] < timing.Lease
		if (isHeard || isLeased) && (table.announced == nil || p.ID > table.announced.ID) {
			table.announced = p
		}
	}
}

func (m *modelRouting) findLink(r *relay, publication media.Publication) *peerLink {
	return m.tables[r.index].links[publication.Origin-firstRelayID]
}

// listPublications includes those that ended while their origin was reachable, because an end reaches every such relay.
func (m *modelRouting) listPublications(r *relay) (publications []media.Publication) {
	for index, claimTime := range slices.Backward(m.tables[r.index].claimTimes) {
		if claimTime != 0 && m.world.now-claimTime < timing.Retention && index < len(m.world.publications) {
			publications = append(publications, m.world.publications[index].Publication)
		}
	}
	return publications
}

func (m *modelRouting) findAnnounced(r *relay) media.Publication {
	if p := m.tables[r.index].announced; p != nil {
		return p.Publication
	}
	return media.Publication{}
}
