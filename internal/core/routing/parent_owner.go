package routing

// FindParentOwner returns the owner of the next hop towards the origin of a publication, which may have
// ended. It returns nil if the publication is unknown or local, or if its origin is unreachable.
func (t *Table) FindParentOwner(name []byte, id uint64) any {
	for p := range t.FindName(name).IterateSiblings() {
		if p.ID == id && p.origin.parent != nil {
			return p.origin.parent.config.Owner
		}
	}
	return nil
}
