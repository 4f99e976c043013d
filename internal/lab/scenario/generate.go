package scenario

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const (
	maxEventCount = 20_000_000
	// restartTime is the longest drain plus a margin for the new process to accept publishers.
	restartTime = 6 * time.Second
	never       = time.Duration(math.MaxInt64)
)

// generator runs scheduled actions in time order, so that each can select from
// the relays and publishers that exist at its time.
type generator struct {
	*Scenario
	*graph
	workloadState
	faultRandom *rand.Rand

	now     time.Duration
	key     string // of the running action
	actions []action
	events  []trace.Event
	// eventKeys is indexed like events and names the scenario key behind each.
	eventKeys []string
	// availableTimes gives, per relay, the time from which it accepts publishers.
	availableTimes []time.Duration
	linkProperties []trace.LinkProperties
	// faultEndTimes gives, per link, the end of its latest random fault.
	faultEndTimes []time.Duration
}

type action struct {
	time time.Duration
	key  string
	run  func() error
}

// Generate returns the scenario's resolved trace. Equal scenarios give equal traces.
func (s *Scenario) Generate() (*trace.Trace, error) {
	graph, err := s.buildGraph()
	if err != nil {
		return nil, err
	}
	g := &generator{
		Scenario: s, graph: graph, faultRandom: s.newRandom(faultStream),
		availableTimes: slices.Repeat([]time.Duration{-never}, len(graph.relays)),
		faultEndTimes:  make([]time.Duration, len(graph.links)),
	}
	for _, link := range graph.links {
		g.linkProperties = append(g.linkProperties, link.LinkProperties)
	}
	if err := g.scheduleWorkload(); err != nil {
		return nil, err
	}
	for _, name := range s.eventNames {
		g.key = "events." + name
		g.scheduleEvent(name, s.Events[name])
	}
	for len(g.actions) > 0 {
		next := g.actions[0]
		g.actions, g.now, g.key = g.actions[1:], next.time, next.key
		if err := next.run(); err != nil {
			return nil, err
		}
		if len(g.events) > maxEventCount {
			return nil, s.newKeyError(g.key, "the trace exceeds %d events", maxEventCount)
		}
	}
	g.now = trace.FromMilliseconds(s.DurationMS)
	g.emitEvent(trace.Event{Type: trace.End})

	generated := &trace.Trace{Relays: graph.relays, Links: graph.links, Events: g.events, Expectations: s.Expectations, Clients: s.Clients}
	if invalid, isInvalid := errors.AsType[*trace.LineError](generated.Resolve()); isInvalid {
		key := "topology"
		if index := invalid.Line - 1 - len(graph.relays) - len(graph.links); index >= 0 {
			key = g.eventKeys[index]
		}
		return nil, s.newKeyError(key, "%w", invalid.Err)
	}
	return generated, nil
}

// scheduleAction queues run after the actions of the same time. It drops an action after the end.
func (g *generator) scheduleAction(actionTime time.Duration, run func() error) {
	if actionTime <= trace.FromMilliseconds(g.DurationMS) {
		index := sort.Search(len(g.actions), func(index int) bool { return g.actions[index].time > actionTime })
		g.actions = slices.Insert(g.actions, index, action{time: actionTime, key: g.key, run: run})
	}
}

// scheduleEmit queues event for delay from now.
func (g *generator) scheduleEmit(delay time.Duration, event trace.Event) {
	g.scheduleAction(g.now+delay, func() error {
		g.emitEvent(event)
		return nil
	})
}

// scheduleArrivals runs run at the times of a Poisson process from start to end.
func (g *generator) scheduleArrivals(random *rand.Rand, start, end time.Duration, meanIntervalMS float64, run func()) {
	interval := trace.FromMilliseconds(min(random.ExpFloat64()*meanIntervalMS, 2*trace.MaxMilliseconds))
	if start+interval < end {
		g.scheduleAction(start+interval, func() error {
			run()
			g.scheduleArrivals(random, g.now, end, meanIntervalMS, run)
			return nil
		})
	}
}

// emitEvent appends event at the current time and tracks its effect.
func (g *generator) emitEvent(event trace.Event) {
	event.Time = g.now
	g.events, g.eventKeys = append(g.events, event), append(g.eventKeys, g.key)
	switch event.Type {
	case trace.Kill, trace.Stop:
		g.availableTimes[event.Relay] = never
		g.removePublishers(event.Relay)
	case trace.Pause:
		g.availableTimes[event.Relay] = never
	case trace.Start:
		g.availableTimes[event.Relay] = g.now + restartTime
	case trace.Resume:
		g.availableTimes[event.Relay] = g.now
	case trace.Impair:
		g.linkProperties[event.Link] = event.Impairment.ApplyTo(g.linkProperties[event.Link])
	}
}

func (g *generator) isAvailable(relay int) bool { return g.availableTimes[relay] <= g.now }
