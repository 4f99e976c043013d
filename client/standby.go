package client

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/forward"
)

// maxStandbyCount limits the memory of a Subscribe call.
const maxStandbyCount = 4

// standby is where a Subscribe call stopped in a publication that another has taken over. Its Producer runs on until
// the end of the subscription reaches it. If the publication returns, those frames are fetched or count as lost, as after an outage.
type standby struct {
	position forward.Position
	filter   repeatFilter
}

// switchPublication saves the state of the previous reception, and restores that of publicationID if it is a standby. No handler is running.
func (r *trackReceiver) switchPublication(publicationID uint64) {
	ended := r.continuity.position
	r.standbys = slices.DeleteFunc(r.standbys, func(s standby) bool { return s.position.HasSamePublisher(ended) })
	if ended.IsInKnownProduction() && r.continuity.isInterrupted && ended.GetPublicationID() != publicationID {
		r.standbys = append(r.standbys[max(len(r.standbys)+1-maxStandbyCount, 0):], standby{ended, r.filter})
	}
	index := slices.IndexFunc(r.standbys, func(s standby) bool { return s.position.GetPublicationID() == publicationID })
	if index < 0 {
		return
	}
	if r.continuity.isUnconfirmed {
		r.recordLoss()
	}
	r.continuity, r.filter = continuity{position: r.standbys[index].position, endTime: r.continuity.endTime}, r.standbys[index].filter
	r.standbys = slices.Delete(r.standbys, index, index+1)
}
