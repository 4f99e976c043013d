// Package claims is the path-vector core of a relay. It has no I/O and no goroutines: events go
// in, and updates and distances come out. docs/routing.md explains the rules.
//
// The unit of routing is the origin. Its publications are the entries of one log. An entry refers to a route, which
// is a chain, and to a cohort, which is its evidence. Each peer that asks for the origin has a cursor in that log.
// A start only appends an entry. Any other event marks its origin, and Review derives all consequences.
package claims

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/names"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/core/tree"
)

// Listener decides what subscribers see.
type Listener interface {
	// HandleChange is called when a publication ends; when it gains a route, unless it is
	// announced; when its lease expires while it is announced; and after AwaitEvidence.
	// One call can stand for the changes of several publications of a name.
	HandleChange(publication *Publication)
	// HandleNewPublication is called before any other method for a publication.
	HandleNewPublication(publication *Publication)
	// PrefetchEnds may load what HandleChange needs for a batch of publications that are about to end.
	PrefetchEnds(batch []*Publication)
	// HandleRouteChange is called when the next hop of a publication changes or ends, after SetSubscribed or ReportAllRoutes.
	HandleRouteChange(publication *Publication)
}

// Config configures a Table.
type Config struct {
	RelayID uint64
	// Seed determines the incarnation and the random bits of publication IDs.
	Seed uint64
	// WallClockAtZero is the wall clock at Time 0. It orders concurrent publishers and has no influence on any promise.
	WallClockAtZero time.Time
	// MaxBroadcasts limits the live publications, as capacity.go counts them. Zero means MaxPublications.
	MaxBroadcasts int
	// MaxTombstoneBytes limits the memory of the publications that have ended. Zero means no limit.
	MaxTombstoneBytes int
	// NoTransit restricts exports to this relay's own publications.
	NoTransit bool
}

const (
	// MaxPublications bounds Config.MaxBroadcasts.
	MaxPublications = 1 << 22
	maxOrigins      = 1 << 15
	maxRoutes       = 1 << 20
)

// Table is the routing state of one relay. The caller serializes all calls.
type Table struct {
	Leases *lease.Table
	// Blocked has the names that the Listener does not announce.
	Blocked *blocklist.List

	config   Config
	clock    *timing.Clock
	random   *rand.Rand
	listener Listener

	store
	trees       *tree.Forest
	origins     map[uint64]*origin
	routesByKey map[chain.Key]*route
	peers       []*Peer // By column; nil for a free column.

	schedule
	waitSchedule
	heldStarts
	budget
	localState
	drainState
	changeBatch
	tombstoneMemory
	moveMarks       moveMarks
	defaultSupplier defaultSupplier
	vouchedOrigins  []*origin

	siblingVisitCount int // By claims, since the last Review.
	lackedLiveSetsAt  timing.Time
	reportsAllRoutes  bool
	isSynchronizing   bool
	statistics        Statistics
	departures        []*Publication
	// contestedPublications, like departures, wait for the end of ApplyLiveSets.
	contestedPublications []*Publication
	prefetchSum           int // Never read; see prefetch.go.
	batch                 claimBatch
}

// schedule says when each origin is reviewed.
type schedule struct {
	originsByIndex []*origin // Nil for a free index.
	timers         []timers  // By the same index. They are checked at each tick.
	dueOrigins     []*origin
	queuedOrigins  []*origin // Their reviews are bulk work.
	changedOrigins []*origin // Those with logChanges.
	nextTimeout    timing.Time
}

// timers are the times of one origin. A dense array of them spares each tick a cache miss per origin.
type timers struct {
	reviewAt    timing.Time
	claimsDueAt timing.Time // The review for a start whose claim is missing.
	heardAt     timing.Time // No announced publication has older evidence.
}

var noTimers = timers{timing.Infinity, timing.Infinity, timing.Infinity}

// NewTable returns an empty table.
func NewTable(config Config, clock *timing.Clock, listener Listener) *Table {
	if config.MaxBroadcasts <= 0 || config.MaxBroadcasts > MaxPublications {
		config.MaxBroadcasts = MaxPublications
	}
	t := &Table{
		config: config, clock: clock, lackedLiveSetsAt: timing.Never, listener: listener, random: rand.New(rand.NewPCG(config.Seed, config.RelayID)),
		store:   store{index: names.NewIndex(), freedGate: timing.Never},
		origins: map[uint64]*origin{}, routesByKey: map[chain.Key]*route{}, schedule: schedule{nextTimeout: timing.Infinity},
		heldStarts: heldStarts{backlogEnd: timing.Never},
	}
	t.trees = tree.NewForest(clock, config.RelayID, !config.NoTransit)
	t.createLocalRoute()
	t.Leases = lease.NewTable(clock, leaseListener{t}, config.RelayID, t.random.Uint64(), !config.NoTransit)
	t.Tick(false)
	return t
}

