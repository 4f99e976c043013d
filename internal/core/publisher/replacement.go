package publisher

// ReplaceID gives a publication a new ID, because another origin has minted the same one for its name. In a full table it ends.
func (r *Registry) ReplaceID(id uint64) { r.replaceID(id, id, runRestarted) }

// outranking says that a standby has moved, and got a higher ID than a local publication for lack of its earlier one.
type outranking struct{ id, standbyID uint64 }

// HandleOutranked records an outranking. The table may lack the standby.
func (r *Registry) HandleOutranked(id, standbyID uint64) {
	if r.publications[id] != nil && id < standbyID && standbyID < maxSiblingID {
		r.outrankings = append(r.outrankings, outranking{id, standbyID})
	}
}

// restoreRanks continues each outranked publication under the highest ID of its name.
func (r *Registry) restoreRanks() {
	for ; len(r.outrankings) > 0; r.outrankings = r.outrankings[1:] {
		if p := r.publications[r.outrankings[0].id]; p != nil && p.run != 0 && p.applied.state.IsStamped() {
			p.startedAt = r.clock.Now // This defers the end of the previous ID.
			r.replaceID(p.id, 0, runContinued, Record{ID: r.outrankings[0].standbyID})
		}
	}
}

// replaceID gives the publication with id a new one, which has the rank of rankID among its siblings and extraSiblings.
func (r *Registry) replaceID(id, rankID uint64, kind Run, extraSiblings ...Record) {
	p := r.publications[id]
	name := []byte(r.table.GetName(id))
	siblings, isBulk := append(r.listRecords(name), extraSiblings...), p.session.countStart(name)
	var newID uint64
	if replaced := findRank(rankID, p.run, siblings); rankID != 0 && replaced.isStandby() {
		newID = r.ids.mintStandbyID(replaced, siblings, isBulk)
	}
	if newID == 0 {
		newID = r.ids.mintID(siblings, isBulk)
	}
	if p.run = p.run.replaceKind(kind); r.table.StartPublication(name, newID, p.run) != nil {
		if kind == runRestarted {
			p.session.endPublication(p)
		}
		return
	}
	applied := p.applied
	p.id, p.applied, r.publications[newID] = newID, tableState{}, p
	p.applyState()
	p.session.endID(id, applied)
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
