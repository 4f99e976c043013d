package media

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// offer is an origin's state for an ended log that its publisher hands over.
type offer struct {
	session        *Session
	ranges         RangeSet
	lacked         RangeSet // The part of ranges that has never arrived.
	time           timing.Time
	isAcknowledged bool
}

func (s *Session) handleOffer(message Offer) {
	if !slices.ContainsFunc(message.Log.Publications, s.node.isOriginOf) {
		return
	}
	r := s.node.openTrack(message.Track).openReplica(message.Log.ID)
	if r.writer != nil {
		return
	}
	r.mergeInfo(message.Log)
	if isRepeated := r.offer != nil && r.offer.session == s; message.Log.HasEnded && !isRepeated {
		lacked := r.subtractKnown(message.Ranges).Subtract(r.evicted)
		r.offer = &offer{session: s, ranges: message.Ranges, lacked: lacked, time: s.node.now}
	}
}

func (n *Node) isOriginOf(publication Publication) bool {
	return n.isRelay() && publication.Origin == n.config.RelayID
}

func (r *replica) handleOfferedRecord(record Record) {
	if r.offer.lacked.Remove(record.Range); len(r.offer.lacked) == 0 && !r.offer.isAcknowledged {
		r.track.requestReview()
	}
}

// reviewOffer acknowledges the log once all of it has arrived, and no reader depends on the publisher, which may then exit.
func (r *replica) reviewOffer() {
	o := r.offer
	if o.isAcknowledged {
		return
	}
	if o.session.isClosed {
		r.offer = nil
		return
	}
	r.useTime = r.node.now
	if o.lacked.Remove(r.end.Range); len(o.lacked) > 0 || r.awaitsUnofferedRecords() || r.needsPublisher() {
		return
	}
	if o.isAcknowledged = true; !r.isTrimmed() {
		r.pinIfPossible()
	}
	o.session.sendMessage(Acknowledgement{Track: r.track.key, Log: r.header.ID})
}

// awaitsUnofferedRecords reports whether a reader needs records that the publisher has evicted since it sent them. They arrive, or are reported as unavailable.
func (r *replica) awaitsUnofferedRecords() bool {
	u := r.upstream
	return u != nil && u.session == r.offer.session && len(r.listNeededRanges().Intersect(u.requested).Subtract(r.offer.ranges)) > 0
}

// needsPublisher reports whether a reader may yet request an offered record that the origin cannot guarantee.
// A neighbor fetches again what it has evicted, so only the end of its subscription shows that it needs no more.
func (r *replica) needsPublisher() bool {
	o, isLocation := r.offer, r.node.isOriginOf(r.getLocation())
	isLeaving := isLocation && r.node.isDraining
	mayResume := isLocation && r.node.now < r.departure.lingerEnd && (r.departure.isInterrupted || isLeaving)
	evicted := r.subtractKnown(o.ranges)
	hasExpiredStart := !o.ranges.Contains(Position{Group: r.header.FirstGroup})
	needsEvicted := func(d *reader) bool {
		return len(d.pending.Intersect(evicted)) > 0 || hasExpiredStart && d.isFarBehind()
	}
	switch {
	case len(r.readers) == 0 && !mayResume && !r.expectsRequest():
		return false
	case !isLeaving && !r.isTrimmed() && r.canPin() && !slices.ContainsFunc(r.readers, needsEvicted):
		return false
	case slices.ContainsFunc(r.readers, (*reader).needsAllRecords), r.awaitsResumption():
		return true // If they make no progress, the publisher gives up after SettleTimeout.
	}
	return !r.track.isDue(max(o.time, r.arrivalTime) + maxAcknowledgementDelay) // The others have exceeded their maximum latency by then.
}

// expectsRequest reports whether the first request of a viewer of an offered ordered log may still be in flight. It then schedules a review.
func (r *replica) expectsRequest() bool {
	return r.offer != nil && r.header.Properties.IsOrdered && !r.node.isDraining && !r.track.isDue(max(r.offer.time+RetryInterval, r.requestDeadline))
}

// awaitsResumption reports whether an origin keeps the publisher of a trimmed ordered log for a subscriber that was interrupted.
// It reports progress meanwhile, because that subscriber may have finished on another route.
func (r *replica) awaitsResumption() bool {
	mayResume := r.departure.isInterrupted && r.node.now < r.departure.lingerEnd
	return mayResume && r.offer != nil && !r.offer.isAcknowledged && r.header.Properties.IsOrdered && r.node.isOriginOf(r.getLocation()) && r.isTrimmed()
}

