package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// contender is one publication of the name x, whose origin is a peer.
type contender struct {
	peer  *Peer
	chain *chain
	index Index
}

// addContender adds a publication that is newer than those of lower ranks, and has not just started.
func addContender(table *Table, rank uint64) contender {
	peer := addTestPeer(table, 10+rank)
	path := peer.CheckPath([]uint64{10 + rank})
	c := contender{peer, path.chain, table.Insert([]byte("x"), 1<<52+rank)}
	c.sendProof()
	peer.HandleClaim(c.index, path, false)
	return c
}

func (c contender) sendProof() {
	now := c.peer.table.now
	c.peer.HandleProof(Proof{Key: c.chain.upstreamKey, ProvenAt: now, HeardAt: now})
}

func advanceWithProofs(table *Table, duration time.Duration, proven ...contender) {
	for range duration / TickInterval {
		advanceTick(table)
		for _, c := range proven {
			c.sendProof()
		}
	}
}

func TestLateStandbyIsShownOnlyIfHeardAfterItsOwnEnd(t *testing.T) {
	for _, wasHeardAfterEnd := range []bool{false, true} {
		table := newTestTable(1)
		oldest, second := addContender(table, 0), addContender(table, 1)
		advanceWithProofs(table, 2*time.Second, oldest, second)
		require.True(t, table.IsShown(second.index))
		newest := addContender(table, 2)
		advanceWithProofs(table, takeoverDelay-TickInterval, oldest, second, newest)
		advanceWithProofs(table, TickInterval, oldest, newest)
		require.True(t, table.IsShown(newest.index))
		if wasHeardAfterEnd {
			second.sendProof()
		}

		advanceTick(table)
		newest.peer.HandleEnd(newest.index)
		advanceWithProofs(table, standbyTimeout-TickInterval, oldest)
		require.Zero(t, table.FindShown([]byte("x")))
		advanceWithProofs(table, TickInterval, oldest)
		require.Equal(t, wasHeardAfterEnd, table.IsShown(second.index))
		require.Equal(t, !wasHeardAfterEnd, table.IsShown(oldest.index))
	}
}

func TestTakeoverWaitsForTheLeaseOfANewerPublication(t *testing.T) {
	table := newTestTable(1)
	oldest, second := addContender(table, 0), addContender(table, 1)
	newestOrigin := addTestPeer(table, 20)
	newestOrigin.HandleProof(Proof{Key: localChainKey})
	advanceTick(table)
	newestOrigin.HandleClaim(table.Insert([]byte("x"), 1<<52+2), newestOrigin.CheckPath([]uint64{20}), false)

	advanceWithProofs(table, leaseDuration-TickInterval, oldest, second)
	require.True(t, table.IsShown(oldest.index))
	advanceWithProofs(table, TickInterval, oldest, second)
	require.True(t, table.IsShown(second.index))
}
