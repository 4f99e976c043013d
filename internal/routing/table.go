// Package routing is the path-vector core of a relay. It has no I/O, goroutines
// or clock: events and the time go in, updates and proofs come out. The caller
// serializes all calls. docs/architecture.md explains the rules.
//
// The unit of routing is a publication, which has one record. Records of one name
// are siblings, and at most one of them is shown to subscribers.
package routing

import (
	"math/rand/v2"
	"time"
)

// Listener is told what subscribers must see. Its methods may only read the table.
type Listener interface {
	HandleStart(index Index)
	// HandleEnd follows each HandleStart once.
	HandleEnd(index Index, hasPublisherLeft bool)
	// HandleReroute reports that a shown publication lost or changed its next hop.
	HandleReroute(index Index)
	// HandleHiddenChange reports the same, or the end, of a publication that is not shown.
	HandleHiddenChange(index Index)
}

// Config configures a Table.
type Config struct {
	RelayID uint64
	// Seed determines the random bits of publication IDs.
	Seed uint64
	// WallClockAtZero is the wall clock at Time 0. It orders concurrent publishers
	// and has no influence on any promise.
	WallClockAtZero time.Time
	// MaxRecords bounds live and recently ended publications together. Zero, or a
	// value above MaxIndex, means MaxIndex.
	MaxRecords int
	Listener   Listener
}

// Table is the routing state of one relay.
type Table struct {
	config Config
	random *rand.Rand

	now        Time
	startedAt  Time
	lastTickAt Time
	// previousTickAt precedes the arrival of all input that is handled now, unless a stall was noticed.
	previousTickAt     Time
	lateTickAt         Time
	previousLateTickAt Time
	areProofsLate      bool
	stalledAt          Time // The last event before this relay's last stall.
	resumedAt          Time // The end of this relay's last stall.

	store
	chainTable
	peers      []*Peer // By column; nil for a free column.
	publishers []*Publisher
	owners     map[Index]ownership

	trees            map[uint64]*tree // By origin.
	backupTrees      []*tree          // Those with needsBackups.
	areTreesOutdated bool

	changeCount    int    // Changes of a record's route since the last tick.
	quietTickCount int    // Ticks since the last storm.
	minNewsID      uint64 // Publications from this ID on may not have started everywhere yet.

	timedRecords []Index // Records whose display is evaluated again at the next tick.
	nextExpiryAt Time    // No lease in use ends more than expiryResolution earlier.
	sweepCursor  Index
	reviewState
	drainState

	statistics Statistics
	events     eventLog
}

// NewTable returns an empty table of a relay that starts at now.
func NewTable(config Config, now Time) *Table {
	if config.MaxRecords <= 0 || config.MaxRecords > MaxIndex {
		config.MaxRecords = MaxIndex
	}
	t := &Table{
		config:             config,
		random:             rand.New(rand.NewPCG(config.Seed, config.RelayID)),
		now:                now,
		startedAt:          now,
		lastTickAt:         now,
		previousTickAt:     now,
		previousLateTickAt: Never,
		lateTickAt:         Never,
		stalledAt:          Never,
		resumedAt:          Never,
		quietTickCount:     claimQuietTicks,
		store:              newStore(),
		chainTable:         newChainTable(),
		owners:             map[Index]ownership{},
		trees:              map[uint64]*tree{config.RelayID: {originID: config.RelayID, depth: 1, shortestRequestedAt: Never, usedAt: Never}},
	}
	t.minNewsID = t.getClockID(now - newsAge)
	t.refreshLocalProof()
	return t
}

// GetRelayID returns the ID of this relay.
func (t *Table) GetRelayID() uint64 { return t.config.RelayID }

// GetTime returns the time of the current event.
func (t *Table) GetTime() Time { return t.now }

// GetResumeTime returns when this relay last found that it had not been running.
// Silence before that time is no evidence against a peer.
func (t *Table) GetResumeTime() Time { return t.resumedAt }