// isTrimmed reports whether a limit has evicted any offered record, or recently one of an ordered log that its publisher has evicted too.
func (r *replica) isTrimmed() bool {
	due := r.offer.ranges
	if r.header.Properties.IsOrdered && r.trimTime > r.endTime-Retention {
		due = RangeSet{{Position{Group: r.header.FirstGroup}, Infinity}}
	}
	return r.subtractKnown(due).Overlaps(Range{End: r.trimmedEnd})
}

// needsAllRecords reports whether d skips nothing of an ended log, and lacks records or has readers that do.
// Version 0.4 reports none, and keeps its subscription for a slow consumer although it has every record.
func (d *reader) needsAllRecords() bool {
	return d.preferences.MaxLatency == 0 && (len(d.pending) > 0 || d.hasReported || d.preferences.IsFarBehind)
}

// isFarBehind reports whether d or its neighbor needs a group of an ordered log that may have expired at the writer.
// No node guarantees such a group, so only the publisher's presence lets it learn of a loss.
func (d *reader) isFarBehind() bool {
	r := d.replica
	if !r.header.Properties.IsOrdered || d.preferences.MaxLatency > 0 || len(d.pending) == 0 && !d.preferences.IsFarBehind {
		return false
	}
	if d.preferences.IsFarBehind || len(r.subtractKnown(d.pending.Intersect(r.evicted))) > 0 {
		return true
	}
	next := r.findNextGroup(d.pending[0].Start.Group)
	return next != nil && min(r.node.now, r.endTime)-next.firstTime >= farBehindAge
}

// isReadingEndedLog reports whether d needs all records of an ended log, and has made progress after since. It is false
// for a peer that disagrees on the location, because the relays of a cycle would otherwise report progress to each other.
func (d *reader) isReadingEndedLog(since timing.Time) bool {
	r := d.replica
	return r.hasEnded() && d.needsAllRecords() && d.progressTime > since && (!d.isPeer() || d.publication.ID == r.getLocation().ID)
}

// reviewEndedUpstream tells the origin of an ended log, hop by hop, whether viewers still depend on it.
func (r *replica) reviewEndedUpstream() {
	reportTime := max(r.reportTime, r.endTime)
	hasProgress := func(d *reader) bool { return d.isReadingEndedLog(r.reportTime) }
	switch u := r.upstream; {
	case u == nil:
		r.reportReturn()
	case !r.hasEnded() || u.session.config.IsAdapter:
	case r.hasReceivedOrderedLog():
		u.cancelSubscription(departure{})
	case r.node.now-reportTime >= RetryInterval && (slices.ContainsFunc(r.readers, hasProgress) || len(r.readers) == 0 && r.awaitsResumption()):
		r.reportTime = r.node.now
		u.sendRequest(nil)
	}
}

// hasReceivedOrderedLog reports whether a client has all that its viewers are due, up to the end. Only their consumers may be behind.
func (r *replica) hasReceivedOrderedLog() bool {
	lacksEnd := func(d *reader) bool {
		c, isCursor := d.owner.(*cursor)
		return !isCursor || !c.hasFinalEnd()
	}
	return !r.node.isRelay() && r.header.Properties.IsOrdered && len(r.readers) > 0 && !slices.ContainsFunc(r.readers, lacksEnd) && !r.lacksPendingRecords()
}

func (r *replica) lacksPendingRecords() bool {
	return slices.ContainsFunc(r.readers, func(d *reader) bool { return len(r.subtractKnown(d.pending)) > 0 })
}

func (d *reader) isPeer() bool {
	remote, isRemote := d.owner.(*Subscription)
	return isRemote && remote.session.config.IsSearchable
}

// isFinalCopy reports whether requests for the log end here, because its publisher has handed it over.
func (r *replica) isFinalCopy() bool {
	return r.offer != nil && r.offer.isAcknowledged && r.node.isOriginOf(r.getLocation())
}

// isOnlyCopy is Node.HasOnlyCopy for one log. Nobody needs a log that has ended for lack of demand.
func (r *replica) isOnlyCopy() bool {
	switch {
	case !r.node.isOriginOf(r.getLocation()):
		return false
	case !r.hasEnded(): // The next origin of a plain publisher may start at a later group.
		return r.header.IsUnverified && len(r.readers) > 0
	}
	return len(r.readers) > 0 || r.end.Reason != EndStopped && r.node.now-r.endTime < Retention
}
