package sim

import (
	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/core/node"
)

// currentCore is the core of this tree.
type currentCore struct{ *node.Node }

type currentLink struct{ *link.Link }

func newCurrentCore(config coreConfig) core {
	p := config.process
	return currentCore{node.New(node.Config{
		RelayID: p.id, Seed: config.seed, WallClockAtZero: config.wallClockAtZero, MaxBroadcasts: maxBroadcasts,
		NoTransit: p.noTransit, Wake: p.requestRun, OnTick: p.requestTick, OnRouteChange: p.handleRouteChange,
	}, 0)}
}

func (c currentCore) addLink(transport *connection) coreLink {
	definition := transport.path.peering.definition
	return currentLink{c.AddLink(link.Config{
		PeerID: transport.remote.process.id, IsV1: transport.isV1, Owner: transport,
		Cost: definition.Cost, IsBackup: definition.IsBackup, Transport: transport,
	})}
}

func (c currentCore) addWatcher(wake func()) coreWatcher {
	return c.Announcer.AddWatcher(announce.WatcherConfig{Wake: wake})
}

func (c currentCore) removeWatcher(removed coreWatcher) {
	c.Announcer.RemoveWatcher(removed.(*announce.Watcher))
}

func (c currentCore) removeLink(removed coreLink) { c.RemoveLink(removed.(currentLink).Link) }
func (c currentCore) getDrainer() coreDrainer     { return c.Table }

func (c currentCore) countRecords() int { return c.Table.GetStatistics().RecordCount }

func (c currentCore) countLocalPublications() int { return c.Table.GetStatistics().LocalCount }

func (c currentCore) findOwner(id uint64) any { return c.Table.Publishers.FindOwner(id) }

func (c currentCore) hasPublication(id uint64) bool {
	return c.Table.Publishers.FindPublication(id) != nil
}

func (c currentCore) inspectName(name []byte) (states []publicationState) {
	for _, inspected := range c.Table.Inspect(name) {
		state := publicationState{
			id: inspected.Publication, isLocal: inspected.IsLocal, isAnnounced: inspected.IsAnnounced, isEnded: inspected.IsEnded, heardAt: inspected.HeardAt,
		}
		if inspected.NeedsShortest {
			state.details = " shortest"
		}
		for _, claim := range inspected.Claims {
			state.claims = append(state.claims, claimState{claim.PeerID, claim.Hops, claim.IsSelected})
		}
		states = append(states, state)
	}
	return states
}

func (c currentCore) findRoutes() error {
	statistics := c.Table.GetStatistics()
	return requireZeroCounts(statistics, statistics.RoutedCount, statistics.AnnouncedCount)
}

func (c currentCore) findResidue() error {
	statistics := c.Table.GetStatistics()
	return requireZeroCounts(statistics, statistics.RecordCount, statistics.ChainCount, statistics.TombstoneCount, statistics.WaitingCount, statistics.LocalCount)
}

func (l currentLink) getSentMessageCount() uint64 { return l.GetStatistics().SentMessageCount }
