// Package border links the routing table to a moq-lite-04 relay of another implementation, which forwards no live sets or
// ends, and whose hop lists can be stale. Its announcements are only hints: a claim enters the table, and a proxy set leases
// it, while evidence arrives through that relay. The package has no I/O and no goroutines, and the caller serializes all
// calls. docs/borders.md explains the rules.
package border

import (
	"iter"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// PollInterval is the greatest time between two calls of Link.Run, and so the delay with which new evidence crosses a border.
	PollInterval = 50 * time.Millisecond
	// sweepInterval is the period at which all names are refreshed. The table does not report a changed cost.
	sweepInterval = time.Second
	// firstSubscribeID is above the IDs of media subscriptions, and fits a JavaScript number.
	firstSubscribeID = 1 << 48
)

// Transport opens streams to the external relay. No method blocks or calls the link. Each result resets its stream.
type Transport interface {
	OpenQuery(query *Query) (cancel func())
	OpenTableTrack(track *TableTrack) (cancel func())
	OpenProbe(probe *Probe) (cancel func())
	// WakeExports asks for a call of Link.AppendExports.
	WakeExports()
	// GetLastAcknowledgement returns when the external relay last acknowledged a packet.
	GetLastAcknowledgement() timing.Time
}

// Config configures a Link.
type Config struct {
	// Peer has the external relay's own ID in hop lists, the link's policy and its owner.
	Peer      claims.PeerConfig
	Table     *claims.Table
	Announcer *announce.Announcer
	Transport Transport
	// Seed makes the names and clocks of the link's tracks differ from those of all other links.
	Seed      uint64
	RoundTrip time.Duration
	// IdleTimeout is that of the session, or 0 for none. The external relay applies it to its publishers too.
	IdleTimeout time.Duration
	// MaxAnnouncements limits the names that the external relay announces at once.
	MaxAnnouncements int
	// OnRestart, if not nil, is called when a foreign publisher has started name again with the same hop ID, pause after its end.
	OnRestart func(name string, pause time.Duration)
}

// Statistics are a link's sizes, and the ANNOUNCE messages that it has sent.
type Statistics struct {
	Claims           claims.ClaimCounts
	SentMessageCount uint64
	SentBytes        uint64
}

// Link is one session with an external relay.
type Link struct {
	config Config
	table  *claims.Table
	peer   *claims.Peer

	broadcastsByName map[string]*broadcast
	broadcasts       orderedSet[*broadcast]
	dueBroadcasts    orderedSet[*broadcast] // For refreshBroadcast.
	hintCount        int
	// announceCount counts the messages of the link's announce stream.
	announceCount  uint64
	requests       []*request
	subscribeCount uint64
	nextTickAt     timing.Time
	nextSweepAt    timing.Time
	statistics     Statistics
	// shortestRequests is keyed by origin ID.
	shortestRequests map[uint64]*shortestRequest

	claimState
	queryState
	probeState
	followerState
	exportState
}

// broadcast is the state of one name on the link.
type broadcast struct {
	name string
	hintState
	// claim is nil unless the table needs the hint.
	claim   *claim
	export  export
	listing listing
}

// request is a stream that the link has opened.
type request struct {
	cancel   func()
	deadline timing.Time
	isClosed bool
}

func (r *request) closeStream() {
	if !r.isClosed {
		r.isClosed = true
		r.cancel()
	}
}

// New adds a link to the table.
func New(config Config) *Link {
	l := &Link{
		config: config, table: config.Table, peer: config.Table.AddExternalPeer(config.Peer), broadcastsByName: map[string]*broadcast{},
		shortestRequests: map[uint64]*shortestRequest{},
		claimState:       newClaimState(), queryState: newQueryState(), probeState: newProbeState(), exportState: newExportState(),
	}
	for index := range l.table.GetIndexLimit() {
		if p := l.table.GetPublication(index); p != nil {
			l.HandleRouteChange(p.GetName())
		}
	}
	return l
}

// Close removes the link's claims from the table. The link must not be used afterwards.
func (l *Link) Close() {
	for _, b := range l.broadcasts.members {
		if b.claim != nil {
			b.claim.member.Remove()
		}
	}
	l.table.Leases.StampProxySets()
	l.peer.RemoveExternal()
}

// HandleRouteChange must be called when announce.Announcer.FindPublication may have a new result for name. Run must follow.
func (l *Link) HandleRouteChange(name string) { l.dueBroadcasts.addMember(l.getBroadcast(name)) }

// HandleDrain must be called after claims.Table.HandOverRoutes. Run must follow.
func (l *Link) HandleDrain() { l.nextSweepAt = timing.Never }

// SetPolicy replaces the cost and the backup flag of Config.Peer.
func (l *Link) SetPolicy(cost time.Duration, isBackup bool) {
	l.peer.SetPolicy(cost, isBackup)
	l.peer.SetRoundTrip(0)
}

