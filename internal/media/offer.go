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

// reviewOffer acknowledges the log once all of it has arrived. The publisher may then exit, so
// that waits for the readers that need evicted records, and during a drain for all readers.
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
	o.lacked.Remove(r.end.Range)
	evicted := r.subtractKnown(o.ranges)
	needsEvicted := func(d *reader) bool { return len(d.pending.Intersect(evicted)) > 0 }
	isBeingRead := len(r.readers) > 0 || r.node.now < r.departure.lingerEnd
	needsPublisher := slices.ContainsFunc(r.readers, needsEvicted) || r.node.isDraining && isBeingRead && r.node.isOriginOf(r.getLocation())
	if len(o.lacked) == 0 && (!needsPublisher || r.track.isDue(max(o.time, r.arrivalTime)+maxAcknowledgementDelay)) {
		o.isAcknowledged = true
		// One slow viewer must not fail the publisher.
		hasEvicted := slices.ContainsFunc(r.readers, func(d *reader) bool { return d.isPeer() && needsEvicted(d) })
		o.session.sendMessage(Acknowledgement{Track: r.track.key, Log: r.header.ID, HasEvicted: hasEvicted})
	}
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
