package border

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A request for fewest hops travels in distances, which no external relay forwards. A border passes it on to each responder
// as a subscription to a name of that origin, which the responder refuses. An earlier version refuses it without effect.

// shortestTrackFormat has the age of the request in milliseconds, the requester's ID and a nonce.
const shortestTrackFormat = v1.ReservedPrefix + "/shortest/%x/%x/%x"

// shortestRequest is the latest request for fewest hops of one origin.
type shortestRequest struct {
	requestedAt  timing.Time
	responderIDs []uint64 // Those to which it has been sent.
}

// applyDistances takes the distances that the table has queued for the external relay.
func (l *Link) applyDistances() {
	now := l.table.GetTime()
	maps.DeleteFunc(l.shortestRequests, func(_ uint64, r *shortestRequest) bool { return now-r.requestedAt >= timing.ShortestDuration })
	var repeatedOriginIDs []uint64
	for _, distance := range l.peer.TakeExternalDistances() {
		if distance.NeedsRepeat {
			repeatedOriginIDs = append(repeatedOriginIDs, distance.OriginID)
		}
		if distance.NeedsShortest {
			l.shortestRequests[distance.OriginID] = &shortestRequest{requestedAt: now - distance.RequestAge}
		}
	}
	l.repeatClaims(repeatedOriginIDs)
}

// forwardShortestRequest follows each report of a chain. The table refuses a chain beyond the hop limit, so the link makes that request.
func (t *TableTrack) forwardShortestRequest(reported *trackChain) {
	l, now, originID := t.link, t.link.table.GetTime(), reported.hops[0]
	r := l.shortestRequests[originID]
	if len(reported.hops) > chain.MaxHops && (r == nil || now-r.requestedAt >= timing.ShortestRequestInterval) {
		l.table.RequestShortest(originID, now)
	}
	if r == nil || slices.Contains(r.responderIDs, t.responder.id) {
		return
	}
	index := slices.IndexFunc(reported.entries.members, func(e *trackEntry) bool { return e.claim != nil && e.claim.responder == t.responder })
	if index < 0 {
		return
	}
	id := l.allocateSubscribeID()
	r.responderIDs = append(r.responderIDs, t.responder.id)
	l.openProbe(&Probe{Request: v1.Subscribe{
		ID: id, Broadcast: reported.entries.members[index].claim.broadcast.name,
		Track: fmt.Sprintf(shortestTrackFormat, (now - r.requestedAt).Milliseconds(), l.table.GetRelayID(), l.config.Seed+id),
	}})
}

// applyShortestTrack ignores a subscription to any other track.
func (l *Link) applyShortestTrack(subscription v1.Subscribe) {
	var ageMilliseconds uint16
	if _, err := fmt.Sscanf(subscription.Track, shortestTrackFormat, &ageMilliseconds, new(uint64), new(uint64)); err != nil {
		return
	}
	if b := l.broadcastsByName[subscription.Broadcast]; b != nil && b.listing.chain != nil {
		l.table.RequestShortest(b.listing.chain.hops[0], l.table.GetTime()-time.Duration(ageMilliseconds)*time.Millisecond)
	}
}
