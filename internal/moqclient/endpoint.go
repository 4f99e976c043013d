package moqclient

import (
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/media/lite"
)

// maxCacheBytes limits the frames that a client holds, for its handlers and for its own subscribers together.
const maxCacheBytes = 256 << 20

// endpoint is a client's media state, which outlives its sessions. It belongs to loop, and implements media.Router.
type endpoint struct {
	loop    *driver.Loop
	node    *media.Node
	adapter *lite.Adapter

	latestLink *mediaLink
	routes     map[string]*viewerRoute   // By name.
	writers    map[*TrackWriter]struct{} // Those without a result.
	// failedWriters have an error that the return of their viewers would revoke.
	failedWriters map[*TrackWriter]struct{}
	// nextGroup is above every group number that a Producer has used. Other relays discard a number that recurs.
	nextGroup uint64
}

// viewerRoute is the session that has last announced a name with viewers.
type viewerRoute struct {
	link        *mediaLink
	announced   media.Publication // The zero value after its end.
	viewerCount int
}

func newEndpoint() *endpoint {
	e := &endpoint{loop: driver.NewLoop(), routes: map[string]*viewerRoute{}, writers: map[*TrackWriter]struct{}{}}
	e.failedWriters = map[*TrackWriter]struct{}{}
	e.node = media.NewNode(media.Config{Router: e, MaxBytes: maxCacheBytes, MaxLogBytes: maxCacheBytes, ForwardsMaxLatency: true}, 0)
	e.adapter = lite.NewAdapter(e.node)
	e.loop.SetMachine(e.node)
	return e
}

// findLink returns nil while no session works.
func (e *endpoint) findLink(broadcast string) *mediaLink {
	if route := e.routes[broadcast]; route != nil && route.link.isOpen() {
		return route.link
	}
	if e.latestLink.isOpen() {
		return e.latestLink
	}
	return nil
}

func (e *endpoint) FindNextHop(broadcast string, _ media.Publication) media.Route {
	if link := e.findLink(broadcast); link != nil {
		return media.Route{Session: link.neighbor}
	}
	return media.Route{}
}

func (*endpoint) ListPublications(string) []media.Publication { return nil }
