// Package external links the routing table to a moq-lite-04 relay of another
// implementation, which sends no heartbeats, ends or proofs and whose hop lists can
// be stale. Its announcements are only hints: a claim enters the table once it has
// been verified through that relay. docs/external-relays.md states the guarantees.
//
// Methods whose name ends in Locked require Config.Locker. No stream method is
// called while it is held.
package external

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// ReservedPrefix begins the broadcast and track names that only relays may use.
	ReservedPrefix = v1.ReservedPrefix

	// MaxVerifiedBroadcasts limits the broadcasts that a link verifies one by one. Each
	// takes one of the 10,000 streams that moq-relay grants, and media needs the rest.
	MaxVerifiedBroadcasts = 8000

	// proofInterval is the period at which improved proofs are passed on.
	proofInterval = 50 * time.Millisecond
	// sweepInterval is the period at which all names are refreshed. The table does
	// not report a changed chain unless the next hop changes too.
	sweepInterval = time.Second

	maxBatchBytes = 64 << 10
)

// ErrClosed is the result of Link.Run after Link.CloseLocked.
var ErrClosed = errors.New("the link was closed")

// Config configures a Link.
type Config struct {
	Session transport.PeerSession
	// PeerID is the external relay's own ID in hop lists.
	PeerID    uint64
	Table     *routing.Table
	Announcer *announce.Announcer
	// Cost and IsBackup are those of routing.PeerConfig.
	Cost     time.Duration
	IsBackup bool
	// StreamLimit is the number of concurrent bidirectional streams that the external relay grants.
	StreamLimit int
	RoundTrip   time.Duration
	// IdleTimeout is that of the session, or 0 for none. The external relay applies it to its publishers too.
	IdleTimeout time.Duration
	// Locker guards Table and the Link. Its Lock method sets the table's time.
	Locker sync.Locker
	// Owner is returned by announce.Announcer.Resolve for routes through the link.
	Owner any
	// MaxAnnouncements limits the names that the external relay announces at once.
	MaxAnnouncements int
	// StallTimeout is how long the external relay may leave a stream unread.
	StallTimeout time.Duration
	// OnVerificationLimit is called, without the lock, when broadcasts beyond MaxVerifiedBroadcasts begin to stay unverified.
	OnVerificationLimit func()
}

// Link is one session with an external relay.
type Link struct {
	Config
	ctx            context.Context
	cancel         context.CancelCauseFunc
	refreshSignal  chan struct{}
	exportSignal   chan struct{}
	proofReceivers proofReceivers
	mediaStreams   streamBudget
	announceInput  *announceInput // Set before the first hint.
	// These limit the proof subscriptions and the queries that overlap another one of their broadcast.
	resubscriptions, overlappingQueries *rate.Limiter
	versionOffset                       uint64 // See frame.version.

	// The fields below are guarded by Locker.
	peer                *routing.Peer
	broadcasts          map[string]*broadcast
	dirtyNames          map[string]struct{}
	dueExports          map[*broadcast]struct{}
	responders          map[*responder]struct{}
	tableResponderCount int
	// sentProofs has the ProvenAt that the responders last sent, by chain key.
	sentProofs      map[chain.Key]timing.Time
	groups          map[string]*claimGroup // By encoded chain.
	bulk            bulkVerification
	hintCount       int
	verifierCount   int
	followerCount   int // Of the verifiers that follow a proof track.
	hintQueryCount  int // Of the broadcasts with isQueryPending.
	responderClocks map[responderClockKey]*responderClock
	publisherProbes map[string]*publisherProbe // By encoded publisher and chain.
	hasLongPath     bool                       // The result of routing.Table.HasLongPath at the last sweep.
	statistics      Statistics
}

// broadcast is the state of one name on the link.
type broadcast struct {
	// formerRelays is the route of hint before a query found another, at reroutedAt.
	formerRelays []uint64
	reroutedAt   timing.Time

	name []byte
	// hint is the external relay's announcement. Its publication is 0 if there is none.
	hint announcement
	// endedHint is the last hint of foreign origin that has ended, for as long as the table has a generation of its publication.
	endedHint announcement
	// announceCount counts the ANNOUNCE messages for the name. The answer to a query is obsolete if it has changed meanwhile.
	announceCount  uint64
	hintedAt       timing.Time // When hint was last set, queried or ended.
	announcedAt    timing.Time // When announceCount last changed.
	isQueryPending bool
	// generation is done when the publisher of hint has started the name again with the same ID. It is nil without a call of WatchRestart.
	generation    context.Context
	endGeneration context.CancelFunc
	trackCache    trackCache

	verifier   *verifier
	exported   uint64 // The publication that is announced to the external relay, or 0.
	responders map[*responder]struct{}
}

