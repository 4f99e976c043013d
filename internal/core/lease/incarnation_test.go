package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinalVersionOfTheNewestSetReachesItsOwner(t *testing.T) {
	p := newPath(t, 1)
	p.advanceTick()
	p.advanceTick()
	replacement := newRelay(p.clock, originID, 8, true)
	replacement.StampLocalSet(p.clock.Now)
	toNeighbor := addLink(p.clock, replacement, p.relays[1])
	toNeighbor.sendHeartbeat(t)

	// An earlier process ends its replacement with this binding: origin, incarnation, index, version.
	const finalBinding = "\x11\x1a" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x08" + "\x05" + "\xff\xff\xff\xff\xff\xff\xff\xff\x7f"
	require.NoError(t, p.links[0].receiver.HandleItems([]byte(finalBinding)))
	toNeighbor.reverse().sendHeartbeat(t)
	require.True(t, replacement.IsLocalSetEnded())
}
