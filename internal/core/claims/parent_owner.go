package claims

// FindParentOwner returns the owner of the next hop towards an origin, which need not have
// a publication. It returns nil if the origin is this relay, unknown or unreachable.
func (t *Table) FindParentOwner(originID uint64) any {
	if o := t.origins[originID]; o != nil && o.parent != nil {
		return o.parent.config.Owner
	}
	return nil
}