// GetRelayID returns the ID of this relay.
func (t *Table) GetRelayID() uint64 { return t.config.RelayID }

// GetTime returns the time of the current event.
func (t *Table) GetTime() timing.Time { return t.clock.Now }

// GetNextTimeout returns when ApplyTimeouts has work between two ticks.
func (t *Table) GetNextTimeout() timing.Time { return t.nextTimeout }

// Tick must be called every timing.Tick, after ApplyLiveSets. While isOverloaded, no optional work begins.
func (t *Table) Tick(isOverloaded bool) {
	t.refillBudget(isOverloaded)
	t.replaceDueIDs()
	t.Publishers.Tick(isOverloaded)
	t.expireDefaultSupplier()
	t.expireVouchedOrigins()
	t.Leases.Tick()
	t.advanceDrain()
	t.limitTombstoneBytes()
	t.reviewHeldStarts()
	t.compactNames(compactedNamesPerTick)
	t.ApplyTimeouts()
}

// ApplyTimeouts reviews the origins whose time has come, if a lease may depend on that. It queues the others.
func (t *Table) ApplyTimeouts() {
	now := t.clock.Now
	t.nextTimeout = timing.Infinity
	for index := range t.timers {
		timers := &t.timers[index]
		if t.mayExpire(timers, now+timing.Tick) {
			o := t.originsByIndex[index]
			if expiresAt := o.findNextExpiry(); expiresAt <= now {
				o.hasNewEvidence = true
				o.requestReview()
				continue
			} else if expiresAt < now+timing.Tick {
				t.setTimeout(expiresAt)
			}
		}
		switch dueAt := min(timers.reviewAt, timers.claimsDueAt); {
		case dueAt <= now:
			o := t.originsByIndex[index]
			o.hasNewEvidence, timers.reviewAt, timers.claimsDueAt = true, timing.Infinity, timing.Infinity
			o.queueReview()
		case dueAt < now+timing.Tick:
			if t.originsByIndex[index].isReviewExact {
				t.setTimeout(timers.reviewAt)
			}
			if !t.isLate {
				t.setTimeout(timers.claimsDueAt)
			}
		}
	}
	t.Review()
}

// HasQueuedReviews reports whether ReleaseReviews has work.
func (t *Table) HasQueuedReviews() bool { return len(t.queuedOrigins) > 0 || t.hasReleasedStarts() }

// ReleaseReviews adds at most limit queued origins to the next Review, and returns their number. They have new distances or
// timeouts. A failure can change every tree many times, and such changes coalesce while they wait. It also reports the starts whose hold has ended.
func (t *Table) ReleaseReviews(limit int) (originCount int) {
	t.reportReleasedStarts()
	originCount = min(limit, len(t.queuedOrigins))
	for _, o := range t.queuedOrigins[:originCount] {
		o.isReviewQueued = false
		o.requestReview()
	}
	t.queuedOrigins = slices.Delete(t.queuedOrigins, 0, originCount)
	return originCount
}

func (t *Table) setTimeout(at timing.Time) {
	t.nextTimeout = min(t.nextTimeout, max(at, t.clock.Now+timing.Resolution).Truncate(time.Millisecond)+time.Millisecond)
}

// NeedsReview reports whether Review has work.
func (t *Table) NeedsReview() bool {
	return t.CountReviewItems()+len(t.changedOrigins)+len(t.changed) > 0 || t.Publishers.NeedsReview()
}

// CountReviewItems estimates the work of the next Review, in changes of live sets and in origins.
func (t *Table) CountReviewItems() int { return t.Leases.CountQueuedChanges() + len(t.dueOrigins) }

// Review derives the consequences of all events so far. It must precede any output to a peer.
func (t *Table) Review() {
	t.siblingVisitCount = 0
	t.replaceEndedIncarnation()
	t.ApplyLiveSets()
	for t.Publishers.Review(); len(t.changed) > 0; t.Publishers.Review() {
		t.reportBatchedChanges()
	}
	t.Leases.FlushUrgentChanges()
	for len(t.dueOrigins)+len(t.changedOrigins) > 0 { // A review or a report can cause further ones.
		t.isBatchingChanges = true
		for index := 0; index < len(t.dueOrigins); index++ { //nolint:intrange // The slice can grow.
			t.dueOrigins[index].reviewState()
		}
		t.dueOrigins = truncateQueue(t.dueOrigins)
		t.reportRouteChanges()
		for _, o := range t.changedOrigins {
			o.queueChanges()
			o.isChanged = false
			o.checkAwaitedClaims()
		}
		t.changedOrigins = truncateQueue(t.changedOrigins)
	}
}

// truncateQueue empties a queue, and keeps its memory unless that is large.
func truncateQueue[Element any](queue []Element) []Element {
	const maxKeptLength = 4096
	if clear(queue); cap(queue) > maxKeptLength {
		return nil
	}
	return queue[:0]
}
