package client

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// maxStandbyCount limits the memory of a Subscribe call.
const maxStandbyCount = 4

// standby is where a Subscribe call stopped in a publication that another has taken over. Its Producer runs on until
// the end of the subscription reaches it. If its publisher returns, also in a new publication, those frames are fetched or count as lost.
type standby struct {
	position      forward.Position
	handledFrames handledFrames
	isRestored    bool // A reception has continued it, which outdates position.
}

// switchPublication saves the state of the previous reception, and restores that of publicationID if it is a standby. No handler is running.
func (r *trackReceiver) switchPublication(publicationID uint64) {
	ended := r.continuity.position
	r.standbys = slices.DeleteFunc(r.standbys, func(s standby) bool {
		// An earlier release states no production, so that reception may have continued the standby's.
		isOutdated := ended.GetProductionID() == 0 && (s.isRestored || s.position.GetPublicationID() != publicationID)
		return isOutdated || s.position.HasSamePublisher(ended)
	})
	if ended.GetProductionID() != 0 && ended.GetPublicationID() != publicationID {
		// A restarted relay announces the departure of its former publishers, whose productions may continue.
		ended.HasPublisherLeft = ended.HasPublisherLeft || !r.continuity.isInterrupted
		r.addStandby(standby{position: ended, handledFrames: r.filter.handledFrames})
	}
	index := slices.IndexFunc(r.standbys, func(s standby) bool { return s.position.GetPublicationID() == publicationID })
	if index < 0 {
		return
	}
	if r.continuity.isUnconfirmed {
		r.recordLoss()
	}
	r.continuity = continuity{position: r.standbys[index].position, endTime: r.continuity.endTime}
	r.standbys[index].isRestored = true
}

// addStandby evicts the oldest standby at maxStandbyCount, and prefers one whose publisher has left.
func (r *trackReceiver) addStandby(added standby) {
	if r.standbys = append(r.standbys, added); len(r.standbys) > maxStandbyCount {
		index := max(slices.IndexFunc(r.standbys, func(s standby) bool { return s.position.HasPublisherLeft }), 0)
		r.standbys = slices.Delete(r.standbys, index, index+1)
	}
}

func (r *trackReceiver) listStandbyPositions() (positions []forward.Position) {
	for _, s := range r.standbys {
		positions = append(positions, s.position)
	}
	return positions
}

// restoreHandledFrames precedes the first frame of a reception, which may continue a standby's production.
// After another publisher's frames the handler needs whole groups again, since an idle track may never have a further one.
func (r *trackReceiver) restoreHandledFrames(productionID uint64) {
	for _, s := range r.standbys {
		if s.position.GetProductionID() == productionID && s.handledFrames.productionID == productionID && r.filter.handledFrames.productionID != productionID {
			r.filter.handledFrames = s.handledFrames
			r.filter.handledFrames.restartGroups()
		}
	}
}

// hasStandbyLossBefore reports whether start is in a later production of a standby's publisher, and frames may be missing between the two.
func (r *trackReceiver) hasStandbyLossBefore(start forward.Position) bool {
	return slices.ContainsFunc(r.standbys, func(s standby) bool {
		return start.IsLaterProduction(s.position) && s.position.MayPrecedeMissedFrames(start)
	})
}
