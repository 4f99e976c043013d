package mediasim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
)

// faultWindow contains all unplanned faults of a schedule without arbitrary ones.
const faultWindow = 4 * time.Second

// class is a kind of schedule. All have reroutes, moves, takeovers and drains.
type class struct {
	name             string
	hasTransitFaults bool // Cuts of peer and viewer links, and kills of relays that are no origin.
	hasOriginFaults  bool // Kills of origins, and cuts of publishers' links.
	isArbitrary      bool // Faults at any time, outages of up to 20 s, crashes of publishers, and foreign sources.
	hasSlowViewers   bool // Viewers' links and handlers are too slow.
	hasSlowLinks     bool // So are the other links.
	hasMemoryLimits  bool
	hasPauses        bool    // Relays get no CPU time for up to 12 s, but keep their connections.
	hasRefusals      bool    // Relays shed and refuse viewers for overload.
	runsSubscribe    bool    // The viewers are calls of the Go package, which end when its tracker says so.
	continuesMoves   bool    // A viewer is shown the publications of one Go publisher as one, unless the name ends between them.
	dialect          dialect // Of some peer links.
	losesCopies      bool    // The last copy of an object can be lost, so a true error is no violation.
	// checksConfirmations means that only evictions lose objects, so the writer of an ordered log must report them.
	checksConfirmations bool
}

var classes = []class{
	{name: "planned"},
	{name: "transit", hasTransitFaults: true},
	{name: "slow-viewers", hasSlowViewers: true},
	{name: "memory", hasMemoryLimits: true, hasTransitFaults: true, losesCopies: true},
	{name: "origin", hasTransitFaults: true, hasOriginFaults: true, losesCopies: true},
	{name: "arbitrary", hasTransitFaults: true, hasOriginFaults: true, isArbitrary: true, losesCopies: true},
	{
		name: "all", hasTransitFaults: true, hasOriginFaults: true, isArbitrary: true,
		hasSlowViewers: true, hasSlowLinks: true, hasMemoryLimits: true, losesCopies: true,
	},
}

// setup is what a schedule has apart from its seed.
type setup struct {
	classes    []class
	newRouting func(*world) routing
	defect     defect
	trace      io.Writer
}

func (s setup) getClass(seed uint64) class { return s.classes[seed%uint64(len(s.classes))] }

func (s setup) runSeed(seed uint64) (outcome report) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), class: s.getClass(seed), defect: s.defect, trace: s.trace}
	w.report.counts = map[string]int{"schedules": 1}
	defer func() {
		if cause := recover(); cause != nil {
			w.traceEvent("%s", debug.Stack())
			w.checkProperty(false, violationPanic, fmt.Sprint(cause))
		}
		outcome = w.report
	}()
	w.addRelays()
	w.routing = s.newRouting(w)
	eventTimes := w.addPublishers()
	w.addViewers()
	w.scheduleFaults(eventTimes)
	w.runSchedule()
	return w.report
}

func (w *world) drawPath(isSlow bool) path {
	drawn := path{delay: time.Millisecond + w.drawDuration(drawElement(w, []time.Duration{20, 100, 250})*time.Millisecond)}
	if isSlow && w.drawChance(2) {
		drawn.bytesPerSecond = maxPayloadBytes/2 + w.IntN(4*maxPayloadBytes)
	}
	return drawn
}

func (w *world) drawMemoryLimit(denominator int) int {
	if w.class.hasMemoryLimits && w.drawChance(denominator) {
		return maxPayloadBytes + w.IntN(10*maxPayloadBytes)
	}
	return 0
}

// addRelays builds a ring with chords. With arbitrary faults it can be a path.
func (w *world) addRelays() {
	relayCount := 3 + w.IntN(maxRelayCount-2)
	for index := range relayCount {
		added := &relay{index: index, maxBytes: w.drawMemoryLimit(2)}
		added.startRelay(w)
		for _, other := range w.relays {
			if distance := index - other.index; distance == 1 || distance == relayCount-1 && !w.class.isArbitrary || w.drawChance(3) {
				l := &peerLink{path: w.drawPath(w.class.hasSlowLinks), relays: [2]*relay{other, added}, cost: 1 + w.IntN(9)}
				l.hasAdapters = w.class.dialect != dialectRecords && w.drawChance(2)
				w.peerLinks = append(w.peerLinks, l)
			}
		}
		w.relays = append(w.relays, added)
	}
}

