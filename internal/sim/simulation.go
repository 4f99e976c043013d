// Package sim runs the real routing core, link logic and codecs of many relays in
// virtual time, on a model of QUIC, and judges the run with the lab's checker.
// A run is a pure function of its Schedule. docs/simulation.md describes the model.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	never       = time.Duration(math.MaxInt64)
	maxHopCount = check.MaxHops
	// setupDuration is the time in which the links come up, before time 0.
	setupDuration = 2 * time.Second
)

// Kinds of violation that only the simulation can see.
const (
	// KindProtocol: a relay rejected a peer's bytes, or sent bytes that a strict v1 decoder rejects.
	KindProtocol check.Kind = "protocol"
	// KindChain: an accepted chain is not the path that the claim took, or breaks promise 4.
	KindChain check.Kind = "chain"
	// KindPublication: one publication was stale or reappeared, whatever the other publishers of its name did.
	KindPublication check.Kind = "publication"
	// KindConvergence: after all faults had ended, a relay showed the wrong publication or used a longer route.
	KindConvergence check.Kind = "convergence"
	// KindHunting: a link carried far more messages than any real change needs.
	KindHunting check.Kind = "hunting"
	// KindQuiescence: announce traffic or routing state outlived the publishers.
	KindQuiescence check.Kind = "quiescence"
	// KindPanic: the core panicked.
	KindPanic check.Kind = "panic"
)

// Result is the outcome of a run.
type Result struct {
	Violations []check.Violation // Empty if the run passed.
	// Conditions names those of docs/guarantees.md without which the run would have had more violations.
	Conditions []string
	Measurements
	History *history.History
	// SessionCount counts the sessions that were established.
	SessionCount int
	// CPUTime is the virtual CPU time of all rounds while the cores were limited.
	CPUTime time.Duration
}

// Measurements are sums over all relays, which can be added over runs.
type Measurements struct {
	// Restarts and UndisturbedRestarts are those of check.Totals.
	Restarts, UndisturbedRestarts int
	// ExternalEnds counts the ends that a subscriber of an external relay would see.
	ExternalEnds int
	// Bytes written to the streams of all links.
	AnnounceBytes, ControlBytes int
	CleanEnds, FaultEnds        Latencies
}

// Latencies summarizes samples.
type Latencies struct {
	Count int
	Total time.Duration
}

func (l *Latencies) addLatencies(other Latencies) {
	l.Count, l.Total = l.Count+other.Count, l.Total+other.Total
}

// GetMean returns the mean, or 0 without samples.
func (l Latencies) GetMean() time.Duration { return l.Total / time.Duration(max(1, l.Count)) }

// Options are the optional inputs of Run.
type Options struct {
	// Log receives each message on each link and to each subscriber, and each change of each relay's state.
	Log io.Writer
	// hasExactWallClocks makes a script easier to read.
	hasExactWallClocks bool
	// inspectProcess is called after each round.
	inspectProcess func(inspected *process)
}

type simulation struct {
	Result
	options            Options
	seed               uint64
	now                time.Duration
	queue              eventQueue
	schedule           *trace.Trace
	timeline           *trace.Trace
	relays             []*relay
	peerings           []*peering
	cpu                cpu
	hasCPULimit        bool
	dialsBothWays      bool
	hasSlowPublishers  bool
	hasLossyPublishers bool
	epilogueAt         time.Duration
	uplinkRandom       random
	hasCostlyNames     bool
	hasSlowSubscribers bool
	hasDefaultDrain    bool
	hasRelease04       bool
	releaseTakeovers   []check.Violation // Their relays, names and times.

	broadcastByName map[string]int32
	relayByID       map[uint64]*relay
	moves
	invariants
	logLabels
	readBuffer []byte // Scratch space.
}

// Run runs schedule and then an epilogue: all faults end, the mesh converges, all
// publishers leave, and the mesh must become quiescent.
func Run(schedule Schedule, options Options) (result Result) {
	if schedule.Trace.HasOldBuild() && !isReleaseAvailable() {
		panic("the schedule has a relay of the old build: run scripts/extract-release-core, and build with the tag release")
	}
	s := newSimulation(schedule.Seed, appendEpilogue(schedule.Trace), options)
	s.epilogueAt = schedule.Trace.GetDuration()
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(KindPanic, "%v\n%s", cause, debug.Stack())
			result = s.Result
		}
	}()
	if s.runSchedule(); !s.isAborted() {
		s.checkQuiescence()
		s.judgeHistory()
	}
	return s.Result
}

// runSchedule runs a new simulation until the last event or the first violation.
func (s *simulation) runSchedule() {
	for index := range s.schedule.Events {
		event := &s.schedule.Events[index]
		if s.runUntil(event.Time); s.isAborted() {
			return
		}
		s.applyEvent(event)
	}
}

