package mediasim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/lite"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// dialect is what a peer link carries. Both sides of all but the first are the adapter of package lite.
type dialect int

const (
	dialectRecords dialect = iota
	dialectReport          // The delivery report of the previous release.
	dialectPlain           // Plain moq-lite-04.
	dialectTunnel          // Records in reserved tracks.
)

func makeAdapterClass(name string, linkDialect dialect) class {
	return class{name: name, dialect: linkDialect, hasTransitFaults: true, hasOriginFaults: true, losesCopies: true}
}

// adapterHost implements lite.Host and lite.Directory.
type adapterHost struct {
	*endpoint
	relay   *relay
	session *lite.Session
	guards  map[*stream]*guard // By the stream of their SUBSCRIBE.
	// nextGuard belongs to the next stream.
	nextGuard *guard
}

// attachAdapter replaces the endpoint's session.
func (r *relay) attachAdapter(e *endpoint) {
	h := &adapterHost{endpoint: e, relay: r, guards: map[*stream]*guard{}}
	config := lite.Config{Remote: lite.RemoteExternal, Directory: h}
	if r.world.class.dialect == dialectReport {
		config.Remote = lite.RemotePeer
	}
	e.session.Close(false)
	h.session = r.adapter.AddSession(h, config)
	e.adapter, e.session = h, h.session.GetNeighbor()
}

func (h *adapterHost) getWorld() *world { return h.connection.world }

func (h *adapterHost) runAfter(delay time.Duration, run func()) {
	h.process.runWhenAwake(h.GetTime()+delay, func() {
		if !h.isClosed && !h.process.hasExited {
			h.process.wakeProcess()
			run()
		}
	})
}

func (h *adapterHost) GetTime() timing.Time           { return h.getWorld().now }
func (h *adapterHost) GetRandomNumber() uint64        { return h.getWorld().Uint64() }
func (h *adapterHost) NewTimer(run func()) lite.Timer { return &timer{h, timing.Infinity, run} }

func (h *adapterHost) NewTask(run func()) func() {
	isScheduled := false
	return func() {
		if !isScheduled {
			isScheduled = true
			h.runAfter(0, func() {
				isScheduled = false
				run()
			})
		}
	}
}

func (h *adapterHost) OpenStream() lite.Stream {
	opened := h.openStream(nil)
	h.guards[opened], h.nextGuard = h.nextGuard, nil
	return opened
}

func (h *adapterHost) SetReader(target lite.Stream, onReadable func()) {
	s := target.(*stream)
	s.onReadable = onReadable
	h.runAfter(0, s.notifyReader)
}

func (h *adapterHost) NewFlow(_ media.Track, handler lite.FlowHandler) lite.Flow {
	f := &flow{host: h, handler: handler}
	f.takeTurn = h.NewTask(func() {
		if !f.isClosed {
			handler.HandleTurn(16 << 10)
		}
	})
	return f
}

// ConfirmWrites takes three round trips.
func (h *adapterHost) ConfirmWrites(onDone func(bool)) {
	c := h.connection
	h.runAfter(max(c.stallEnd-h.GetTime(), 0)+6*c.delay, func() { onDone(!c.isClosed) })
}

func (h *adapterHost) ProbeSource(_ string, onDone func(bool)) { h.ConfirmWrites(onDone) }

func (h *adapterHost) NewGuard(_ media.Track, publicationID uint64, onVerdict func(lite.Verdict)) (lite.Guard, bool) {
	if h.getWorld().class.dialect == dialectReport {
		return lite.TrustingGuard(onVerdict), true
	}
	h.nextGuard = &guard{host: h, publicationID: publicationID, onVerdict: onVerdict}
	return h.nextGuard, true
}

func (h *adapterHost) handleSubscribe(s *stream, request v1.Subscribe) {
	if request.Broadcast != track.Broadcast && h.getWorld().class.dialect == dialectPlain {
		s.Reset(transport.CodeNoRoute)
		return
	}
	if g := h.remote.adapter.guards[s.remote]; g != nil {
		isServed := h.FindServed("").Publication.ID == g.publicationID
		h.deliverAt(h.drawArrivalTime(), func() error {
			g.deliverVerdict(isServed)
			return nil
		})
	}
	h.session.HandleSubscribe(s, request)
}

func (h *adapterHost) FindServed(string) lite.Served {
	return lite.Served{Publication: h.getWorld().routing.findAnnounced(h.relay)}
}

