package mediasim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
)

// firstRelayID matches the IDs of nodetest.
const firstRelayID = 1 << 40

// routing is the announcement layer: a model with stale routes, or the real core.
type routing interface {
	advanceRouting()
	handleLinkChange(l *peerLink)
	handleRelayChange(r *relay) // It has started, or begun to drain.
	startPublication(p *publication) (id uint64)
	endPublication(p *publication)
	// findLink returns the link towards a publication of another origin, or nil.
	findLink(r *relay, publication media.Publication) *peerLink
	listPublications(r *relay) []media.Publication
	findAnnounced(r *relay) media.Publication
}

// publication is one stay of a publisher at one process of an origin.
type publication struct {
	media.Publication
	publisher *publisher
	origin    *relay
	endpoint  *endpoint  // The origin's.
	listedAt  []*process // The other relays that have learned of it.
	// isCutOff means that a link was down while its origin drained. A draining relay offers no new route to itself.
	isCutOff bool
	endTime  timing.Time // When the origin learned of the end, or Infinity.
}

// relay is a host whose process can restart. It implements media.Router.
type relay struct {
	*process
	index      int
	maxBytes   int
	isDraining bool
	wasOrigin  bool
	adapter    *lite.Adapter
	routes     []reportedRoute // Of world.publications.
}

type reportedRoute struct {
	media.Route
	state lite.State
}

func (r *relay) startRelay(w *world) {
	config := media.Config{Router: r, RelayID: firstRelayID + uint64(r.index), MaxBytes: r.maxBytes}
	if w.drawChance(2) {
		config.MaxBytes, config.MaxLogBytes = 0, r.maxBytes
	}
	r.process, r.isDraining = w.startProcess(fmt.Sprint("relay", r.index), config), false
	r.adapter = lite.NewAdapter(r.node)
}

func (r *relay) FindNextHop(_ string, target media.Publication) media.Route {
	w := r.world
	if target.Origin != firstRelayID+uint64(r.index) {
		if l := w.routing.findLink(r, target); l != nil {
			if e := l.connection.ends[slices.Index(l.relays[:], r)]; e.process == r.process {
				return media.Route{Session: e.session}
			}
		}
		return media.Route{}
	}
	p := w.findPublication(target)
	if p.endpoint.process != r.process || w.now-p.endTime >= media.Retention {
		return media.Route{}
	}
	if p.endpoint.isClosed {
		return media.Route{HasEnded: !p.endpoint.connection.isInterrupted}
	}
	return media.Route{Session: p.endpoint.session}
}

func (r *relay) ListPublications(string) []media.Publication {
	return r.world.routing.listPublications(r)
}

func (w *world) findPublication(target media.Publication) *publication {
	return w.publications[slices.IndexFunc(w.publications, func(p *publication) bool { return p.Publication == target })]
}

// reportRouteChanges reports the changes of live publications only, as a relay does.
func (r *relay) reportRouteChanges() {
	if r.isPaused() {
		return
	}
	for index, p := range r.world.publications {
		if index == len(r.routes) {
			r.routes = append(r.routes, reportedRoute{})
		}
		mayLearn := r != p.origin && r.world.now-p.endTime < timing.Lease && !slices.Contains(p.listedAt, r.process)
		if mayLearn && slices.Contains(r.ListPublications(""), p.Publication) {
			p.listedAt = append(p.listedAt, r.process)
		}
		if r.isDraining && !r.hasExited && p.endpoint.process == r.process {
			p.isCutOff = p.isCutOff || slices.ContainsFunc(r.world.peerLinks, func(l *peerLink) bool { return !l.isUp() })
		}
		var route reportedRoute
		if r.world.class.dialect != dialectRecords {
			route.state = r.getState(p)
		}
		if p.endTime == timing.Infinity {
			route.Route = r.FindNextHop("", p.Publication)
		}
		if route != r.routes[index] {
			r.routes[index] = route
			r.wakeProcess()
			r.node.HandleRouteChange(track.Broadcast)
			r.adapter.HandleRouteChange(track.Broadcast)
		}
	}
}

func (r *relay) restartRelay(detectionDelay, outage time.Duration) {
	if w := r.world; !r.hasExited {
		r.exitProcess(detectionDelay, true)
		w.runAfter(outage, func() {
			r.startRelay(w)
			w.routing.handleRelayChange(r)
		})
	}
}

// drainRelay restarts the relay after 1 to 3 s, if all others are serving. An only copy postpones that.
func (r *relay) drainRelay() {
	w, drained := r.world, r.process
	if slices.ContainsFunc(w.relays, func(other *relay) bool { return other.isDraining || other.hasExited }) {
		return
	}
	w.traceEvent("%s drains", r.name)
	r.isDraining = true
	r.node.SetDraining()
	w.routing.handleRelayChange(r)
	var finishDrain func()
	finishDrain = func() {
		isHandingOver := func(p *publisher) bool { return p.isBusy() && p.hasEnded && p.relay == r }
		if r.wakeProcess(); r.process != drained {
			return
		}
		if r.node.HasOnlyCopy() || slices.ContainsFunc(w.publishers, isHandingOver) {
			w.runAfter(tickInterval, finishDrain)
		} else {
			r.restartRelay(0, w.drawDuration(time.Second))
		}
	}
	w.runAfter(time.Second+w.drawDuration(2*time.Second), finishDrain)
}