// addPublishers returns the times of their starts and ends.
func (w *world) addPublishers() (eventTimes []timing.Time) {
	for index := range 2 {
		startTime := time.Second
		if index > 0 {
			if startTime += w.drawDuration(20 * time.Second); w.drawChance(2) { // A successor near the first publisher's end.
				startTime = eventTimes[1] - time.Second + w.drawDuration(2*time.Second)
			}
		}
		p := &publisher{
			client:        w.addClient(fmt.Sprint("publisher", index), startTime, w.drawPath(w.class.hasSlowLinks), w.drawMemoryLimit(8)),
			frameInterval: 100*time.Millisecond + w.drawDuration(700*time.Millisecond),
			groupSize:     drawElement(w, []int{1, 3, 3, 6, 30}),
			endReason:     drawElement(w, []media.EndReason{media.EndCompleted, media.EndCompleted, media.EndLeft, media.EndLeft, media.EndFailed}),
			isForeign:     w.class.isArbitrary && w.drawChance(4),
		}
		p.startPublisher()
		endTime, leaveDelay := startTime+w.drawDuration(50*p.frameInterval), time.Duration(0)
		if p.endReason != media.EndLeft && w.drawChance(4) {
			leaveDelay = w.drawDuration(20 * time.Second)
		}
		w.runAt(endTime, func() { p.finishTrack(leaveDelay) })
		w.publishers, eventTimes = append(w.publishers, p), append(eventTimes, startTime, endTime)
	}
	return eventTimes
}

// addViewers adds one that is there from the start, and later ones, which can share a client and leave early.
func (w *world) addViewers() {
	for index := range 1 + w.IntN(3) {
		v := &viewer{startTime: time.Duration(min(index, 1)) * w.drawDuration(25*time.Second)}
		if index == 2 {
			v.client = drawElement(w, w.viewers).client
		} else {
			v.client = w.addClient(fmt.Sprint("viewer", index), 0, w.drawPath(w.class.hasSlowViewers), w.drawMemoryLimit(4))
		}
		v.config.ReplaysOpenGroups, v.config.OutlastsAnnouncement = w.drawChance(2), w.drawChance(2)
		v.config.Preferences = media.Preferences{
			MaxLatency: drawElement(w, []time.Duration{0, time.Second, 5 * time.Second}), Priority: uint8(w.IntN(4)), IsOrdered: w.drawChance(2),
		}
		if w.class.runsSubscribe {
			v.config.ReplaysOpenGroups, v.config.OutlastsAnnouncement = true, true
			if v.config.KeepsOrderedLogs = v.config.Preferences.MaxLatency == 0; v.config.KeepsOrderedLogs {
				v.config.Preferences.MaxLatency = 5 * time.Second
			}
		}
		if w.class.hasSlowViewers && w.drawChance(2) {
			v.handlerDelay = w.drawDuration(time.Second)
		}
		w.runAt(v.startTime, v.startViewer)
		if w.drawChance(5) {
			w.runAt(v.startTime+time.Millisecond+w.drawDuration(10*time.Second), v.closeViewer)
		}
		w.viewers = append(w.viewers, v)
	}
}

// scheduleFaults concentrates faults before eventTimes.
func (w *world) scheduleFaults(eventTimes []timing.Time) {
	drawTime := func() timing.Time { return drawElement(w, eventTimes) - w.drawDuration(faultWindow) }
	for range w.IntN(7) {
		w.runAt(drawTime()+w.drawDuration(2*time.Second), w.injectPlannedFault)
	}
	for windowStart, count := drawTime(), 1+w.IntN(8); count > 0 && w.class.hasTransitFaults; count-- {
		if w.class.isArbitrary {
			windowStart = drawTime()
		}
		w.runAt(windowStart+w.drawDuration(faultWindow), w.injectFailure)
	}
	w.scheduleOverloads(eventTimes)
}

func (w *world) injectPlannedFault() {
	switch l, c := drawElement(w, w.peerLinks), drawElement(w, w.clients); w.IntN(3) {
	case 0:
		l.cost = 1 + w.IntN(9)
		w.routing.handleLinkChange(l)
	case 1:
		if c.isConnected() {
			c.moveToRandomRelay()
		}
	default:
		drawElement(w, w.relays).drainRelay()
	}
}

func (w *world) injectFailure() {
	l, r, p, outage := drawElement(w, w.peerLinks), drawElement(w, w.relays), drawElement(w, w.publishers), w.drawDuration(3*time.Second)
	if w.class.isArbitrary && w.drawChance(3) {
		outage = w.drawDuration(20 * time.Second)
	}
	c := drawElement(w, w.viewers).client
	if w.class.hasOriginFaults && w.drawChance(2) {
		c = p.client
	}
	switch choice := w.IntN(5); {
	case choice == 0 && l.isUp():
		l.connection.stallEnd = w.now + w.drawDuration(1200*time.Millisecond)
	case choice == 1 && l.isUp():
		l.reconnectTime = w.now + outage
		l.connection.closeConnection(1300*time.Millisecond, true)
	case choice == 2 && (w.class.hasOriginFaults || !r.wasOrigin):
		r.restartRelay(3*time.Second, outage)
	case choice == 3 && c.isConnected():
		c.reconnectTime = w.now + outage
		c.connection.closeConnection(3*time.Second, true)
	case choice == 4 && w.class.isArbitrary && p.isConnected():
		p.exitProcess(1300*time.Millisecond, true)
	}
}
