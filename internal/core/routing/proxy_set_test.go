package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/node/nodetest"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// Both ends of a path border one external relay, which has the publisher.
func TestProxySetsLeaseAForeignName(t *testing.T) {
	const externalID, publicationID = 77, 1<<52 + 2
	nodetest.RunVersions(t, func(t *testing.T, isV1 bool) {
		for _, isCleanEnd := range []bool{false, true} {
			m := nodetest.NewPath(t, 4, isV1)
			edge, watcher := m.Relays[1], m.Relays[1].AddWatcher("")
			var sets []*lease.Set
			for _, border := range []*nodetest.Relay{m.Relays[0], m.Relays[3]} {
				config := routing.PeerConfig{ID: externalID, WakeControl: func() {}, WakeAnnounce: func(routing.Class) {}}
				peer := border.Table.AddPeer(config, border.Table.Leases.AddPeer(func() {}), 0)
				set := border.Table.Leases.OpenProxySet(externalID, border.ID)
				set.SetProxyState(publicationID, lease.Live)
				peer.HandleDistance(control.Distance{OriginID: externalID, Depth: 1})
				peer.HandleClaim(chain.Chain{externalID}, publicationID, []byte("foreign"))
				sets = append(sets, set)
			}
			collectEvents := func(duration time.Duration) (events []string) {
				for range duration / timing.Tick {
					for _, set := range sets {
						set.StampProxySet(m.Now-1350*time.Millisecond, 1)
					}
					m.AdvanceTime(timing.Tick)
					events = append(events, watcher.ReadEvents()...)
				}
				return events
			}
			require.Equal(t, []string{"+foreign"}, collectEvents(time.Second))
			require.Empty(t, collectEvents(20*time.Second))
			require.Equal(t, chain.Chain{externalID, m.Relays[0].ID}, edge.FindAnnounced("foreign").GetChain())

			m.Relays[0].Restart()
			sets = sets[1:]
			require.Empty(t, collectEvents(20*time.Second), "the crash of one border")
			require.Equal(t, chain.Chain{externalID, m.Relays[3].ID, m.Relays[2].ID}, edge.FindAnnounced("foreign").GetChain())

			timeout := 3500 * time.Millisecond
			if isCleanEnd {
				sets[0].SetProxyState(publicationID, lease.Left)
				timeout = timing.Tick
			}
			sets = nil
			require.Equal(t, []string{"-foreign"}, collectEvents(timeout))
			require.Empty(t, collectEvents(20*time.Second))
		}
	})
}
