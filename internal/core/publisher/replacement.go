package publisher

// ReplaceID gives a publication a new ID, because another origin has minted the same one for its name. In a full table it ends.
func (r *Registry) ReplaceID(id uint64) {
	p := r.publications[id]
	name := []byte(r.table.GetName(id))
	newID := r.ids.mintRankedID(id, r.listRecords(name), p.session.countStart(name))
	if p.run = p.run.replaceKind(runRestarted); r.table.StartPublication(name, newID, p.run) != nil {
		p.session.endPublication(p)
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