// GetLastRefusal returns the last claim of the external relay that the table refused.
func (l *Link) GetLastRefusal() claims.RefusedClaim { return l.peer.GetLastRefusal() }

// GetStatistics visits each origin.
func (l *Link) GetStatistics() Statistics {
	statistics := l.statistics
	statistics.Claims.Selected = l.peer.CountClaims().Selected
	return statistics
}

// Run must follow each batch of input, and be called every PollInterval. claims.Table.Review must follow it.
func (l *Link) Run() {
	now := l.table.GetTime()
	for _, b := range l.dueBroadcasts.takeMembers() {
		l.refreshBroadcast(b)
	}
	if now >= l.nextSweepAt {
		l.nextSweepAt, l.hasLongPath = now+sweepInterval, l.table.HasLongPath()
		for _, b := range slices.Backward(l.broadcasts.members) {
			l.refreshBroadcast(b)
		}
	}
	if now >= l.nextTickAt {
		l.nextTickAt = getNextPoll(now, timing.Tick)
		l.reviewLostRoutes()
		l.expireClaims()
		l.expireRequests()
		l.sendProbes()
		l.elicitAcknowledgement()
		l.applyDistances()
	}
	l.sendQueries()
	l.reviewResponders()
	l.reviewListings()
	l.table.Leases.StampProxySets()
}

// getNextPoll returns the time from which work is due that has a period of interval. It allows a poll to be early.
func getNextPoll(now timing.Time, interval time.Duration) timing.Time {
	return now + interval - PollInterval/2
}

// getMaxHeardAt limits the evidence on table tracks to when both directions of the link last worked. A route over half a link serves no subscription.
func (l *Link) getMaxHeardAt() timing.Time {
	const maxCutAge = 350 * time.Millisecond // A lease and a delayed acknowledgement leave that much of the promised 5 s.
	return l.config.Transport.GetLastAcknowledgement() + min(timing.Tick, maxCutAge-l.config.RoundTrip)
}

// elicitAcknowledgement keeps getMaxHeardAt current on a link that only reads table tracks.
func (l *Link) elicitAcknowledgement() {
	for _, r := range l.responders {
		if r.track != nil && l.table.GetTime()-l.config.Transport.GetLastAcknowledgement() > PollInterval {
			l.sendQuery(r.track.carrier.broadcast.name, r.track.carrier.broadcast)
			return
		}
	}
}

func (l *Link) expireRequests() {
	l.requests = slices.DeleteFunc(l.requests, func(r *request) bool {
		if l.table.GetTime() >= r.deadline {
			r.closeStream()
		}
		return r.isClosed
	})
}

// addRequest closes r with cancel after timeout, unless its deadline is extended.
func (l *Link) addRequest(r *request, cancel func(), timeout time.Duration) {
	r.cancel, r.deadline = cancel, l.table.GetTime()+timeout
	l.requests = append(l.requests, r)
}

func (l *Link) allocateSubscribeID() uint64 {
	l.subscribeCount++
	return firstSubscribeID + l.subscribeCount
}

// HasName reports whether the link has any state for name.
func (l *Link) HasName(name string) bool { return l.broadcastsByName[name] != nil }

func (l *Link) getBroadcast(name string) *broadcast {
	b := l.broadcastsByName[name]
	if b == nil {
		b = &broadcast{name: name}
		l.broadcastsByName[name] = b
		l.broadcasts.addMember(b)
	}
	return b
}

// refreshBroadcast brings everything that concerns one name in line with the table.
func (l *Link) refreshBroadcast(b *broadcast) {
	l.refreshClaim(b)
	offered := l.findOffered(b)
	l.refreshListing(b, offered)
	switch _, isExportDue := l.refreshExport(b, offered); {
	case isExportDue:
		l.dueExports.addMember(b)
		l.config.Transport.WakeExports()
	case offered == nil && b.export.publication == 0 && b.hint.publication == 0 && len(b.listing.tracks) == 0 && !l.hasEndedGeneration(b):
		delete(l.broadcastsByName, b.name)
		l.broadcasts.removeMember(b)
		l.dueBroadcasts.removeMember(b)
		l.dueExports.removeMember(b)
	}
}

func (l *Link) iteratePublications(name string) iter.Seq[*claims.Publication] {
	return l.table.FindName([]byte(name)).IterateSiblings()
}

// findRecord prefers the announced record, and then a routed one. A foreign publication can have one for each of several origins.
func (l *Link) findRecord(name string, publication uint64) (found *claims.Publication) {
	for p := range l.iteratePublications(name) {
		if p.ID == publication && (found == nil || p.IsAnnounced() || p.IsRouted() && !found.IsAnnounced()) {
			found = p
		}
	}
	return found
}
