package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two relays exchange distances that change at every tick, over a link that takes one tick and is replaced every 3 s.
func TestShortestRequestExpiresWhileDistancesChange(t *testing.T) {
	tables := [2]*Table{newTestTable(1), newTestTable(2)}
	upstream := addTestPeer(tables[0], 3)
	peers := [2]*Peer{addTestPeer(tables[0], 2), addTestPeer(tables[1], 1)}
	for tickCount := range 3 * shortestDuration / TickInterval {
		upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: uint16(10 + 10*(tickCount%2)), Depth: 2, NeedsShortest: tickCount == 0})
		inFlight := [2][]Distance{peers[1].TakeDistances(nil, true), peers[0].TakeDistances(nil, true)}
		for side, table := range tables {
			if advanceTick(table); table.now%(3*time.Second) == 0 {
				peers[side].Remove()
				peers[side], inFlight[side] = addTestPeer(table, tables[1-side].GetRelayID()), nil
			}
			for _, distance := range inFlight[side] {
				peers[side].HandleDistance(distance)
			}
			expected := table.now < shortestDuration+Time(side)*TickInterval
			originTree := table.trees[testOriginID]
			require.Equal(t, expected, originTree != nil && table.needsShortest(originTree), "relay %d at %v", table.GetRelayID(), table.now)
		}
	}
}

func TestRouteAtHopLimitBesideShallowTreeRenewsNoRequest(t *testing.T) {
	table := newTestTable(1)
	upstream := addTestPeer(table, 2)
	upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2, NeedsShortest: true})
	var hops []uint64
	for offset := range uint64(MaxHops - 1) {
		hops = append(hops, testOriginID+offset)
	}
	selected := claimWithProof(upstream, append(hops, 2)...)
	for table.now < shortestDuration {
		advanceTick(table)
	}
	require.EqualValues(t, 1, selected.selectedCount)
	require.False(t, table.needsShortest(table.trees[testOriginID]))
}

// A repetition can arrive less than shortestRequestInterval after its predecessor.
func TestEarlyRepetitionOfShortestRequestIsPassedOn(t *testing.T) {
	table := newTestTable(1)
	upstream, downstream := addTestPeer(table, 2), addTestPeer(table, 3)
	for range 2 {
		upstream.HandleDistance(Distance{OriginID: testOriginID, Cost: 10, Depth: 2, NeedsShortest: true})
		expected := Distance{OriginID: testOriginID, Cost: 10 + hopCost, Depth: 3, NeedsShortest: true}
		require.Contains(t, downstream.TakeDistances(nil, false), expected)
		for range shortestRequestInterval/TickInterval - 1 {
			advanceTick(table)
		}
	}
}
