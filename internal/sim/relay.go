package sim

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/node"
)

const (
	minDrainDuration = 250 * time.Millisecond
	maxDrainDuration = 4600 * time.Millisecond
	// maxClockRateError is the bound that NTP keeps on a clock's frequency correction.
	maxClockRateError = 500e-6
	maxBroadcasts     = 1 << 16
)

// relay is one relay of the topology, across its restarts.
type relay struct {
	random
	simulation *simulation
	index      int
	name       string
	id         uint64
	peerings   []*peering
	latest     *process // It may have exited.
}

// process is one run of a relay, from its start to its exit.
type process struct {
	*relay
	node       *node.Node
	isV1       bool
	isPaused   bool
	isDraining bool
	hasExited  bool

	startedAt      time.Duration
	pausedAt       time.Duration
	resumedAt      time.Duration
	clockRateError float64

	bufferedEvents []event // What arrived during a pause.
	pendingWriters []*connection
	publishers     map[string]*publisher // The live ones, by name.
	sessions       []*publisher          // The publishers that have a session, live or not.
	observer       observer
	loggedState    string
}

// startProcess adds a process that has been running for age.
func (r *relay) startProcess(version int, age time.Duration) {
	s := r.simulation
	p := &process{
		relay: r, isV1: version == 1, startedAt: s.now - age, publishers: map[string]*publisher{},
		clockRateError: (2*r.Float64() - 1) * maxClockRateError,
	}
	skewLimit := drawElement(r.random, 0, 0, 0, 50*time.Millisecond, 5*time.Second, time.Hour)
	wallClock := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(p.startedAt + r.drawDuration(-skewLimit, skewLimit))
	p.node = node.New(node.Config{RelayID: r.id, Seed: r.Uint64(), WallClockAtZero: wallClock, MaxBroadcasts: maxBroadcasts}, 0)
	p.observer.process = p
	r.latest = p
	p.scheduleTick()
	p.scheduleEvent(r.drawDuration(0, maxReconnectDelay), eventObserverConnect, &p.observer)
}

func (r *relay) applyRelayEvent(event *trace.Event) {
	switch p := r.latest; {
	case event.Type == trace.Start:
		p.closeProcess() // A drain takes a random time; this start says that it is over.
		r.startProcess(event.Version, 0)
		for _, peering := range r.peerings {
			if peering.relays[0] == r {
				peering.startDial()
			}
		}
	case event.Type == trace.Kill:
		p.exitProcess()
	case p.hasExited || p.isDraining:
	case event.Type == trace.Publish:
		p.addPublisher(event.Name)
	case event.Type == trace.Unpublish:
		p.removePublisher(event.Name, event.Silent)
	case event.Type == trace.Stop:
		p.startDrain()
	case event.Type == trace.Pause:
		p.pauseProcess()
	case event.Type == trace.Resume:
		p.resumeProcess()
	}
}

// getLocalTime reads the process's monotonic clock.
func (p *process) getLocalTime() time.Duration {
	elapsed := p.simulation.now - p.startedAt
	return elapsed + time.Duration(float64(elapsed)*p.clockRateError)
}

func (p *process) advanceClock() { p.node.Advance(p.getLocalTime()) }

func (p *process) scheduleEvent(delay time.Duration, kind eventKind, target handler) {
	p.simulation.queue.pushEvent(p.simulation.now+delay, event{kind: kind, target: target, process: p})
}

func (p *process) scheduleTick() {
	delay := float64(p.node.GetNextTick()-p.getLocalTime()) / (1 + p.clockRateError)
	p.scheduleEvent(max(0, time.Duration(delay)).Truncate(time.Microsecond)+2*time.Microsecond, eventTick, p)
}

func (p *process) handleEvent(event event) {
	switch event.kind {
	case eventTick:
		p.advanceClock()
		for _, peering := range p.peerings {
			peering.superviseSession(peering.getSide(p.index))
		}
		p.pingPublishers()
		p.scheduleTick()
	case eventDrain:
		p.advanceClock()
		p.node.GetTable().Drain()
	case eventExit:
		p.closeProcess()
	}
}

// dispatchEvent runs an event in this process, and then writes the output that it caused.
func (p *process) dispatchEvent(received event) {
	switch {
	case p.hasExited:
		// The next process at this address answers with a stateless reset.
		if received.kind == eventPacket && !p.latest.hasExited && !p.latest.isPaused {
			received.target.(*connection).sendToRemote(eventClose, 0, 0, 0)
		}
	case p.isPaused:
		p.bufferedEvents = append(p.bufferedEvents, received)
	default:
		received.target.handleEvent(received)
		p.flushOutput()
		if p.simulation.options.Log != nil {
			p.logState()
		}
		if inspectTable := p.simulation.options.InspectTable; inspectTable != nil {
			inspectTable(p.simulation.now, p.node.GetTable())
		}
	}
}

func (p *process) flushOutput() {
	for index := 0; index < len(p.pendingWriters) && !p.hasExited; index++ {
		p.pendingWriters[index].writeOutput()
	}
	p.pendingWriters = p.pendingWriters[:0]
}

func (p *process) pauseProcess() {
	if !p.isPaused {
		p.isPaused, p.pausedAt = true, p.simulation.now
		// The observer's timeout is not an event of the paused process.
		p.simulation.queue.pushEvent(p.pausedAt+clientIdleTimeout, event{kind: eventTimeout, target: &p.observer, sentAt: p.pausedAt})
	}
}

// resumeProcess handles the buffered input. Sockets and timers race, so any one of
// them may come first, although each keeps its own order.
func (p *process) resumeProcess() {
	if !p.isPaused {
		return
	}
	p.isPaused, p.resumedAt = false, p.simulation.now
	var targets []handler
	eventsByTarget := map[handler][]event{}
	for _, buffered := range p.bufferedEvents {
		source := buffered.target
		if _, isPublisher := source.(*publisher); isPublisher {
			source = nil // Of two publishers of a name at one relay, the one that is read later wins.
		}
		if eventsByTarget[source] == nil {
			targets = append(targets, source)
		}
		eventsByTarget[source] = append(eventsByTarget[source], buffered)
	}
	p.bufferedEvents = nil
	p.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	for _, target := range targets {
		for _, buffered := range eventsByTarget[target] {
			p.dispatchEvent(buffered)
		}
	}
}

func (p *process) startDrain() {
	p.isDraining = true
	p.removeAllPublishers()
	// As in the lab, a paused process is resumed so that it can handle the signal.
	p.scheduleEvent(0, eventDrain, p)
	p.scheduleEvent(p.drawDuration(minDrainDuration, maxDrainDuration), eventExit, p)
	p.resumeProcess()
}

// closeProcess exits after closing the sessions.
func (p *process) closeProcess() {
	for _, peering := range p.peerings {
		if current := peering.connections[peering.getSide(p.index)]; current != nil {
			current.sendToRemote(eventClose, 0, 0, 0)
		}
	}
	p.exitProcess()
}

func (p *process) exitProcess() {
	if p.hasExited {
		return
	}
	p.hasExited = true
	p.removeAllPublishers()
	p.observer.recordDisconnection()
	for _, peering := range p.peerings {
		side := peering.getSide(p.index)
		if current := peering.connections[side]; current != nil {
			current.isClosed, peering.connections[side] = true, nil
		}
		if side == 0 {
			peering.dialer, peering.dialed = nil, nil
		}
	}
}
