package relay

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/core/announce"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/events"
)

// maxListedStays bounds each of the two histories in the description of one name.
const maxListedStays = 100

// histories leaves the departures of a broadcast to its origin, so that no other relay pays for them.
// Every relay keeps the other ends and the moves, which the origin may not have seen or survived. Relay.mutex guards it.
type histories struct {
	local, remote activity.History
}

func (h *histories) recordStay(p *claims.Publication, change announce.Change, now time.Duration) {
	stay := activity.Stay{ID: p.ID, OriginID: p.GetOriginID(), EndedAt: now, Change: change}
	if p.IsLocal() {
		stay.Publisher = describePublisherLocked(p)
		h.local.AddStay(p.GetName(), stay)
	} else if change != announce.EndDeparture {
		h.remote.AddStay(p.GetName(), stay)
	}
}

func (h *histories) dropOldStays(now time.Duration) {
	h.local.DropOldStays(now)
	h.remote.DropOldStays(now)
}

// describePublisherLocked returns nil unless p is local.
func describePublisherLocked(p *claims.Publication) *activity.Publisher {
	if owner, hasOwner := p.GetPublisherOwner().(*endpoint); hasOwner && owner.owningClient != nil {
		return owner.owningClient.describePublisherLocked()
	}
	return nil
}

// listStaysLocked returns the history of name, and then its publications that are announced or stand by here.
func (r *Relay) listStaysLocked(name string, now time.Duration) (stays []admin.Stay) {
	wallTime := time.Now()
	for _, ended := range slices.Concat(r.changes.local.ListStays(name, now, maxListedStays), r.changes.remote.ListStays(name, now, maxListedStays)) {
		_, cause := events.DescribeChange(ended.Change)
		stays = append(stays, admin.Stay{
			PublicationID: ended.ID, OriginID: ended.OriginID, Publisher: ended.Publisher, StartTime: publisher.DecodeIDTime(ended.ID, wallTime),
			EndTime: wallTime.Add(ended.EndedAt - now).Truncate(time.Millisecond).UTC(), Outcome: cause,
		})
	}
	for p := range r.node.Table.FindName([]byte(name)).IterateSiblings() {
		stay := admin.Stay{
			PublicationID: p.ID, OriginID: p.GetOriginID(), Publisher: describePublisherLocked(p), StartTime: publisher.DecodeIDTime(p.ID, wallTime),
			Outcome: admin.OutcomeLive,
		}
		if !p.IsAnnounced() {
			stay.Outcome = admin.OutcomeWaiting
		}
		if p.IsAnnounced() || p.IsLocal() && !p.IsEnded() {
			stays = append(stays, stay)
		}
	}
	return stays
}
