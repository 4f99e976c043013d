package publisher

// ReplaceID gives a publication a new ID, because another origin has minted the same one for its name. In a full table it ends.
func (r *Registry) ReplaceID(id uint64) { r.replaceID(id, id, runRestarted) }

// HandleOutranked records that a standby of a publication has moved, and got a higher ID for lack of its earlier one.
func (r *Registry) HandleOutranked(id uint64) {
	if r.publications[id] != nil {
		r.outrankedIDs = append(r.outrankedIDs, id)
	}
}

// restoreRanks continues each outranked publication under the highest ID of its name.
func (r *Registry) restoreRanks() {
	for ; len(r.outrankedIDs) > 0; r.outrankedIDs = r.outrankedIDs[1:] {
		if p := r.publications[r.outrankedIDs[0]]; p != nil && p.run != 0 && p.applied.state.IsStamped() {
			p.startedAt = r.clock.Now // This defers the end of the previous ID.
			r.replaceID(p.id, 0, runContinued)
		}
	}
}

// replaceID gives the publication with id a new one, which has the rank of rankID.
func (r *Registry) replaceID(id, rankID uint64, kind Run) {
	p := r.publications[id]
	name := []byte(r.table.GetName(id))
	newID := r.ids.mintRankedID(rankID, r.listRecords(name), p.session.countStart(name))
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
