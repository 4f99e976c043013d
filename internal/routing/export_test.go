package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testOriginID = 100

type discardingListener struct{}

func (discardingListener) HandleStart(Index)        {}
func (discardingListener) HandleEnd(Index, bool)    {}
func (discardingListener) HandleReroute(Index)      {}
func (discardingListener) HandleHiddenChange(Index) {}

func newTestTable(relayID uint64) *Table {
	return NewTable(Config{RelayID: relayID, WallClockAtZero: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Listener: discardingListener{}}, 0)
}

func addTestPeer(table *Table, peerID uint64) *Peer {
	return table.AddPeer(PeerConfig{ID: peerID, Wake: func() {}})
}

func advanceTick(table *Table) {
	table.SetTime(table.now + TickInterval)
	table.Tick()
}

// claimWithProof makes peer claim the one publication of the tests over hops, and returns that chain.
func claimWithProof(peer *Peer, hops ...uint64) *chain {
	table, path := peer.table, peer.CheckPath(hops)
	peer.HandleProof(Proof{Key: path.chain.upstreamKey, ProvenAt: table.now, HeardAt: table.now})
	peer.HandleClaim(table.Insert([]byte("x"), 1<<52), path, false)
	return path.chain
}

// The replacement is lazy and never sent, so nothing but the return can release the proofs before the next tick.
func TestRouteThatReturnsToItsChainGetsProofs(t *testing.T) {
	table := newTestTable(1)
	upstream, downstream := addTestPeer(table, 2), addTestPeer(table, 3)
	upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
	downstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 20, Depth: 2})
	held := claimWithProof(upstream, testOriginID, 4, 2)
	advanceTick(table)
	var update Update
	require.True(t, downstream.TakeUpdate(&update, ScopeAll))
	require.Equal(t, held.hops, update.Hops)

	claimWithProof(upstream, testOriginID, 2)
	downstream.HandleProbe(Probe{Key: held.key, RequiredAt: 0})
	require.Empty(t, downstream.TakeProofs(nil), "the claim on the chain is outdated")

	claimWithProof(upstream, testOriginID, 4, 2)
	table.Review()
	require.False(t, downstream.TakeUpdate(&update, ScopeAll))
	require.Equal(t, []Proof{{Key: held.key, ProvenAt: table.now, HeardAt: table.now}}, downstream.TakeProofs(nil))
}

// startNews makes peer claim a publication that has just started, on a proven chain.
func startNews(peer *Peer, name string, hops ...uint64) {
	claimWithProof(peer, hops...)
	peer.HandleClaim(peer.table.Insert([]byte(name), peer.table.getClockID(0)), peer.CheckPath(hops), false)
}

func takeUpdatedNames(peer *Peer, scope Scope) (names []string) {
	for update := new(Update); peer.TakeUpdate(update, scope); {
		names = append(names, string(peer.table.GetName(update.Index)))
	}
	return names
}

func TestBackupOfStartLeavesDuringStorm(t *testing.T) {
	table := newTestTable(1)
	upstream, other := addTestPeer(table, 2), addTestPeer(table, 3)
	upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
	other.HandleDistance(Distance{OriginID: testOriginID, Cost: 20, Depth: 2})
	claimWithProof(upstream, testOriginID, 2)
	for index := range 2 * smallBacklog {
		upstream.HandleClaim(table.Insert(fmt.Append(nil, "old/", index), 1<<52), upstream.CheckPath([]uint64{testOriginID, 2}), false)
	}
	startNews(upstream, "new", testOriginID, 2)
	require.Empty(t, takeUpdatedNames(other, ScopeAll))
	advanceTick(table)
	require.Equal(t, []string{"new"}, takeUpdatedNames(other, ScopeAll))
}

func TestCorrectionOfStartIsRepair(t *testing.T) {
	table := newTestTable(1)
	upstream, child := addTestPeer(table, 2), addTestPeer(table, 3)
	startNews(upstream, "moved", testOriginID, 2)
	takeUpdatedNames(child, ScopeAll)
	require.Equal(t, ScopeEnds, child.GetRepairScope())

	path := upstream.CheckPath([]uint64{testOriginID, 4, 2})
	upstream.HandleClaim(table.FindName([]byte("moved")), path, false)
	startNews(upstream, "started", testOriginID, 2)
	require.Equal(t, []string{"moved"}, takeUpdatedNames(child, child.GetRepairScope()))
}

func TestPeerWithoutParentIsChildAgainAfterDrain(t *testing.T) {
	table := newTestTable(1)
	upstream, other, draining := addTestPeer(table, 2), addTestPeer(table, 3), addTestPeer(table, 4)
	upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
	draining.HandleDistance(Distance{OriginID: 4, Depth: 1, IsDraining: true})
	other.HandleDistance(Distance{OriginID: testOriginID})
	claimWithProof(upstream, testOriginID, 2)
	table.Review()
	require.Empty(t, takeUpdatedNames(other, queueClaims))

	draining.Remove()
	table.SetTime(reviewBurst)
	table.Review()
	require.Equal(t, []string{"x"}, takeUpdatedNames(other, queueClaims))
}

func TestTombstonesStopGrowingInEndlessStorm(t *testing.T) {
	const changesPerTick = 4 * stormChangeCount
	table := newTestTable(1)
	upstream, other := addTestPeer(table, 2), addTestPeer(table, 3)
	upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2})
	other.HandleDistance(Distance{OriginID: testOriginID, Cost: 20, Depth: 2})
	nameCount := 0
	countRecordsAfter := func(duration time.Duration) int {
		for range duration / TickInterval {
			path := Path{chain: claimWithProof(upstream, testOriginID, 2)}
			for range changesPerTick {
				nameCount++
				index := table.Insert(fmt.Append(nil, nameCount), table.getClockID(table.now))
				upstream.HandleClaim(index, path, false)
				upstream.HandleEnd(index)
			}
			advanceTick(table)
			takeUpdatedNames(other, ScopeAll)
		}
		return table.GetStatistics().RecordCount
	}
	require.InEpsilon(t, countRecordsAfter(12*time.Minute), countRecordsAfter(6*time.Minute), 0.05)
}
