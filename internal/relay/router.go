package relay

import (
	"github.com/relaymesh/relaymesh/internal/forward"
	"github.com/relaymesh/relaymesh/internal/routing"
)

// router gives the forwarder the table's routes. It implements forward.Router.
type router struct{ *Relay }

func (r router) WatchRoute(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.watchedNames[name] = name
	if r.bulkDetector.tickBytes >= busyTickBytes { // Subscriptions follow a table at once, before the next tick.
		r.admission.reduceRate()
	}
}

func (r router) UnwatchRoute(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.watchedNames, name)
}

func (r router) ResolveRoute(name string) forward.Route {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	return convertRoute(r.node.GetTable().Resolve([]byte(name)))
}

func (r router) ResolveHiddenRoute(name string, publicationID uint64) forward.Route {
	r.lockAndAdvance()
	defer r.mutex.Unlock()
	return convertRoute(r.node.GetTable().ResolvePublication([]byte(name), publicationID))
}

func convertRoute(route routing.Route) forward.Route {
	switch route.State {
	case routing.RouteLive:
		return forward.Route{State: forward.RouteActive, PublicationID: route.Publication, Upstream: route.Owner.(*endpoint).media}
	case routing.RouteGrace:
		return forward.Route{State: forward.RouteGrace, PublicationID: route.Publication}
	default:
		return forward.Route{}
	}
}

// handleRouteChangeLocked is called for every name, so it allocates only for external links.
func (r *Relay) handleRouteChangeLocked(name []byte) {
	for _, p := range r.externalPeers {
		p.link.Load().HandleRouteChangeLocked(name)
	}
	if watchedName, isWatched := r.watchedNames[string(name)]; isWatched {
		r.forwarder.HandleRouteChange(watchedName)
	}
}
