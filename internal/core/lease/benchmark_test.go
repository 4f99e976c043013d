package lease_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// transitRelay records all sets.
type transitRelay struct {
	relay
	sets  []*lease.Set
	peers []*lease.Peer
}

func (r *transitRelay) HandleNewSet(set *lease.Set) { r.sets = append(r.sets, set) }

func (r *transitRelay) PrefetchOwner(*lease.Set)                     {}
func (r *transitRelay) HandleMemberChange(*lease.Set, *lease.Member) {}

// newTransitRelay learns the sets of offers in random order. Its second peer is a child for each.
func newTransitRelay(b *testing.B, clock *timing.Clock, offers [][]byte) *transitRelay {
	const relayID, linkCount = 1 << 32, 5
	r := &transitRelay{}
	r.Table = lease.NewTable(clock, r, relayID, rand.Uint64(), true)
	for range linkCount {
		r.peers = append(r.peers, r.AddPeer(func() {}))
	}
	for _, index := range rand.Perm(len(offers)) {
		require.NoError(b, r.peers[0].HandleItems(offers[index]))
	}
	r.ApplyVersions()
	for _, set := range r.sets {
		set.SetChild(r.peers[1], true)
	}
	return r
}

func appendHeartbeat(output []byte, p *lease.Peer, now timing.Time) []byte {
	p.QueueAllSets(true)
	return p.AppendStamps(p.AppendChanges(output, lease.Dating{MaxTime: now}), lease.Dating{MaxTime: now})
}

// BenchmarkStampsOfATick has enough relays that each finds its state outside the processor's caches, as on a shared host.
func BenchmarkStampsOfATick(b *testing.B) {
	const originCount, relayCount = 600, 300
	clock := timing.NewClock(timing.Lease)
	var offers [][]byte
	for index := range uint64(originCount) {
		origin := newRelay(clock, index+1, 7, true)
		origin.SetLocalState(1, lease.Live)
		origin.StampLocalSet(clock.Now)
		offers = append(offers, appendHeartbeat(nil, origin.AddPeer(func() {}), clock.Now))
	}
	parent, relays := newTransitRelay(b, clock, offers), make([]*transitRelay, relayCount)
	for index := range relays {
		relays[index] = newTransitRelay(b, clock, offers)
	}
	var output []byte
	runTick := func() {
		clock.Now += timing.Tick
		for _, set := range parent.sets {
			set.AddStamp(clock.Now-3*timing.Tick, 2)
		}
		items := appendHeartbeat(nil, parent.peers[1], clock.Now)
		for _, r := range relays {
			require.NoError(b, r.peers[0].HandleItems(items))
		}
		for _, r := range relays {
			for _, p := range r.peers {
				output = appendHeartbeat(output[:0], p, clock.Now)
			}
		}
	}
	for range 4 {
		runTick()
	}
	for b.Loop() {
		runTick()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*originCount*relayCount), "ns/origin")
}
