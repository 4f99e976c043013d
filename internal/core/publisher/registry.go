// Package publisher is a relay as an origin: its clients' sessions, the IDs of their publications, and the evidence
// that stamps give for them. It has no I/O and no goroutines. docs/publications.md explains the rules.
package publisher

import (
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Registry holds the publisher sessions of one relay. The caller serializes all calls.
//
// Its methods whose names begin with Handle do not call the Table, so the table may call them during any change.
type Registry struct {
	table Table
	clock *timing.Clock
	ids   idSequence

	sessions        []*Session // Those that have had a publication since the last tick.
	dueSessions     []*Session // Those for which Review has work.
	publications    map[uint64]*Publication
	peakCount       int            // Of publications, since the map was allocated.
	formerOwners    map[uint64]any // Of the publications that have ended and are still in the table.
	outrankings     []outranking
	rankCorrections []rankCorrection
	oldGates        gateArchive
	deferredEnds
	recentMoves
	movedEnds

	stampedAt    timing.Time // The heardAt of the last stamp.
	isStampDue   bool
	pingDelay    time.Duration
	isOverloaded bool
	records      []Record // Scratch space, like name.
	name         []byte
}

// NewRegistry returns a registry without sessions. wallClockAtZero is the wall clock at Time 0.
func NewRegistry(table Table, clock *timing.Clock, wallClockAtZero time.Time, random *rand.Rand) *Registry {
	return &Registry{
		table: table, clock: clock, ids: newIDSequence(table, clock, wallClockAtZero, random),
		publications: map[uint64]*Publication{}, formerOwners: map[uint64]any{},
		oldGates: gateArchive{seed: maphash.MakeSeed()}, stampedAt: timing.Never,
		recentMoves:  recentMoves{markCounts: map[MoveMark]int{}},
		deferredEnds: deferredEnds{deferredIDs: map[uint64]struct{}{}},
	}
}

// FindPublication returns the publication with an ID, or nil if it has ended.
func (r *Registry) FindPublication(id uint64) *Publication { return r.publications[id] }

// FindOwner returns the SessionConfig.Owner of a publication, also after its end, or nil.
func (r *Registry) FindOwner(id uint64) any {
	if p := r.publications[id]; p != nil {
		return p.session.config.Owner
	}
	return r.formerOwners[id]
}

// HandleFreedID records that the table has freed a publication that had ended.
func (r *Registry) HandleFreedID(id uint64) {
	if delete(r.formerOwners, id); len(r.formerOwners) == 0 {
		r.formerOwners = map[uint64]any{}
	}
}

// CountPublications returns the number of publications of all sessions.
func (r *Registry) CountPublications() int { return len(r.publications) }

// SetPingDelay says by how much the period of pings exceeds a tick. That time is not held against the publishers.
func (r *Registry) SetPingDelay(delay time.Duration) { r.pingDelay = delay }

// CloseSessions ends all publications.
func (r *Registry) CloseSessions() {
	for _, s := range r.sessions {
		s.Close()
	}
}

// NeedsReview reports whether Review has work.
func (r *Registry) NeedsReview() bool {
	return len(r.dueSessions)+len(r.removedMarks)+len(r.outrankings)+len(r.rankCorrections) > 0 || r.isStampDue
}

// Review applies the changes of state to the table, and sends the requests and the stamp that are due. It must precede any output to a peer.
func (r *Registry) Review() {
	r.restoreRanks()
	r.applyMovedEnds()
	for len(r.dueSessions) > 0 { // A change of the table can make another session due.
		due := r.dueSessions
		r.dueSessions = nil
		for _, s := range due {
			s.reviewChanges()
		}
	}
	if r.isStampDue {
		r.sendStamp()
	}
}

// Tick must be called every timing.Tick.
func (r *Registry) Tick(isOverloaded bool) {
	r.isOverloaded, r.isStampDue = isOverloaded, true
	r.sessions = slices.DeleteFunc(r.sessions, func(s *Session) bool {
		s.isListed = len(s.publications) > 0
		return !s.isListed
	})
	r.applyTimeouts()
	r.expireMoveMarks()
	r.applyDeferredEnds()
	r.Review()
	r.oldGates.expireGates(r.clock.Now)
	if len(r.publications) < r.peakCount/4 { // A map never shrinks.
		r.publications, r.peakCount = maps.Collect(maps.All(r.publications)), len(r.publications)
	}
}

// listRecords returns a slice that is valid until the next call.
func (r *Registry) listRecords(name []byte) []Record {
	r.records = r.table.AppendRecords(r.records[:0], name)
	return r.records
}

// listSiblings is listRecords for the name of a publication.
func (r *Registry) listSiblings(id uint64) []Record {
	r.name = append(r.name[:0], r.table.GetName(id)...)
	return r.listRecords(r.name)
}
