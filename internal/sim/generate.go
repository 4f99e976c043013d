package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

type generator struct {
	random
	schedule *trace.Trace
	names    []string
	horizon  time.Duration // Episodes start before it, unless they follow an earlier event.
}

// Generate returns the random schedule of seed.
func Generate(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "generate"), schedule: &trace.Trace{}}
	g.generateTopology()
	drawPolicy(newRandom(seed, "policy"), g.schedule)
	g.horizon = drawElement[time.Duration](g.random, 2, 6, 6, 12, 12, 25) * time.Second
	for index := range drawElement(g.random, 1, 1, 1, 2, 2, 3, 6) {
		g.names = append(g.names, fmt.Sprintf("live/%c", 'a'+index))
		g.addPublisher(g.drawDuration(0, time.Second), g.drawRelay(), g.names[index])
	}
	g.addEpisodes()
	if len(g.schedule.Relays) <= 10 && g.drawBool(0.004) {
		g.addStorm(g.drawStartTime())
	}
	g.drawMark(seed, slowPublishersLabel, 0.1)
	g.drawMark(seed, lossyPublishersLabel, 0.3)
	return g.finishSchedule(seed)
}

// drawMark adds a mark at time 0 with a probability. It has its own source, so it changes no other draw.
func (g *generator) drawMark(seed uint64, label string, probability float64) {
	if newRandom(seed, label).drawBool(probability) && !hasMark(g.schedule, label) {
		g.addEvent(trace.Event{Type: trace.Mark, Label: label})
	}
}

// addEpisodes uses a random subset of the episode types, which reaches
// deep combinations of a few types more often than a uniform mix does.
func (g *generator) addEpisodes() {
	var enabled []func(at time.Duration)
	for len(enabled) == 0 {
		for _, episode := range []func(time.Duration){
			g.addCompetingPublisher, g.addCompetingPublisher, g.addRepublication, g.addCrash, g.addDrain, g.addPause,
			g.addCut, g.addCut, g.addLoss, g.addStall, g.addReset, g.addCascade, g.addPartition, g.addOverload,
		} {
			if g.drawBool(0.35) {
				enabled = append(enabled, episode)
			}
		}
	}
	for range 1 + g.IntN(drawElement(g.random, 2, 5, 10)) {
		drawElement(g.random, enabled...)(g.drawStartTime())
	}
}

// finishSchedule sorts the events and adds the end.
func (g *generator) finishSchedule(seed uint64) Schedule {
	g.drawMark(seed, dialBothLabel, 0.3)
	g.drawMark(seed, defaultDrainLabel, 0.8)
	events := g.schedule.Events
	slices.SortStableFunc(events, func(a, b trace.Event) int { return cmp.Compare(a.Time, b.Time) })
	g.addEvent(trace.Event{Type: trace.End, Time: events[len(events)-1].Time + g.drawDuration(0, 7*time.Second)})
	if isReleaseAvailable() {
		drawBuilds(newRandom(seed, "builds"), g.schedule)
	}
	return Schedule{Seed: seed, Trace: normalizeTrace(g.schedule)}
}

func (g *generator) addEvent(event trace.Event) { g.schedule.Events = append(g.schedule.Events, event) }

func (g *generator) drawRelay() int { return g.IntN(len(g.schedule.Relays)) }

// drawStartTime prefers times shortly after another event, where the races are.
func (g *generator) drawStartTime() time.Duration {
	if g.drawBool(0.4) {
		return g.drawDuration(0, g.horizon)
	}
	return drawElement(g.random, g.schedule.Events...).Time + g.drawInterval()
}

// drawInterval prefers the neighbourhood of the protocol's timeouts.
func (g *generator) drawInterval() time.Duration {
	bounds := drawElement(g.random, [][2]time.Duration{
		{0, 20}, {0, 300}, {0, 300}, {0, 1000}, {900, 1700}, {900, 1700}, {1700, 3000}, {1700, 3000}, {3000, 5500}, {3000, 5500}, {5500, 14000},
	}...)
	if g.drawBool(0.003) {
		bounds = [2]time.Duration{28000, 45000}
	}
	return g.drawDuration(bounds[0]*time.Millisecond, bounds[1]*time.Millisecond)
}

// drawFaultyRelay returns an origin more often than another relay.
func (g *generator) drawFaultyRelay() int {
	if event := drawElement(g.random, g.schedule.Events...); event.Type.HasRelay() && g.drawBool(0.4) {
		return event.Relay
	}
	return g.drawRelay()
}

func (g *generator) drawDirection() (from, to int) {
	link := drawElement(g.random, g.schedule.Links...)
	if g.drawBool(0.5) {
		return link.B, link.A
	}
	return link.A, link.B
}

// addUndoneEvents adds an event, and usually the event that undoes it.
func (g *generator) addUndoneEvents(at time.Duration, do, undo trace.Event) {
	do.Time, undo.Time = at, at+g.drawInterval()
	g.addEvent(do)
	if g.drawBool(0.85) {
		g.addEvent(undo)
	}
}

func (g *generator) addPublisher(at time.Duration, relay int, name string) {
	g.addEvent(trace.Event{Type: trace.Publish, Time: at, Relay: relay, Name: name})
	if g.drawBool(0.6) {
		at += drawElement(g.random, g.drawInterval(), g.drawDuration(0, g.horizon))
		g.addEvent(trace.Event{Type: trace.Unpublish, Time: at, Relay: relay, Name: name, Silent: g.drawBool(0.3)})
	}
}

