package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

func TestStampThatOvertakesTheBindingOfAReusedIndexRenewsNoOtherSet(t *testing.T) {
	p := newPath(t, 2)
	transit, edge, toEdge := p.relays[1], p.relays[2], p.links[1]
	p.origin.SetLocalState(5, lease.Live)
	p.advanceTick()
	expected := edge.getHeardAt()
	for range 2 * time.Minute / timing.Tick {
		p.clock.Now += timing.Tick
		transit.Tick()
	}
	require.NoError(t, toEdge.receiver.HandleItems(toEdge.takeChanges()))

	other := newRelay(p.clock, 9, 7, true)
	other.SetLocalState(6, lease.Live)
	fromOther := addLink(p.clock, other, transit)
	stampBytes := 0
	for range 3 {
		p.clock.Now += timing.BackupStampInterval
		other.StampLocalSet(p.clock.Now)
		fromOther.sendHeartbeat(t)
		stamps := toEdge.takeStamps()
		require.NoError(t, toEdge.receiver.HandleStamps(stamps))
		require.Equal(t, expected, edge.getHeardAt())
		toEdge.takeChanges() // The binding stays in flight.
		stampBytes += len(stamps)
	}
	require.NotZero(t, stampBytes)
}