func newSimulation(seed uint64, schedule *trace.Trace, options Options) *simulation {
	s := &simulation{options: options, seed: seed, now: -setupDuration, schedule: schedule, broadcastByName: map[string]int32{}}
	s.cpu.simulation, s.relayByID = s, map[uint64]*relay{}
	s.History = &history.History{Observations: make([][]history.Observation, len(schedule.Relays))}
	s.timeline = &trace.Trace{Relays: schedule.Relays, Links: schedule.Links, Expectations: schedule.Expectations}
	s.hasCPULimit, s.dialsBothWays, s.logLabels = hasMark(schedule, coresLabel), hasMark(schedule, dialBothLabel), newLogLabels()
	s.hasSlowPublishers, s.hasLossyPublishers = hasMark(schedule, slowPublishersLabel), hasMark(schedule, lossyPublishersLabel)
	s.hasRelease04 = hasMark(schedule, release04Label)
	s.hasCostlyNames, s.hasDefaultDrain = hasMark(schedule, costlyNamesLabel), hasMark(schedule, defaultDrainLabel)
	s.hasSlowSubscribers = hasMark(schedule, slowSubscribersLabel)
	s.uplinkRandom, s.moves = newRandom(seed, "uplinks"), newMoves(seed, schedule)
	s.invariants = newInvariants(schedule.Names, s.hasCPULimit)
	for index, name := range schedule.Names {
		s.broadcastByName[name] = int32(index)
	}
	for index, definition := range schedule.Relays {
		s.relays = append(s.relays, &relay{
			random: newRandom(seed, definition.Name), simulation: s,
			index: index, name: definition.Name, id: identity.DeriveRelayID(definition.Name), noTransit: definition.NoTransit,
		})
		s.relayByID[s.relays[index].id] = s.relays[index]
	}
	for _, definition := range schedule.Links {
		s.peerings = append(s.peerings, s.newPeering(definition))
	}
	maxAge := drawElement(newRandom(seed, "tick phases"), 0, timing.Tick)
	for index, relay := range s.relays {
		relay.startProcess(cmp.Or(schedule.Relays[index].Build, trace.NewBuild), schedule.Relays[index].Version, relay.drawDuration(0, maxAge))
	}
	for _, peering := range s.peerings {
		peering.dialers[0].startDial()
		peering.dialers[1].startDial()
	}
	return s
}

// runUntil handles all events up to and including limit.
func (s *simulation) runUntil(limit time.Duration) {
	for s.queue.hasEventBefore(limit+1) && !s.isAborted() {
		at, next := s.queue.popEvent()
		if s.now = at; s.queue.pushCount > maxEventCount {
			s.reportViolation(KindQuiescence, "the run has more than %d events", maxEventCount)
		}
		if next.process == nil {
			next.target.handleEvent(next)
		} else {
			next.process.dispatchEvent(next)
		}
	}
	s.now = limit
}

const maxEventCount = 1 << 24

// isAborted ends a run at its first violation, since a claim that circulates can make it very long.
func (s *simulation) isAborted() bool { return len(s.Violations) > 0 }

func (s *simulation) applyEvent(event *trace.Event) {
	if s.options.Log != nil {
		s.logEvent(event)
	}
	switch {
	case event.Type.HasName() && s.movingClients != nil:
		s.applyClientEvent(event)
	case event.Type == trace.Unpublish && s.relays[event.Relay].latest.queueEnd(*event):
	case event.Type.HasRelay():
		if event.Type == trace.Stop && s.relays[event.Relay].latest.isPaused { // It runs for an instant before it handles the signal.
			s.recordEvent(trace.Event{Type: trace.Resume, Time: event.Time, Relay: event.Relay})
		}
		s.relays[event.Relay].latest.recordRelayEvent(*event)
		s.relays[event.Relay].applyRelayEvent(event)
	case event.Type.HasLink():
		s.applyLinkEvent(event)
		s.recordEvent(*event)
	case event.Type == trace.End:
		s.recordEvent(*event)
	case event.Label == reconnectLabel:
		s.reconnectClients()
	case event.Label == convergedLabel && s.hasExternalRelay():
		s.checkExternalConvergence()
	case event.Label == convergedLabel:
		s.checkConvergence()
	case event.Type == trace.Mark:
		if parsed, isFault := parseFault(s.schedule, event); isFault {
			s.peerings[parsed.link].applyFault(parsed)
		} else {
			s.cpu.applyMark(event.Label)
		}
	}
}

func (s *simulation) applyLinkEvent(event *trace.Event) {
	peering := s.peerings[event.Link]
	for side := range peering.paths {
		if path := &peering.paths[side]; event.Type == trace.Impair {
			path.LinkProperties = event.Impairment.ApplyTo(path.LinkProperties)
		} else if !event.OneWay || side == peering.getSide(event.A) {
			path.isCut = event.Type == trace.Cut
		}
	}
}

func (s *simulation) reportViolation(kind check.Kind, format string, arguments ...any) {
	if !slices.ContainsFunc(s.Violations, func(violation check.Violation) bool { return violation.Kind == kind }) {
		s.Violations = append(s.Violations, check.Violation{Kind: kind, Time: s.now, Detail: fmt.Sprintf(format, arguments...)})
	}
}
