package announce

import (
	"iter"

	"github.com/relaymesh/relaymesh/internal/core/routing"
)

// Route says where the frames of a name come from. The zero value means that there are none.
type Route struct {
	PublicationID uint64
	// Owner is that of the next hop or of the local publisher. It is nil while an announced publication has no route.
	Owner any
}

// Resolve returns the route of the publication that is announced for name.
func (a *Announcer) Resolve(name []byte) Route {
	p := a.FindAnnounced(name)
	if p == nil {
		return Route{}
	}
	for twin := range p.IterateTwins() {
		if !p.IsRouted() && twin.IsRouted() {
			return Route{p.ID, twin.GetOwner()}
		}
	}
	return Route{p.ID, p.GetOwner()}
}

// ResolvePublication returns the route of a publication that has one and is within its lease.
// Peers may announce such a publication even if this relay does not.
func (a *Announcer) ResolvePublication(name []byte, id uint64) Route {
	for p := range a.table.FindName(name).IterateSiblings() {
		if p.ID == id && p.IsRouted() && a.isLeased(p.GetHeardAt()) {
			return Route{p.ID, p.GetOwner()}
		}
	}
	return Route{}
}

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

// HandleRouteChange implements routing.Listener.
func (a *Announcer) HandleRouteChange(p *routing.Publication) {
	if p.IsSubscribed() || a.reportsAllRoutes {
		a.onRouteChange(p.Name)
	}
}

// IsSubscribed returns the value of the last SetSubscribed.
func (a *Announcer) IsSubscribed(name string) bool {
	_, isSubscribed := a.subscribedNames[name]
	return isSubscribed
}

// RecentPublication is a publication that is live, or has ended within timing.Retention. The zero value means an unknown one.
type RecentPublication struct {
	ID, OriginID uint64
	// Owner is that of the next hop or of the local publisher. It is nil without a route.
	Owner                any
	IsAnnounced, IsEnded bool
}

// FindPublication describes a publication. Of several with one ID it prefers one with a route.
func (a *Announcer) FindPublication(name []byte, id uint64) (found RecentPublication) {
	for p := range a.table.FindName(name).IterateSiblings() {
		if p.ID != id {
			continue
		}
		isAnnounced := found.IsAnnounced || p.IsAnnounced()
		if p.IsRouted() && (p.IsAnnounced() || found.Owner == nil && a.isLeased(p.GetHeardAt())) {
			found = RecentPublication{ID: id, OriginID: p.GetOriginID(), Owner: p.GetOwner()}
		} else if found.Owner == nil && !found.IsAnnounced && (p.IsAnnounced() || !found.IsEnded) {
			found = RecentPublication{ID: id, OriginID: p.GetOriginID(), IsEnded: p.IsEnded()}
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
