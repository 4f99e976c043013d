package claims

// ReportOutranked asks the origin of p for a higher ID, if that origin is this relay or a peer. p must have a run.
func (p *Publication) ReportOutranked() {
	t := p.origin.table
	if p.IsLocal() {
		t.Publishers.HandleOutranked(p.ID)
	}
	for _, peer := range t.peers {
		if peer != nil && peer.config.ID == p.origin.id && !peer.config.IsExternal {
			peer.leases.ReportOutranked(p.ID)
		}
	}
}

func (t leaseListener) HandleOutranked(id uint64) { t.Publishers.HandleOutranked(id) }
