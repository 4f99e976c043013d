package publisher

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// ReplaceID gives a publication a new ID, because another origin has minted the same one for its name. In a full table it ends.
func (r *Registry) ReplaceID(id uint64) {
	p, siblings := r.publications[id], r.listSiblings(id)
	isBulk := p.session.countStart(r.name)
	var newID uint64
	if replaced := findRank(id, p.run.replaceKind(runRestarted), siblings); isStandbyRank(replaced) {
		newID = r.ids.mintStandbyID(replaced, siblings, isBulk)
	}
	if newID == 0 {
		newID = r.ids.mintID(siblings, isBulk)
	}
	if !r.moveToID(p, newID, runRestarted) {
		p.session.endPublication(p)
	}
}

// outranking says that a standby has moved, and got a higher ID than a local publication for lack of its earlier one.
type outranking struct{ id, standbyID uint64 }

// rankCorrection says that a local publication is a standby that has lost its previous rank.
type rankCorrection struct {
	id       uint64
	previous lease.Rank
}

// HandleOutranked records an outranking. The table may lack the standby.
func (r *Registry) HandleOutranked(id, standbyID uint64) {
	if r.publications[id] != nil && id < standbyID && standbyID < maxSiblingID {
		r.outrankings = append(r.outrankings, outranking{id, standbyID})
	}
}

// HandleRank records a rankCorrection. The table may lack all publications of previous.
func (r *Registry) HandleRank(id uint64, previous lease.Rank) {
	isOrdered := previous.OlderID < previous.ID && previous.ID < previous.NewerID && previous.NewerID < maxSiblingID
	if p := r.publications[id]; p != nil && p.run != 0 && p.run.IsUnranked() && isOrdered {
		r.rankCorrections = append(r.rankCorrections, rankCorrection{id, previous})
	}
}

// restoreRanks continues each corrected standby at its previous rank, and each outranked one under the highest ID of its name.
func (r *Registry) restoreRanks() {
	for ; len(r.rankCorrections) > 0; r.rankCorrections = r.rankCorrections[1:] {
		if p := r.publications[r.rankCorrections[0].id]; p != nil {
			siblings := r.listSiblings(p.id)
			if newID := r.ids.mintStandbyID(r.rankCorrections[0].previous, siblings, p.session.countStart(r.name)); newID != 0 {
				r.continueUnderID(p, newID)
			}
		}
	}
	for ; len(r.outrankings) > 0; r.outrankings = r.outrankings[1:] {
		if p := r.publications[r.outrankings[0].id]; p != nil && p.run != 0 && p.applied.state.IsStamped() && !r.isSurpassed(p) {
			siblings := append(r.listSiblings(p.id), Record{ID: r.outrankings[0].standbyID})
			r.continueUnderID(p, r.ids.mintID(siblings, p.session.countStart(r.name)))
		}
	}
}

func (r *Registry) continueUnderID(p *Publication, newID uint64) {
	p.startedAt = r.clock.Now // This defers the end of the previous ID.
	r.moveToID(p, newID, runContinued)
}

// isSurpassed reports whether a higher ID than that of p needs the rank instead: that of its publisher's
// next session, or that of a newer publisher which has been known for too long to be a returning standby.
func (r *Registry) isSurpassed(p *Publication) bool {
	return slices.ContainsFunc(r.listSiblings(p.id), func(sibling Record) bool {
		isEstablished := r.clock.Now-max(sibling.ArrivedAt, r.clock.StartedAt) >= 2*timing.Lease
		return sibling.ID > p.id && sibling.IsLeased && (sibling.Run.Continues(p.run) || isEstablished)
	})
}

// moveToID reports false if the table has no room for newID.
func (r *Registry) moveToID(p *Publication, newID uint64, kind Run) bool {
	id, applied, run := p.id, p.applied, p.run.replaceKind(kind)
	if r.table.StartPublication([]byte(r.table.GetName(id)), newID, run) != nil {
		return false
	}
	p.id, p.run, p.applied, r.publications[newID] = newID, run, tableState{}, p
	p.applyState()
	p.session.endID(id, applied)
	return true
}

// ReplaceEndedID is ReplaceID for a publication that other relays have ended, which is a gate.
func (r *Registry) ReplaceEndedID(id uint64) {
	r.publications[id].applyGate(statusWithheld)
	r.ReplaceID(id)
}

// ReplaceAllIDs calls ReplaceEndedID for each publication.
func (r *Registry) ReplaceAllIDs() {
	var ids []uint64
	for _, s := range r.sessions {
		for _, p := range s.publications {
			ids = append(ids, p.id)
		}
	}
	for _, id := range ids {
		r.ReplaceEndedID(id)
	}
}
