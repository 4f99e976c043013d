package claims

// ReportOutranked asks the origin of p for an ID above standbyID, if that origin is this relay or a peer. p must have a run.
func (p *Publication) ReportOutranked(standbyID uint64) {
	t := p.origin.table
	if p.IsLocal() {
		t.Publishers.HandleOutranked(p.ID, standbyID)
	}
	for _, peer := range t.peers {
		if peer != nil && peer.config.ID == p.origin.id && !peer.config.IsExternal {
			peer.leases.ReportOutranked(p.ID, standbyID)
		}
	}
}

func (t leaseListener) HandleOutranked(id, standbyID uint64) {
	t.Publishers.HandleOutranked(id, standbyID)
}
