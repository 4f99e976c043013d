package media

import "slices"

// getLocation returns the publication towards which requests go. Only a LogInfo can replace one that the writer has stated.
func (r *replica) getLocation() (location Publication) {
	if r.publications != nil {
		return r.publications[len(r.publications)-1]
	}
	for _, d := range r.readers {
		if d.publication.ID >= location.ID {
			location = d.publication
		}
	}
	return location
}

// hasPublication compares IDs only, because a client may not know the origin.
func hasPublication(publications []Publication, publication Publication) bool {
	return slices.ContainsFunc(publications, func(p Publication) bool { return p.ID == publication.ID })
}

// appendPublications returns a new list that ends with added, has no publication twice, and has at most MaxPublications.
func appendPublications(earlier []Publication, added ...Publication) []Publication {
	merged := slices.DeleteFunc(slices.Clone(earlier), func(p Publication) bool { return hasPublication(added, p) })
	merged = append(merged, added...)
	return merged[max(len(merged)-MaxPublications, 0):]
}

// breakCycle ends the requests that a relay holds in vain under an unconfirmed publication. Relays
// that disagree on the location of a log can request it from each other, which would never end.
// It reports whether no reader lacks anything.
func (r *replica) breakCycle() (isIdle bool) {
	if !r.node.isRelay() || r.node.now-r.arrivalTime < SettleTimeout {
		return len(r.readers) == 0
	}
	isIdle = true
	for _, d := range r.readers {
		isUnconfirmed := r.publications != nil && !hasPublication(r.publications, d.publication)
		if isUnconfirmed && len(d.pending) > 0 && r.node.now-d.progressTime >= SettleTimeout {
			d.dropRanges(Unavailable{Ranges: slices.Clone(d.pending)})
		}
		isIdle = isIdle && len(d.pending) == 0
	}
	return isIdle
}

// mergePublications reports whether the location has changed. A writer lists its publications in order. An adapter
// may list only one, whose ID then suggests the order.
func (r *replica) mergePublications(listed []Publication) (hasMoved bool) {
	newest, location := listed[len(listed)-1], r.getLocation()
	isOrdered := r.publications == nil || hasPublication(listed, location)
	switch {
	case isOrdered:
	case hasPublication(r.publications, newest):
		return false
	case newest.ID < location.ID:
		r.publications, r.alternative = appendPublications(listed, r.publications...), newest
		return false
	default:
		r.alternative = location
	}
	hasMoved = r.publications != nil && newest.ID != location.ID
	r.publications = appendPublications(r.publications, listed...)
	return hasMoved
}

// tryAlternative corrects an order that was only suggested, if the log is silent and all readers name the other publication.
func (r *replica) tryAlternative() {
	if r.alternative.ID == 0 || len(r.readers) == 0 || r.node.now-r.arrivalTime < RetryInterval {
		return
	}
	namesOther := func(d *reader) bool { return d.publication.ID != r.alternative.ID }
	if !slices.ContainsFunc(r.readers, namesOther) && r.track.findRoute(r.alternative).Session != nil {
		r.publications, r.alternative = appendPublications(r.publications, r.alternative), r.getLocation()
	}
}