// Statistics are a link's sizes, and its counters of ANNOUNCE messages.
type Statistics struct {
	Claims               routing.ClaimCounts
	SentMessageCount     uint64
	ReceivedMessageCount uint64
	SentBytes            uint64
	ReceivedBytes        uint64
}

// NewLinkLocked adds a link to the table. The caller must call Run and CloseLocked.
func NewLinkLocked(config Config) *Link {
	peerConfig := routing.PeerConfig{
		ID: config.PeerID, IsExternal: true, Owner: config.Owner, Cost: config.Cost, IsBackup: config.IsBackup,
		WakeControl: func() {}, WakeAnnounce: func(routing.Class) {},
	}
	l := &Link{
		Config:             config,
		refreshSignal:      make(chan struct{}, 1),
		resubscriptions:    rate.NewLimiter(maxResubscriptionRate, maxResubscriptionRate),
		overlappingQueries: rate.NewLimiter(maxOverlappingQueryRate, maxOverlappingQueryRate),
		versionOffset:      1<<60 + rand.Uint64N(1<<60),
		exportSignal:       make(chan struct{}, 1),
		peer:               config.Table.AddPeer(peerConfig, config.Table.Leases.AddPeer(func() {}), 0),
		broadcasts:         map[string]*broadcast{},
		dirtyNames:         map[string]struct{}{},
		dueExports:         map[*broadcast]struct{}{},
		responders:         map[*responder]struct{}{},
		groups:             map[string]*claimGroup{},
		publisherProbes:    map[string]*publisherProbe{},
		hasLongPath:        config.Table.HasLongPath(),
		bulk:               bulkVerification{verifiers: map[publicationKey]*verifier{}, responders: map[uint64]bulkResponder{}},
		responderClocks:    map[responderClockKey]*responderClock{},
	}
	l.mediaStreams.setLimit(l.computeMediaLimitLocked())
	l.ctx, l.cancel = context.WithCancelCause(config.Session.Context())
	for index := range config.Table.GetIndexLimit() {
		if p := config.Table.GetPublication(index); p != nil {
			l.dirtyNames[p.Name] = struct{}{}
		}
	}
	sendSignal(l.refreshSignal)
	return l
}