// GetStallTime returns when that stall began.
func (t *Table) GetStallTime() Time { return t.stalledAt }

// SetTime sets the time of the following events. It must not decrease.
func (t *Table) SetTime(now Time) {
	if now-t.lastTickAt > TickInterval+stallThreshold {
		t.stalledAt, t.resumedAt = t.now, now
	}
	t.now = now
}

// Tick applies all timeouts. It must be called every TickInterval, and before
// any other event if it is overdue.
func (t *Table) Tick() {
	t.previousTickAt, t.lastTickAt = t.lastTickAt, t.now
	if t.lastTickAt-t.previousTickAt > TickInterval+lateTickDelay {
		t.previousLateTickAt, t.lateTickAt = t.lateTickAt, t.now
	}
	t.nextExpiryAt = t.now + leaseDuration
	t.expirePublishers()
	t.refreshLocalProof()
	t.minNewsID = t.getClockID(t.now - newsAge)
	if t.areTreesOutdated {
		t.reviewTrees()
	}
	if t.maintainChains(); t.isReviewDue {
		t.reviewRecords()
	}
	t.expireBackupRequests()
	t.reviewProofLateness()
	t.reviewTimedRecords()
	t.sweepRecords()
	t.advanceDrain()
	t.releaseLazyQueues()
}

// sweepRecords visits a sixteenth of the table and frees records that are no longer needed.
func (t *Table) sweepRecords() {
	if t.recordCount == t.statistics.RoutedCount {
		return
	}
	for range t.indexLimit/16 + 16 {
		if t.sweepCursor++; t.sweepCursor >= t.indexLimit {
			t.sweepCursor = 0
			return
		}
		index := t.sweepCursor
		r := t.getRecord(index)
		if r.chain != 0 || r.flags&(flagAllocated|flagLocal|flagShown) != flagAllocated {
			continue
		}
		if t.now-max(r.lostAt, r.mark) > recordRetention && !t.freeIfUnreferenced(index) {
			t.releaseBindings(index)
		}
	}
}

// freeIfUnreferenced frees an unrouted record unless a peer's state refers to it.
func (t *Table) freeIfUnreferenced(index Index) bool {
	for _, c := range t.getRow(index) {
		if c.out != 0 || c.in&^inKnowsEnd != 0 {
			return false
		}
	}
	if t.getRecord(index).flags&flagEnded != 0 {
		t.statistics.TombstoneCount--
	}
	t.freeRecord(index)
	return true
}

// Insert returns the record of a publication, creating it if necessary, or 0 if a
// limit is reached. A record that nothing refers to may be freed by the next Tick.
func (t *Table) Insert(name []byte, publication uint64) Index {
	hash := t.hashName(name)
	first := t.findHashedName(name, hash)
	if index := t.FindSibling(first, publication); index != 0 {
		return index
	}
	if t.recordCount >= t.config.MaxRecords || (first != 0 && !t.reserveSibling(&first)) {
		t.statistics.Refusals[RefusalTableFull]++
		return 0
	}
	index := t.allocateRecord(name, hash, first, publication)
	if first != 0 {
		t.inheritGate(index)
	}
	return index
}

// reserveSibling reports whether a name may have another record. It frees the oldest
// tombstone if there are too many, and leaves *first at a record that remains.
func (t *Table) reserveSibling(first *Index) bool {
	var oldest Index
	siblingCount, endedCount := 0, 0
	for index, r := range t.iterateSiblings(*first) {
		siblingCount++
		if r.flags&flagEnded != 0 {
			endedCount++
			if oldest == 0 || r.publication < t.getRecord(oldest).publication {
				oldest = index
			}
		}
	}
	if endedCount >= maxEndedSiblings {
		*first = t.getRecord(oldest).sibling
		if t.freeIfUnreferenced(oldest) {
			return true
		}
	}
	return siblingCount < maxSiblings
}
