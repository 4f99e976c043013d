package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testOriginID = 100

type discardingListener struct{}

func (discardingListener) HandleStart(Index)     {}
func (discardingListener) HandleEnd(Index, bool) {}
func (discardingListener) HandleReroute(Index)   {}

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
