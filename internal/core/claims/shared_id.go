package claims

// sharedIDs numbers the publications of an origin that have the same ID, as all names of a foreign publisher do.
type sharedIDs struct {
	pools    map[uint64]*ordinalPool // By ID.
	ordinals map[uint32]uint32       // By Publication.Index.
}

type ordinalPool struct {
	freeOrdinals []uint32
	usedCount    uint32
}

// GetOrdinal returns a small number that no other publication with the same origin and ID has. It never changes.
func (p *Publication) GetOrdinal() uint32 {
	if p.origin.sharedIDs == nil {
		return 0
	}
	return p.origin.sharedIDs.ordinals[p.Index]
}

// assignOrdinal must precede addByID.
func (o *origin) assignOrdinal(p *Publication) {
	first := o.byID[p.ID]
	if o.sharedIDs == nil {
		if first == nil {
			return
		}
		o.sharedIDs = &sharedIDs{pools: map[uint64]*ordinalPool{}, ordinals: map[uint32]uint32{}}
	}
	s := o.sharedIDs
	if s.pools[p.ID] == nil && first != nil {
		s.pools[p.ID], s.ordinals[first.Index] = &ordinalPool{usedCount: 1}, 0
	}
	if pool := s.pools[p.ID]; pool != nil {
		s.ordinals[p.Index] = pool.usedCount
		if last := len(pool.freeOrdinals) - 1; last >= 0 {
			s.ordinals[p.Index], pool.freeOrdinals = pool.freeOrdinals[last], pool.freeOrdinals[:last]
		}
		pool.usedCount++
	}
}

func (o *origin) releaseOrdinal(p *Publication) {
	s := o.sharedIDs
	if s == nil {
		return
	}
	if ordinal, isShared := s.ordinals[p.Index]; isShared {
		pool := s.pools[p.ID]
		delete(s.ordinals, p.Index)
		pool.freeOrdinals = append(pool.freeOrdinals, ordinal)
		if pool.usedCount--; pool.usedCount == 0 {
			delete(s.pools, p.ID)
		}
	}
	if len(s.pools) == 0 {
		o.sharedIDs = nil
	}
}
