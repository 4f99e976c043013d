//go:build release

package sim

import (
	"fmt"
	"slices"
	"time"

	currentlink "github.com/relaymesh/relaymesh/internal/core/link"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/link"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/node"
	"github.com/relaymesh/relaymesh/internal/sim/testdata/release/routing"
)

// releaseRedialSilence is the silence after which the release dials beside a suspended link.
const releaseRedialSilence = 2 * time.Second

func init() { coreConstructors[trace.OldBuild] = newReleaseCore }

// releaseCore does for the release's core what that release's relay does. See scripts/extract-release-core.
type releaseCore struct {
	*node.Node
	process        *process
	nextTick       time.Duration
	links          []*releaseLink
	pendingWriters []*releaseLink
	// Scratch buffers.
	control, announce []byte
}

type releaseLink struct {
	*link.Link
	core             *releaseCore
	transport        *connection
	lastControlInput time.Duration
	isWakePending    bool
}

type releasePublisher struct{ *routing.Publisher }

func (p releasePublisher) handlePingAnswer(sentAt, _ time.Duration) { p.HandleHeard(sentAt) }

func newReleaseCore(config coreConfig) core {
	n := node.New(node.Config{RelayID: config.process.id, Seed: config.seed, WallClockAtZero: config.wallClockAtZero, MaxBroadcasts: maxBroadcasts}, 0)
	return &releaseCore{Node: n, process: config.process, nextTick: n.GetNextTick()}
}

func (c *releaseCore) Run() time.Duration {
	if c.nextTick != c.GetNextTick() {
		c.nextTick = c.GetNextTick()
		for _, l := range slices.Clone(c.links) {
			if l.HasTimedOut() {
				l.closeSession(currentlink.ErrTimedOut)
			}
		}
		c.process.requestTick()
	}
	for index := 0; index < len(c.pendingWriters); index++ { //nolint:intrange // Output can wake another link.
		c.pendingWriters[index].writeOutput()
	}
	c.pendingWriters = c.pendingWriters[:0]
	return c.nextTick
}

// RequestRun does nothing, since each link asks for its own output.
func (c *releaseCore) RequestRun() {}

func (c *releaseCore) addLink(transport *connection) coreLink {
	added := &releaseLink{core: c, transport: transport, lastControlInput: c.process.getLocalTime()}
	added.Link = c.AddLink(link.Config{
		PeerID: transport.remote.process.id, IsV1: transport.isV1, Owner: transport, Wake: added.HandleWritable,
		GetLastAcknowledgement: transport.GetLastAcknowledgement, GetMinRoundTrip: transport.GetMinRoundTrip,
	})
	c.links = append(c.links, added)
	return added
}

func (c *releaseCore) removeLink(removed coreLink) {
	c.links = slices.DeleteFunc(c.links, func(l *releaseLink) bool { return l == removed })
	c.RemoveLink(removed.(*releaseLink).Link)
	c.process.requestRun()
}

func (c *releaseCore) openPublisher(owner *publisher) corePublisher {
	return releasePublisher{c.GetTable().OpenPublisher(owner)}
}

func (c *releaseCore) addWatcher(wake func()) coreWatcher {
	return c.AddWatcher(node.WatcherConfig{Wake: wake})
}

func (c *releaseCore) removeWatcher(removed coreWatcher) { c.RemoveWatcher(removed.(*node.Watcher)) }
func (c *releaseCore) startDrain()                       { c.GetTable().Drain() }
func (c *releaseCore) hasWithdrawn() bool                { return c.GetTable().HasWithdrawn() }

func (c *releaseCore) inspectName(name []byte) (states []publicationState) {
	for _, inspected := range c.GetTable().Inspect(name) {
		state := publicationState{
			id: inspected.Publication, isLocal: inspected.IsLocal, isAnnounced: inspected.IsShown, isEnded: inspected.IsEnded, heardAt: inspected.HeardAt,
		}
		for _, claim := range inspected.Claims {
			if claim.Refusal == routing.RefusalNone {
				state.claims = append(state.claims, claimState{claim.PeerID, claim.Hops, claim.IsSelected})
			}
		}
		states = append(states, state)
	}
	return states
}

func (c *releaseCore) findRoutes() error {
	if statistics := c.GetTable().GetStatistics(); statistics.RoutedCount+statistics.ShownCount > 0 {
		return fmt.Errorf("%+v", statistics)
	}
	return nil
}

func (c *releaseCore) findResidue() error {
	statistics := c.GetTable().GetStatistics()
	if statistics.RecordCount|statistics.ChainCount|statistics.TombstoneCount|statistics.WaitingCount|statistics.LocalCount != 0 {
		return fmt.Errorf("%+v", statistics)
	}
	return nil
}

func (l *releaseLink) closeSession(err error) {
	l.core.removeLink(l)
	l.transport.Close(err)
}

func (l *releaseLink) HandleControlReadable() {
	l.lastControlInput = l.core.process.getLocalTime()
	byteCount, err := l.HandleControlBytes(l.transport.PeekControl())
	if l.transport.DiscardControl(byteCount); err != nil {
		l.closeSession(err)
	}
}

func (l *releaseLink) HandleAnnounceReadable() {
	byteCount, err := l.HandleAnnounceBytes(l.transport.PeekAnnounce())
	if l.transport.DiscardAnnounce(byteCount); err != nil {
		l.closeSession(err)
	}
}

func (l *releaseLink) HandleMessage(data []byte) {
	l.closeSession(fmt.Errorf("the message %x was not negotiated", data))
}

func (l *releaseLink) HandleWritable() {
	if !l.isWakePending {
		l.isWakePending = true
		l.core.pendingWriters = append(l.core.pendingWriters, l)
		l.core.process.requestRun()
	}
}

func (l *releaseLink) NeedsRedial() bool {
	return l.IsSuspended() && l.core.process.getLocalTime()-min(l.transport.lastAcknowledgement, l.lastControlInput) >= releaseRedialSilence
}

func (l *releaseLink) WinsSimultaneousDial(isDialer bool) bool {
	c := l.transport
	isNew := c.process.simulation.now-c.attachedAt < currentlink.SimultaneousDialWindow || c.remote.streams[controlStream].consumedOffset == 0
	return isDialer && c.process.id < c.remote.process.id && !l.IsSuspended() && isNew
}

func (l *releaseLink) getSentMessageCount() uint64 { return l.GetStatistics().SentMessageCount }

func (l *releaseLink) writeOutput() {
	l.isWakePending = false
	for c := l.core; l.transport.link != nil && l.transport.isOutputAllowed; {
		limit := l.transport.path.announceLimit
		if l.transport.GetAnnounceCredit() == 0 {
			limit = 0
		}
		if c.control, c.announce = l.AppendOutput(c.control[:0], c.announce[:0], limit); len(c.control)+len(c.announce) == 0 {
			return
		}
		l.transport.SendAnnounce(c.announce)
		l.transport.SendControl(c.control)
	}
}
