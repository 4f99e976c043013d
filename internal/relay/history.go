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

// maxListedEntries bounds each of the two histories in the description of one name.
const maxListedEntries = 100

// histories leaves the departures of a broadcast to its origin, so that no other relay pays for them.
// Every relay keeps the other ends and the moves, which the origin may not have seen or survived. Relay.mutex guards it.
type histories struct {
	local, remote activity.History
}

func (h *histories) recordEnd(p *claims.Publication, change announce.Change, now time.Duration) {
	entry := activity.HistoryEntry{ID: p.ID, OriginID: p.GetOriginID(), EndedAt: now, Change: change}
	if p.IsLocal() {
		entry.Publisher = describePublisherLocked(p)
		h.local.AddEntry(p.GetName(), entry)
	} else if change != announce.EndDeparture {
		h.remote.AddEntry(p.GetName(), entry)
	}
}

func (h *histories) dropOldEntries(now time.Duration) {
	h.local.DropOldEntries(now)
	h.remote.DropOldEntries(now)
}

// describePublisherLocked returns nil unless p is local.
func describePublisherLocked(p *claims.Publication) *activity.Publisher {
	if owner, hasOwner := p.GetPublisherOwner().(*endpoint); hasOwner && owner.owningClient != nil {
		return owner.owningClient.describePublisherLocked()
	}
	return nil
}

// listHistoryLocked returns the history of name, and then its publications that are announced or stand by here.
func (r *Relay) listHistoryLocked(name string, now time.Duration) (entries []admin.HistoryEntry) {
	wallTime := time.Now()
	for _, ended := range slices.Concat(r.changes.local.ListEntries(name, now, maxListedEntries), r.changes.remote.ListEntries(name, now, maxListedEntries)) {
		_, cause := events.DescribeChange(ended.Change)
		entries = append(entries, admin.HistoryEntry{
			PublicationID: ended.ID, OriginID: ended.OriginID, Publisher: ended.Publisher, StartTime: publisher.DecodeIDTime(ended.ID, wallTime),
			EndTime: wallTime.Add(ended.EndedAt - now).Truncate(time.Millisecond).UTC(), Outcome: cause,
		})
	}
	for p := range r.node.Table.FindName([]byte(name)).IterateSiblings() {
		entry := admin.HistoryEntry{
			PublicationID: p.ID, OriginID: p.GetOriginID(), Publisher: describePublisherLocked(p), StartTime: publisher.DecodeIDTime(p.ID, wallTime),
			Outcome: admin.OutcomeLive,
		}
		if !p.IsAnnounced() {
			entry.Outcome = admin.OutcomeWaiting
		}
		if p.IsAnnounced() || p.IsLocal() && !p.IsEnded() {
			entries = append(entries, entry)
		}
	}
	return entries
}
