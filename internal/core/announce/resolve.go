package announce

import (
	"iter"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/publisher"
)

// SetSubscribed starts or stops the reports of name's route changes.
func (a *Announcer) SetSubscribed(name string, isSubscribed bool) {
	if isSubscribed {
		a.subscribedNames[name] = struct{}{}
	} else {
		delete(a.subscribedNames, name)
	}
	for p := range a.table.FindName([]byte(name)).IterateSiblings() {
		p.SetSubscribed(isSubscribed)
	}
}

// ReportAllRoutes says whether route changes are reported for names without subscribers too.
func (a *Announcer) ReportAllRoutes(isEnabled bool) {
	a.reportsAllRoutes = isEnabled
	a.table.ReportAllRoutes(isEnabled)
}

// HandleRouteChange implements claims.Listener.
func (a *Announcer) HandleRouteChange(p *claims.Publication) {
	if p.IsSubscribed() || a.reportsAllRoutes {
		a.onRouteChange(p.GetName())
	}
}

// IsSubscribed returns the value of the last SetSubscribed.
func (a *Announcer) IsSubscribed(name string) bool {
	_, isSubscribed := a.subscribedNames[name]
	return isSubscribed
}

// FindServed returns the publication of name whose frames subscriptions get, or nil. The gap of a takeover is one of announcements only:
// the replaced publication is served until its successor starts, since subscribers of earlier versions would lose the frames in between.
func (a *Announcer) FindServed(name []byte) (served *claims.Publication) {
	for p := range a.table.FindName(name).IterateSiblings() {
		if p.IsAnnounced() {
			return p
		} else if a.replaced.Contains(p.Index) && !p.IsEnded() && a.isLeased(p.GetHeardAt()) {
			served = p
		}
	}
	return served
}

// RecentPublication is a publication that is live, or has ended within timing.Retention. The zero value means an unknown one.
type RecentPublication struct {
	ID, OriginID uint64
	Run          publisher.Run
	// Owner is that of the next hop or of the local publisher. It is nil without a route.
	Owner any
	// IsAnnounced is also set for the result of FindServed.
	IsAnnounced, IsEnded bool
}

// FindPublication describes a publication. Of several with one ID it prefers one with a route.
func (a *Announcer) FindPublication(name []byte, id uint64) (found RecentPublication) {
	served := a.FindServed(name)
	for p := range a.table.FindName(name).IterateSiblings() {
		if p.ID != id {
			continue
		}
		isAnnounced := found.IsAnnounced || p == served
		if p.IsRouted() && (p == served || found.Owner == nil && a.isLeased(p.GetHeardAt())) {
			found = RecentPublication{ID: id, OriginID: p.GetOriginID(), Run: p.GetRun(), Owner: p.GetOwner()}
		} else if found.Owner == nil && !found.IsAnnounced && (p == served || !found.IsEnded) {
			found = RecentPublication{ID: id, OriginID: p.GetOriginID(), Run: p.GetRun(), IsEnded: p.IsEnded()}
		}
		found.IsAnnounced = isAnnounced
	}
	return found
}

// IteratePublications yields the ID and the origin of each RecentPublication of name.
func (a *Announcer) IteratePublications(name []byte) iter.Seq2[uint64, uint64] {
	return func(yield func(id, originID uint64) bool) {
		for p := range a.table.FindName(name).IterateSiblings() {
			if !yield(p.ID, p.GetOriginID()) {
				return
			}
		}
	}
}