func (h *adapterHost) FindPublication(_ string, id uint64) (media.Publication, lite.State) {
	publications := h.getWorld().publications
	if index := slices.IndexFunc(publications, func(p *publication) bool { return p.ID == id }); index >= 0 {
		return publications[index].Publication, h.relay.getState(publications[index])
	}
	return media.Publication{ID: id}, lite.StateAbsent
}

func (h *adapterHost) FindNextHop(broadcast string, publication media.Publication) media.Route {
	return h.relay.FindNextHop(broadcast, publication)
}

// guard knows which publication the remote side served when the SUBSCRIBE arrived. It implements lite.Guard.
type guard struct {
	host                  *adapterHost
	publicationID         uint64
	onVerdict             func(lite.Verdict)
	waitingGroups         []func()
	isRequested           bool // A tunnel requests no verdict.
	isConfirmed, isClosed bool
}

func (g *guard) ConfirmSubscription() { g.isRequested = true }
func (g *guard) Close()               { g.isClosed = true }

func (g *guard) CheckRoute(onDone func(hasRoute bool)) {
	g.host.runAfter(2*g.host.connection.delay, func() {
		if !g.isClosed {
			onDone(g.host.remote.adapter.FindServed("").Publication.ID == g.publicationID)
		}
	})
}

func (g *guard) ConfirmGroup(onConfirmed func()) {
	if g.isConfirmed {
		onConfirmed()
	} else {
		g.waitingGroups = append(g.waitingGroups, onConfirmed)
	}
}

func (g *guard) deliverVerdict(isServed bool) {
	if g.isClosed || !g.isRequested {
		return
	}
	if !isServed {
		g.onVerdict(lite.VerdictOtherPublication)
		return
	}
	g.isConfirmed = true
	g.onVerdict(lite.VerdictConfirmed)
	for _, onConfirmed := range g.waitingGroups {
		if !g.isClosed {
			onConfirmed()
		}
	}
}

// checkCopyEvent checks an event of a log that an adapter has written. Its result cannot be complete, so no loss is silent.
func (v *viewer) checkCopyEvent(event media.Event) {
	w, publisher := v.world, v.world.findPublication(event.Publication).publisher
	switch event.Kind {
	case media.EventStart:
		v.currentLog, v.hasReadCopy = event.Log, true
	case media.EventObject:
		w.report.counts["objects"]++
		l, written := w.findOriginal(event.Object)
		w.checkProperty(l.publisher == publisher, violationWrongPublication, "a copy has another publisher's object")
		o := v.getObservation(l)
		isRepeated := o.copied.Contains(written.position) || o.delivered.Contains(written.position)
		w.checkProperty(!isRepeated || event.IsRepeated || event.MayBeRepeated, violationUnmarkedRepeat, "a copy repeats an object")
		o.copied.Add(media.MakeObjectRecord(written.position, nil).Range)
	case media.EventResult:
		w.report.counts["viewer "+event.Result.String()]++
		w.checkProperty(event.Result != media.ResultComplete, violationSilentLoss, "a copy is complete")
		if v.unresolved = append(v.unresolved, publisher); v.currentLog == event.Log {
			v.currentLog = 0
		}
	}
}

func TestSchedulesOnAdapters(t *testing.T) {
	adapterClasses := []class{makeAdapterClass("plain", dialectPlain), makeAdapterClass("tunnel", dialectTunnel)}
	runSchedules(t, setup{classes: adapterClasses, newRouting: func(w *world) routing { return newRealRouting(t, w) }}, 600)
}

func makeReportSetup(t *testing.T) setup {
	return setup{classes: []class{makeAdapterClass("report", dialectReport)}, newRouting: func(w *world) routing { return newRealRouting(t, w) }}
}

func TestSchedulesOnDeliveryReports(t *testing.T) {
	runSchedules(t, makeReportSetup(t), 1000)
}

// Each seed had a silent loss, a false error or a hang at a start, a move or a takeover.
func TestRecordedSchedulesOnDeliveryReports(t *testing.T) {
	s := makeReportSetup(t)
	for _, seed := range []uint64{3691, 101450, 102767, 103021, 105131, 105884, 109915, 111041, 111369, 113936, 7003334, 7004224, 7005444, 7009634, 820002352} {
		assert.Empty(t, s.runSeed(seed).violations, "seed %d", seed)
	}
}