func (g *generator) addCompetingPublisher(at time.Duration) {
	g.addPublisher(at, g.drawRelay(), drawElement(g.random, g.names...))
}

func (g *generator) addRepublication(at time.Duration) {
	event := drawElement(g.random, g.schedule.Events...)
	if !event.Type.HasName() {
		event = g.schedule.Events[0]
	}
	g.addPublisher(at, event.Relay, event.Name)
}

func (g *generator) addRestart(at time.Duration, eventType trace.EventType, relay int) {
	g.addUndoneEvents(at, trace.Event{Type: eventType, Relay: relay},
		trace.Event{Type: trace.Start, Relay: relay, Version: 1 + g.IntN(2)})
}

func (g *generator) addCrash(at time.Duration) { g.addRestart(at, trace.Kill, g.drawFaultyRelay()) }

func (g *generator) addDrain(at time.Duration) { g.addRestart(at, trace.Stop, g.drawFaultyRelay()) }

func (g *generator) addPause(at time.Duration) { g.addRelayPause(at, g.drawFaultyRelay()) }

func (g *generator) addRelayPause(at time.Duration, relay int) {
	g.addUndoneEvents(at, trace.Event{Type: trace.Pause, Relay: relay}, trace.Event{Type: trace.Resume, Relay: relay})
}

// addOverload lets a relay run only briefly between pauses.
func (g *generator) addOverload(at time.Duration) {
	relay, maxPause := g.drawFaultyRelay(), drawElement(g.random, 400*time.Millisecond, 1500*time.Millisecond)
	for range 2 + g.IntN(8) {
		g.addEvent(trace.Event{Type: trace.Pause, Time: at, Relay: relay})
		at += g.drawDuration(0, maxPause)
		g.addEvent(trace.Event{Type: trace.Resume, Time: at, Relay: relay})
		at += g.drawDuration(0, 20*time.Millisecond)
	}
}

// addStorm starts, and perhaps ends, enough names to delay the deferred queues. Long ones also close a link's window.
func (g *generator) addStorm(at time.Duration) {
	relay, endTime, isEnded := g.drawRelay(), at+g.drawInterval(), g.drawBool(0.7)
	padding := strings.Repeat("x", drawElement(g.random, 0, 900))
	for index := range 300 + g.IntN(300) {
		name := fmt.Sprint(bulkPrefix, index, padding)
		if g.addEvent(trace.Event{Type: trace.Publish, Time: at, Relay: relay, Name: name}); isEnded {
			g.addEvent(trace.Event{Type: trace.Unpublish, Time: endTime, Relay: relay, Name: name})
		}
	}
}

func (g *generator) addCut(at time.Duration) {
	from, to := g.drawDirection()
	g.addUndoneEvents(at, trace.Event{Type: trace.Cut, A: from, B: to, OneWay: g.drawBool(0.5)},
		trace.Event{Type: trace.Heal, A: from, B: to})
}

func (g *generator) addLoss(at time.Duration) {
	link := drawElement(g.random, g.schedule.Links...)
	loss := drawElement(g.random, 0.05, 0.1, 0.3, 0.7)
	g.addUndoneEvents(at, trace.Event{Type: trace.Impair, A: link.A, B: link.B, Impairment: &trace.Impairment{Loss: &loss}},
		trace.Event{Type: trace.Impair, A: link.A, B: link.B, Impairment: &trace.Impairment{Loss: &link.Loss}})
}

func (g *generator) addStall(at time.Duration) {
	from, to := g.drawDirection()
	faultType := drawElement(g.random, stallAnnounce, stallControl, blockAnnounce)
	g.addUndoneEvents(at, newFaultEvent(g.schedule, 0, faultType, from, to), newFaultEvent(g.schedule, 0, unstall, from, to))
}

func (g *generator) addReset(at time.Duration) {
	from, to := g.drawDirection()
	g.addEvent(newFaultEvent(g.schedule, at, resetSession, from, to))
}

// addCascade fails the first publisher and then the relays along a walk from its
// origin, each shortly before it would notice the previous failure.
func (g *generator) addCascade(at time.Duration) {
	first := g.schedule.Events[0]
	relay := first.Relay
	if g.drawBool(0.5) {
		g.addEvent(trace.Event{Type: trace.Unpublish, Time: at, Relay: relay, Name: first.Name, Silent: true})
		at += g.drawDuration(600*time.Millisecond, 1500*time.Millisecond)
	}
	isVisited := make([]bool, len(g.schedule.Relays))
	for range 2 + g.IntN(4) {
		if isVisited[relay] = true; g.drawBool(0.3) {
			g.addRelayPause(at, relay)
		} else {
			g.addEvent(trace.Event{Type: trace.Kill, Time: at, Relay: relay})
		}
		at += g.drawDuration(600*time.Millisecond, 1500*time.Millisecond)
		index := slices.IndexFunc(g.schedule.Links, func(link trace.Link) bool {
			return link.A == relay && !isVisited[link.B] || link.B == relay && !isVisited[link.A]
		})
		if index < 0 {
			return
		}
		relay = g.schedule.Links[index].A + g.schedule.Links[index].B - relay
	}
}

// addPartition cuts all links of one relay at once.
func (g *generator) addPartition(at time.Duration) {
	relay, healTime := g.drawFaultyRelay(), at+g.drawInterval()
	for _, link := range g.schedule.Links {
		if link.A == relay || link.B == relay {
			g.addEvent(trace.Event{Type: trace.Cut, Time: at, A: link.A, B: link.B})
			g.addEvent(trace.Event{Type: trace.Heal, Time: healTime, A: link.A, B: link.B})
		}
	}
}