// Run serves the link until it fails or is closed, and returns the cause.
// announceOutput is the stream of the external relay's ANNOUNCE_REQUEST.
func (l *Link) Run(announceOutput transport.SendStream) error {
	go func() { l.cancel(fmt.Errorf("reading announcements: %w", l.readAnnouncements())) }()
	go func() { l.cancel(fmt.Errorf("writing announcements: %w", l.writeExports(announceOutput))) }()
	proofTicks, sweepTicks := time.Tick(proofInterval), time.Tick(sweepInterval)
	for isLimited := false; ; {
		select {
		case <-l.refreshSignal:
			l.runUnderLock(l.refreshDirtyNamesLocked)
		case <-proofTicks:
			l.runUnderLock(func() {
				l.applyProofsLocked()
				l.sendProofsLocked()
				l.reviewBulkVerifiersLocked()
				l.mediaStreams.setLimit(l.computeMediaLimitLocked())
			})
		case <-sweepTicks:
			wasLimited := isLimited
			if l.runUnderLock(func() { isLimited = l.refreshAllLocked() }); isLimited && !wasLimited {
				l.OnVerificationLimit()
			}
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
	}
}

// CloseLocked removes the link's claims from the table. It does not close the session.
func (l *Link) CloseLocked() {
	l.cancel(ErrClosed)
	l.peer.Remove()
}

// HandleRouteChangeLocked must be called when announce.Announcer.Resolve may have a new result for name.
func (l *Link) HandleRouteChangeLocked(name string) {
	l.dirtyNames[name] = struct{}{}
	sendSignal(l.refreshSignal)
}

// HandleDrainLocked must be called after routing.Table.HandOverRoutes.
func (l *Link) HandleDrainLocked() {
	for name := range l.broadcasts {
		l.HandleRouteChangeLocked(name)
	}
}

// SetPolicyLocked replaces Config.Cost and Config.IsBackup.
func (l *Link) SetPolicyLocked(cost time.Duration, isBackup bool) {
	l.peer.SetPolicy(cost, isBackup)
	l.peer.SetRoundTrip(0)
}

// GetLastRefusalLocked returns the last claim of the external relay that the table refused.
func (l *Link) GetLastRefusalLocked() routing.RefusedClaim { return l.peer.GetLastRefusal() }

// GetStatisticsLocked visits each origin.
func (l *Link) GetStatisticsLocked() Statistics {
	statistics, claims := l.statistics, l.peer.CountClaims()
	statistics.Claims.Received, statistics.Claims.Selected = claims.Received, claims.Selected
	return statistics
}

// runUnderLock calls action under the lock, unless the link has ended.
func (l *Link) runUnderLock(action func()) {
	l.Locker.Lock()
	defer l.Locker.Unlock()
	if l.ctx.Err() == nil {
		action()
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (l *Link) getBroadcastLocked(name string) *broadcast {
	b := l.broadcasts[name]
	if b == nil {
		b = &broadcast{name: []byte(name)}
		l.broadcasts[name] = b
	}
	return b
}

// iterateRecordsLocked yields the records with one ID. A foreign publication can have one for each of several origins.
func (l *Link) iterateRecordsLocked(b *broadcast, publication uint64) iter.Seq[*routing.Publication] {
	return func(yield func(*routing.Publication) bool) {
		for p := range l.Table.FindName(b.name).IterateSiblings() {
			if p.ID == publication && !yield(p) {
				return
			}
		}
	}
}

// findRecordLocked prefers the announced record, and then a routed one. It may return nil.
func (l *Link) findRecordLocked(b *broadcast, publication uint64) (found *routing.Publication) {
	for p := range l.iterateRecordsLocked(b, publication) {
		if found == nil || p.IsAnnounced() || p.IsRouted() && !found.IsAnnounced() {
			found = p
		}
	}
	return found
}

func (l *Link) refreshDirtyNamesLocked() {
	names := l.dirtyNames
	l.dirtyNames = map[string]struct{}{}
	for name := range names {
		l.refreshBroadcastLocked(l.getBroadcastLocked(name))
	}
}

// refreshAllLocked reports whether a hint beyond MaxVerifiedBroadcasts stays unverified, as it does if an earlier release is its responder.
func (l *Link) refreshAllLocked() (isLimited bool) {
	l.expireResponderClocksLocked()
	l.hasLongPath = l.Table.HasLongPath()
	for _, b := range l.broadcasts {
		l.refreshBroadcastLocked(b)
		l.queryHintIfDueLocked(b)
		isLimited = isLimited || l.countSingleVerifiersLocked() >= MaxVerifiedBroadcasts && b.verifier != nil && b.verifier.isBulk && l.Table.GetTime()-b.verifier.bulkEvidenceAt > timing.Lease
	}
	return isLimited
}

// refreshBroadcastLocked brings everything that concerns one name in line with the table.
func (l *Link) refreshBroadcastLocked(b *broadcast) {
	l.refreshVerifierLocked(b)
	for r := range b.responders {
		l.finishIfUnroutedLocked(r)
	}
	announced := l.Announcer.FindAnnounced(b.name)
	if l.getExportLocked(b, announced) != b.exported {
		l.dueExports[b] = struct{}{}
		sendSignal(l.exportSignal)
	} else if announced == nil && b.exported == 0 && b.hint.publication == 0 && len(b.responders) == 0 && !l.hasEndedGenerationLocked(b) {
		delete(l.broadcasts, string(b.name))
		delete(l.dueExports, b)
	}
}

// openRequest opens a bidirectional stream, which is reset when ctx is done, and writes request.
func (l *Link) openRequest(ctx context.Context, request []byte) (transport.Stream, error) {
	stream, err := l.Session.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { transport.ResetStream(stream, transport.CodeCancelled) })
	stream.SetPriority(transport.PriorityAnnounce)
	_, err = stream.Write(request)
	return stream, err
}

// writeWithTimeout fails if the external relay does not take data within StallTimeout.
func (l *Link) writeWithTimeout(stream transport.SendStream, data []byte) error {
	_ = stream.SetWriteDeadline(time.Now().Add(l.StallTimeout)) // It fails only on a stream whose writes fail too.
	_, err := stream.Write(data)
	return err
}
