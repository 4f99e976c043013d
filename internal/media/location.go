package media

import (
	"cmp"
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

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
		if isUnconfirmed && len(d.pending) > 0 && r.node.now-r.recordUnconfirmedWait(d) >= SettleTimeout {
			d.dropRanges(Unavailable{Ranges: slices.Clone(d.pending)})
		}
		// A neighbor may refetch an ended log. Its subscription outlasts the timeout of the publisher, which would otherwise succeed.
		isIdle = isIdle && len(d.pending) == 0 && !d.isReadingEndedLog(r.node.now-2*SettleTimeout)
	}
	return isIdle
}

// unconfirmedWait is the time since which readers have named a publication that the log is not known to have.
type unconfirmedWait struct {
	publicationID       uint64
	startTime, lastTime timing.Time
}

// recordUnconfirmedWait returns since when d has waited in vain. That includes the readers
// that it follows closely, because a request and its cancellation can chase each other around a cycle.
func (r *replica) recordUnconfirmedWait(d *reader) timing.Time {
	w := &r.unconfirmedWait
	if w.publicationID != d.publication.ID || r.node.now-w.lastTime >= routeTimeout || w.startTime < r.arrivalTime {
		*w = unconfirmedWait{publicationID: d.publication.ID, startTime: r.node.now}
	}
	if w.lastTime = r.node.now; d.canTakeRecord() || d.takenEnd != (Position{}) {
		return d.progressTime
	}
	return min(w.startTime, d.progressTime)
}

// mergeLocation reports whether the location has changed. It adopts no order that the sender has only assumed,
// because a node that has adopted a wrong one would not know that it has an alternative.
func (r *replica) mergeLocation(info LogInfo) (hasMoved bool) {
	wasDescribed, location := r.publications != nil, r.getLocation()
	if info.IsOrderAssumed {
		for _, p := range slices.SortedFunc(slices.Values(info.Publications), func(a, b Publication) int { return cmp.Compare(a.ID, b.ID) }) {
			r.mergePublications([]Publication{p})
		}
	} else {
		r.mergePublications(info.Publications)
	}
	if r.getLocation().ID == location.ID {
		return false
	}
	r.moveTime = r.node.now
	return wasDescribed
}

// mergePublications takes a writer's list, which is in order, or a single publication, whose ID then suggests the order.
func (r *replica) mergePublications(listed []Publication) {
	newest, location := listed[len(listed)-1], r.getLocation()
	switch {
	case r.publications == nil || hasPublication(listed, location):
		if hasPublication(listed, r.alternative) && len(listed) > 1 {
			r.alternative = Publication{}
		}
	case hasPublication(r.publications, newest):
		return
	case newest.ID < location.ID:
		r.publications, r.alternative = appendPublications(listed, r.publications...), newest
		return
	default:
		r.alternative = location
	}
	r.publications = appendPublications(r.publications, listed...)
}

// tryAlternative corrects an order that was only suggested, if all readers name the other publication
// and have waited in vain for the present location. A log is also silent while nobody requests it.
func (r *replica) tryAlternative() {
	if r.alternative.ID == 0 || len(r.readers) == 0 || r.node.now-max(r.arrivalTime, r.moveTime) < RetryInterval {
		return
	}
	keepsLocation := func(d *reader) bool {
		return d.publication.ID != r.alternative.ID || r.node.now-d.requestTime < RetryInterval
	}
	if !slices.ContainsFunc(r.readers, keepsLocation) && r.track.findRoute(r.alternative).Session != nil {
		r.publications, r.alternative, r.moveTime = appendPublications(r.publications, r.alternative), r.getLocation(), r.node.now
	}
}
