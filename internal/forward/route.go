package forward

import "time"

// RouteState says whether a broadcast can be subscribed to.
type RouteState uint8

const (
	// RouteAbsent means that the broadcast is not announced. Its subscriptions end.
	RouteAbsent RouteState = iota
	// RouteGrace means that the broadcast is announced but has no route now. New
	// subscriptions wait, and existing upstream subscriptions keep flowing.
	RouteGrace
	// RouteActive means that Route.Upstream or Route.Producer serves the broadcast.
	RouteActive
)

// Route is the source of a broadcast. The zero value is an absent route.
type Route struct {
	State RouteState
	// PublicationID is the first hop ID of the announcement. It is required in RouteGrace too.
	PublicationID uint64
	// Upstream is the session to the next hop or to the publisher.
	Upstream *Session
	// Producer, if set instead of Upstream, generates the tracks in this process.
	Producer Producer
	// ActiveCount, if not 0, is the number of Active messages that were read from the publisher at Upstream.
	ActiveCount uint64
	// AcceptsPublicationHash is set if the relay at Upstream caps the maximum latency, which can then carry v1.HashPublicationID.
	AcceptsPublicationHash bool
	// HasPublisherLeft is set in an absent hidden route if the publisher ended the publication. Its last frames are then still delivered.
	HasPublisherLeft bool
	// ForeignEndTime, in an absent hidden route, is when an external relay ended the publication of its own publisher, or zero.
	ForeignEndTime time.Time
	// ResumeUpstream, in an absent hidden route, is the relay from which to request the publication's last frames, or nil.
	ResumeUpstream *Session
	// SearchUpstreams, in an absent hidden route, are the peers that may know of an end that preceded this relay's links.
	SearchUpstreams []*Session
}

// hasSameSource ignores Producer, which changes only with PublicationID.
func (r Route) hasSameSource(other Route) bool {
	return r.State == other.State && r.PublicationID == other.PublicationID && r.Upstream == other.Upstream
}

// passesThrough reports whether serving session would return its own frames to a relay.
func (r Route) passesThrough(session *Session) bool {
	return r.State == RouteActive && r.Upstream == session && session.config.IsRelay
}

// Router supplies routes. Its methods are called concurrently, but never for
// one name, and never under a lock that HandleRouteChange takes.
type Router interface {
	// WatchRoute asks for a Forwarder.HandleRouteChange call after each later change
	// of any route of name. It alternates with UnwatchRoute.
	WatchRoute(name string)
	UnwatchRoute(name string)
	// ResolveRoute returns the route of the publication that is shown for a watched name.
	ResolveRoute(name string) Route
	// ResolveHiddenRoute returns the route of another publication of the name, which a peer may show.
	ResolveHiddenRoute(name string, publicationID uint64) Route
}

// DepartureRouter is a RouterFunc that knows which publications were ended by their publishers.
type DepartureRouter struct {
	RouterFunc
	HasPublisherLeft func(name string, publicationID uint64) bool
	// GetResumeUpstream, if set, returns Route.ResumeUpstream.
	GetResumeUpstream func() *Session
}

// ResolveHiddenRoute returns an absent route.
func (r DepartureRouter) ResolveHiddenRoute(name string, publicationID uint64) Route {
	route := Route{HasPublisherLeft: r.HasPublisherLeft(name, publicationID)}
	if r.GetResumeUpstream != nil {
		route.ResumeUpstream = r.GetResumeUpstream()
	}
	return route
}

// RouterFunc is a Router that calls HandleRouteChange for every name, watched or not.
type RouterFunc func(name string) Route

// WatchRoute does nothing.
func (RouterFunc) WatchRoute(string) {}

// UnwatchRoute does nothing.
func (RouterFunc) UnwatchRoute(string) {}

// ResolveHiddenRoute returns an absent route.
func (RouterFunc) ResolveHiddenRoute(string, uint64) Route { return Route{} }

// ResolveRoute calls the function.
func (resolve RouterFunc) ResolveRoute(name string) Route { return resolve(name) }
