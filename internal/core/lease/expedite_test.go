package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// newRoutedPath returns a path whose relays have a route, and a stamp of one publication.
func newRoutedPath(t *testing.T, linkCount int) *path {
	p := newPath(t, linkCount)
	p.origin.SetLocalState(1, lease.Live)
	p.advanceTick()
	for index, d := range p.links {
		d.sender.SupportsExpedite, d.receiver.SupportsExpedite = true, true
		d.to.set.SetRoute(d.receiver, index+1, 0)
	}
	return p
}

func TestRelayAtTheHopLimitExpeditesNoFreshStamps(t *testing.T) {
	p := newRoutedPath(t, chain.MaxHops)
	for range 2 * timing.Lease / timing.Tick {
		p.advanceTick()
	}
	last := p.relays[chain.MaxHops]
	require.Equal(t, p.clock.Now, last.getHeardAt())
	require.Zero(t, last.CountExpediteRequests())
}

func TestStalledStampsAreNotRequestedFromAnOverloadedParent(t *testing.T) {
	for isOverloaded, expectedCount := range map[bool]uint64{false: 1, true: 0} {
		p := newRoutedPath(t, 1)
		if isOverloaded {
			p.links[0].receiver.RecordOverload()
		}
		p.clock.Now += timing.UrgentStampAge + timing.Tick
		p.relays[1].Tick()
		require.Equal(t, expectedCount, p.relays[1].CountExpediteRequests())
	}
}

func TestExpeditedStampIsUrgentOnlyForTheChildThatHasAsked(t *testing.T) {
	p := newRoutedPath(t, 1)
	asking, other := p.links[0], addLink(p.clock, p.origin, newRelay(p.clock, 9, 7, true))
	other.sender.SupportsExpedite = true
	other.sendHeartbeat(t)
	asking.to.set.ExpediteUntil(p.clock.Now + timing.StampTimeout)
	asking.reverse().sendHeartbeat(t)
	asking.sendHeartbeat(t)
	p.stampOrigin()
	require.True(t, asking.sender.HasUrgentStamps())
	require.False(t, other.sender.HasUrgentStamps())
}
