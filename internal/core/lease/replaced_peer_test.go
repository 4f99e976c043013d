package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLaterOfTwoProcessesIsOfferedTheSetOfTheOther(t *testing.T) {
	p := newPath(t, 1)
	p.advanceTick()
	p.advanceTick()
	replaced, neighbor, replacement := p.relays[0], p.relays[1], newRelay(p.clock, originID, 8, true)
	replacement.StampLocalSet(p.clock.Now)
	for _, process := range []*relay{replacement, replaced} {
		toNeighbor := addLink(p.clock, process, neighbor)
		toNeighbor.receiver.RelayID = originID
		toNeighbor.reverse().sendHeartbeat(t)
		toNeighbor.sendHeartbeat(t)
		toNeighbor.reverse().sendHeartbeat(t)
	}
	require.Equal(t, 2, replacement.CountSets())
	require.Equal(t, 1, replaced.CountSets())
}
