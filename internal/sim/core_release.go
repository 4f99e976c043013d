//go:build release

package sim

import (
	"errors"
	"time"

	currentlink "github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/announce"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/link"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/node"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/routing"
)

func init() {
	coreConstructors[trace.OldBuild] = func(config coreConfig) core {
		if config.process.simulation.hasRelease04 {
			return newRelease04Core(config)
		}
		return newReleaseCore(config)
	}
}

// releaseCore is the core of version 0.3. See scripts/extract-release-core.
type releaseCore struct{ *node.Node }

type releaseLink struct{ *link.Link }

type releasePublisher struct{ *routing.Publisher }

func newReleaseCore(config coreConfig) core {
	p := config.process
	return releaseCore{node.New(node.Config{
		RelayID: p.id, Seed: config.seed, WallClockAtZero: config.wallClockAtZero, MaxBroadcasts: maxBroadcasts,
		NoTransit: p.noTransit, Wake: p.requestRun, OnTick: p.requestTick,
	}, 0)}
}

func (c releaseCore) addLink(transport *connection) coreLink {
	definition := transport.path.peering.definition
	return releaseLink{c.AddLink(link.Config{
		PeerID: transport.remote.process.id, IsV1: transport.isV1, Owner: transport,
		Cost: definition.Cost, IsBackup: definition.IsBackup, Transport: releaseTransport{transport, link.ErrTimedOut, link.ErrStalled},
	})}
}

func (c releaseCore) openPublisher(owner *publisher) corePublisher {
	return releasePublisher{c.Table.OpenPublisher(owner)}
}

func (c releaseCore) addWatcher(wake func()) coreWatcher {
	return c.Announcer.AddWatcher(announce.WatcherConfig{Wake: wake})
}

func (c releaseCore) removeWatcher(removed coreWatcher) {
	c.Announcer.RemoveWatcher(removed.(*announce.Watcher))
}

func (c releaseCore) removeLink(removed coreLink) { c.RemoveLink(removed.(releaseLink).Link) }
func (c releaseCore) getDrainer() coreDrainer     { return c.Table }

func (c releaseCore) countLocalPublications() int { return c.Table.GetStatistics().LocalCount }

func (c releaseCore) inspectName(name []byte) (states []publicationState) {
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

func (c releaseCore) findRoutes() error {
	statistics := c.Table.GetStatistics()
	return requireZeroCounts(statistics, statistics.RoutedCount, statistics.AnnouncedCount)
}

func (c releaseCore) findResidue() error {
	statistics := c.Table.GetStatistics()
	return requireZeroCounts(statistics, statistics.RecordCount, statistics.ChainCount, statistics.TombstoneCount, statistics.WaitingCount, statistics.LocalCount)
}

func (l releaseLink) getSentMessageCount() uint64 { return l.GetStatistics().SentMessageCount }

func (p releasePublisher) Publish(name []byte) error { return p.Publisher.Publish(name, 0) }

func (p releasePublisher) handlePingAnswer(sentAt, arrivedAt time.Duration) {
	p.HandleInput(arrivedAt)
	p.HandleHeard(sentAt)
}

// releaseTransport converts a release's errors to those that connection.Close expects.
type releaseTransport struct {
	*connection
	errTimedOut, errStalled error
}

func (t releaseTransport) Close(cause error) {
	switch {
	case errors.Is(cause, t.errTimedOut):
		cause = currentlink.ErrTimedOut
	case errors.Is(cause, t.errStalled):
		cause = currentlink.ErrStalled
	}
	t.connection.Close(cause)
}
