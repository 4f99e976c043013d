//go:build release

package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/v04/core/announce"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/v04/core/link"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/v04/core/node"
	corepublisher "github.com/relaymesh/relaymesh/internal/sim/testdata/release/v04/core/publisher"
)

// release04Core is the core of version 0.4. See scripts/extract-release-core.
type release04Core struct{ *node.Node }

type release04Link struct{ *link.Link }

func newRelease04Core(config coreConfig) core {
	p := config.process
	return release04Core{node.New(node.Config{
		RelayID: p.id, Seed: config.seed, WallClockAtZero: config.wallClockAtZero, MaxBroadcasts: maxBroadcasts,
		NoTransit: p.noTransit, Wake: p.requestRun, OnTick: p.requestTick, OnRouteChange: p.handleRouteChange,
	}, 0)}
}

func (c release04Core) addLink(transport *connection) coreLink {
	definition := transport.path.peering.definition
	return release04Link{c.AddLink(link.Config{
		PeerID: transport.remote.process.id, IsV1: transport.isV1, Owner: transport,
		Cost: definition.Cost, IsBackup: definition.IsBackup, Transport: releaseTransport{transport, link.ErrTimedOut, link.ErrStalled},
	})}
}

func (c release04Core) addWatcher(wake func()) coreWatcher {
	return c.Announcer.AddWatcher(announce.WatcherConfig{Wake: wake})
}

func (c release04Core) removeWatcher(removed coreWatcher) {
	c.Announcer.RemoveWatcher(removed.(*announce.Watcher))
}

func (c release04Core) removeLink(removed coreLink) { c.RemoveLink(removed.(release04Link).Link) }
func (c release04Core) getDrainer() coreDrainer     { return c.Table }
func (c release04Core) countRecords() int           { return c.Table.GetStatistics().RecordCount }
func (c release04Core) countLocalPublications() int { return c.Table.GetStatistics().LocalCount }
func (c release04Core) findOwner(id uint64) any     { return c.Table.Publishers.FindOwner(id) }

func (c release04Core) hasPublication(id uint64) bool {
	return c.Table.Publishers.FindPublication(id) != nil
}

func (c release04Core) inspectName(name []byte) (states []publicationState) {
	for _, inspected := range c.Table.Inspect(name) {
		var claims []claimState
		for _, claim := range inspected.Claims {
			claims = append(claims, claimState{claim.PeerID, claim.Hops, claim.IsSelected})
		}
		states = append(states, publicationState{
			id: inspected.Publication, isLocal: inspected.IsLocal, isAnnounced: inspected.IsAnnounced, isEnded: inspected.IsEnded, heardAt: inspected.HeardAt, claims: claims,
		})
	}
	return states
}

func (c release04Core) findRoutes() error {
	statistics := c.Table.GetStatistics()
	return requireZeroCounts(statistics, statistics.RoutedCount, statistics.AnnouncedCount)
}

func (c release04Core) findResidue() error {
	statistics := c.Table.GetStatistics()
	return requireZeroCounts(statistics, statistics.RecordCount, statistics.ChainCount, statistics.TombstoneCount, statistics.WaitingCount, statistics.LocalCount)
}

func (l release04Link) getSentMessageCount() uint64 { return l.GetStatistics().SentMessageCount }

// release04Client is sessionClient for version 0.4.
type release04Client struct {
	*publisher
	session *corepublisher.Session
}

func (c release04Core) openPublisher(owner *publisher) corePublisher {
	client := &release04Client{publisher: owner}
	client.session = c.Table.Publishers.OpenSession(corepublisher.SessionConfig{
		Client: client, Owner: owner, HasEcho: owner.uplink.hasEcho, RequestedAt: owner.getRequestTime(),
	})
	return client
}

func (c *release04Client) SendRequest(request *corepublisher.Request) {
	c.scheduleAnswer(c.session.HandleEcho, func() { c.session.HandleListedName(request, []byte(c.name), c.getHopID()) })
}

func (*release04Client) CancelRequest(*corepublisher.Request) {}
func (c *release04Client) CloseSession(cause error)           { c.reportClosure(cause) }
func (c *release04Client) Publish(name []byte) error          { return c.session.Publish(name, c.getHopID()) }
func (c *release04Client) Close()                             { c.session.Close() }

func (c *release04Client) handlePingAnswer(sentAt, _ time.Duration) {
	c.session.HandlePingAnswer(sentAt)
}
