package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// families are the generators that -family selects. Each targeted one makes a
// coincidence frequent that Generate produces about once in a million schedules.
var families = map[string]func(seed uint64) Schedule{
	"general":            Generate,
	"lossy-route":        generateLossyRoute,
	"short-cut":          generateShortCut,
	"second-cut":         generateSecondCut,
	"detour":             generateDetour,
	"origin-restart":     generateOriginRestart,
	"late-end":           generateLateEnd,
	"lost-end":           generateLostEnd,
	"aborted-takeover":   generateAbortedTakeover,
	"bulk-reroute":       generateBulkReroute,
	"slow-standby":       generateSlowStandby,
	"standby-drain":      generateStandbyDrain,
	"overload":           withBuild(generateOverload, trace.NewBuild),
	"severe-overload":    withBuild(generateSevereOverload, trace.NewBuild),
	"mixed-overload":     generateOverload,
	"moves":              generateMoves,
	"faulty-moves":       generateFaultyMoves,
	"default-drain":      generateDefaultDrain,
	"ranks":              generateRanks,
	"standby-restarts":   generateStandbyRestarts,
	"standby-partitions": generateStandbyPartitions,
	"slow-subscribers":   generateSlowSubscribers,
}

const (
	familyBroadcast = "live/a"
	// detectionTime is the longest time in which a relay notices a silent failure of a link.
	detectionTime = 2750 * time.Millisecond
)

// generateLossyRoute makes relays wait at their gates while one link of a cycle has heavy loss.
// The loss begins at least detectionTime earlier, so that no condition on promise 2 applies.
func generateLossyRoute(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "lossy-route"), schedule: &trace.Trace{}}
	g.addPath(4+g.IntN(drawElement(g.random, 6, 24)), true)
	g.addRandomLinks(drawElement(g.random, 0, 0, 1, 3))
	g.drawLinkProperties()
	g.addEvent(trace.Event{Type: trace.Publish, Relay: g.drawRelay(), Name: familyBroadcast})
	lossAt := g.drawDuration(time.Second, 3*time.Second)
	a, b := g.drawDirection()
	g.addEvent(newLossEvent(lossAt, a, b, drawElement(g.random, 0.3, 0.5, 0.7)))
	gateAt := lossAt + detectionTime + g.drawDuration(0, 5*time.Second)
	switch relay := g.drawRelay(); g.IntN(3) {
	case 0:
		a, b = g.drawDirection()
		g.addEvent(trace.Event{Type: trace.Cut, Time: lossAt, A: a, B: b, OneWay: g.drawBool(0.5)})
		g.addEvent(trace.Event{Type: trace.Heal, Time: gateAt, A: a, B: b})
	case 1:
		g.addEvent(trace.Event{Type: trace.Publish, Time: 500 * time.Millisecond, Relay: relay, Name: familyBroadcast})
		g.addEvent(trace.Event{Type: trace.Unpublish, Time: gateAt, Relay: relay, Name: familyBroadcast})
	default:
		g.addEvent(trace.Event{Type: trace.Kill, Time: lossAt, Relay: relay})
		g.addEvent(trace.Event{Type: trace.Start, Time: gateAt, Relay: relay, Version: 1 + g.IntN(2)})
	}
	g.addEvent(trace.Event{Type: trace.Mark, Time: gateAt + 3*time.Second, Label: "start deadline"})
	return g.finishSchedule(seed)
}

// generateDetour breaks a ring silently, once or twice, after a publication has been established or just as it starts.
func generateDetour(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "detour"), schedule: &trace.Trace{}}
	g.addPath(4+g.IntN(drawElement(g.random, 6, 14, 28)), true)
	g.addRandomLinks(drawElement(g.random, 0, 0, 1, 2))
	g.drawLinkProperties()
	const faultAt = 5 * time.Second
	g.addEvent(trace.Event{Type: trace.Publish, Relay: g.drawRelay(), Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Publish, Time: faultAt + g.drawDuration(0, time.Second), Relay: g.drawRelay(), Name: "live/b"})
	for range 1 + g.IntN(2) {
		drawElement(g.random, g.addCut, g.addStall, g.addPause, g.addCrash)(faultAt + g.drawDuration(0, 2*time.Second))
	}
	return g.finishSchedule(seed)
}

// generateSlowStandby ends the newest of three publications on a long line with loss, at whose far end the second is published.
func generateSlowStandby(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "slow-standby"), schedule: &trace.Trace{}}
	relayCount := 7 + g.IntN(9)
	g.addPath(relayCount, false)
	delay := g.drawDuration(600*time.Millisecond, 900*time.Millisecond) / time.Duration(relayCount-1)
	for index := range g.schedule.Links {
		g.schedule.Links[index].LinkProperties = trace.LinkProperties{Delay: delay.Truncate(time.Microsecond), Loss: 0.02}
	}
	newestOrigin := 1 + g.IntN(relayCount-2)
	for index, origin := range []int{0, relayCount - 1, newestOrigin} {
		g.addEvent(trace.Event{Type: trace.Publish, Time: time.Duration(index) * 3 * time.Second, Relay: origin, Name: familyBroadcast})
	}
	g.addEvent(trace.Event{Type: trace.Unpublish, Time: g.drawDuration(7*time.Second, 12*time.Second), Relay: newestOrigin, Name: familyBroadcast})
	g.drawMark(seed, slowPublishersLabel, 1)
	return g.finishSchedule(seed)
}

// generateShortCut cuts a line for almost as long as a lease must bridge.
func generateShortCut(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "short-cut"), schedule: &trace.Trace{}}
	g.addPath(2+g.IntN(drawElement(g.random, 6, 15)), false)
	g.drawLinkProperties()
	for index := range 1 + g.IntN(2) {
		g.addEvent(trace.Event{Type: trace.Publish, Time: g.drawDuration(0, time.Second), Name: fmt.Sprintf("live/%c", 'a'+index)})
	}
	a, b := g.drawDirection()
	cutAt := g.drawDuration(4*time.Second, 6*time.Second)
	g.addEvent(trace.Event{Type: trace.Cut, Time: cutAt, A: a, B: b, OneWay: g.drawBool(0.5)})
	g.addEvent(trace.Event{Type: trace.Heal, Time: cutAt + g.drawDuration(1700*time.Millisecond, 2500*time.Millisecond), A: a, B: b})
	g.drawMark(seed, slowPublishersLabel, 0.5)
	return g.finishSchedule(seed)
}

// generateSecondCut breaks a ring, and within 3 s cuts the link of a leaf for almost as long as a lease must bridge.
func generateSecondCut(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "second-cut"), schedule: &trace.Trace{}}
	leaf := 3 + g.IntN(drawElement(g.random, 6, 14))
	g.addPath(leaf+1, false)
	g.addLink(0, leaf-1)
	maxDelay, loss := drawElement[time.Duration](g.random, 4, 20, 60)*time.Millisecond, drawElement(g.random, 0, 0.01)
	var totalDelay time.Duration
	for index := range g.schedule.Links {
		g.schedule.Links[index].LinkProperties = trace.LinkProperties{Delay: g.drawDuration(time.Millisecond, maxDelay), Loss: loss}
		totalDelay += g.schedule.Links[index].Delay
	}
	const cutAt = 6 * time.Second
	broken := g.IntN(leaf)
	g.addEvent(trace.Event{Type: trace.Publish, Relay: g.IntN(leaf - 1), Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Cut, Time: cutAt - g.drawDuration(0, 3*time.Second), A: broken, B: (broken + 1) % leaf})
	g.addEvent(trace.Event{Type: trace.Cut, Time: cutAt, A: leaf - 1, B: leaf, OneWay: g.drawBool(0.5)})
	g.addEvent(trace.Event{Type: trace.Heal, Time: cutAt + 2500*time.Millisecond - g.drawDuration(totalDelay, 2*totalDelay), A: leaf - 1, B: leaf})
	return g.finishSchedule(seed)
}

// generateStandbyDrain ends the newer of two publications while relays begin to drain.
func generateStandbyDrain(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "standby-drain"), schedule: &trace.Trace{}}
	g.addPath(6+g.IntN(20), true)
	g.addRandomLinks(g.IntN(len(g.schedule.Relays)))
	g.drawLinkProperties()
	const drainAt = 6 * time.Second
	relays := g.Perm(len(g.schedule.Relays))
	g.addEvent(trace.Event{Type: trace.Publish, Relay: relays[0], Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Publish, Time: time.Second, Relay: relays[1], Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Unpublish, Time: drainAt + g.drawDuration(0, time.Second) - 700*time.Millisecond, Relay: relays[1], Name: familyBroadcast})
	for _, relay := range relays[2 : 3+g.IntN(4)] {
		g.addEvent(trace.Event{Type: trace.Stop, Time: drainAt, Relay: relay})
	}
	g.addEvent(trace.Event{Type: trace.Mark, Time: drainAt + 4*time.Second, Label: "start deadline"})
	return g.finishSchedule(seed)
}

// generateDefaultDrain returns a schedule of the family general or standby-drain in which current relays drain with the default drain-timeout.
func generateDefaultDrain(seed uint64) Schedule {
	schedule := drawElement(newRandom(seed, defaultDrainLabel), Generate, generateStandbyDrain)(seed)
	schedule.Trace.Events = slices.Insert(schedule.Trace.Events, 0, trace.Event{Type: trace.Mark, Label: defaultDrainLabel})
	normalizeTrace(schedule.Trace)
	return schedule
}

// generateLateEnd pauses a relay between an end and its delivery to the observer, and lets one of two
// publishers leave silently during the pause. A first run without the pause finds the time of that end.
func generateLateEnd(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "late-end"), schedule: &trace.Trace{}}
	g.generateTopology()
	origins := g.Perm(len(g.schedule.Relays))[:2]
	g.addEvent(trace.Event{Type: trace.Publish, Relay: origins[0], Name: familyBroadcast})
	g.addEvent(trace.Event{Type: trace.Publish, Time: g.drawInterval(), Relay: origins[1], Name: familyBroadcast})
	if g.drawBool(0.5) {
		drawElement(g.random, g.addPartition, g.addPause, g.addCut)(g.drawStartTime())
	}
	unpaused := g.finishSchedule(seed)
	var pauses []trace.Event
	for relay, observations := range Run(unpaused, Options{}).History.Observations {
		for _, observation := range observations {
			if observation.Type == history.Ended && observation.Time >= maxReadDelay && observation.Time < unpaused.Trace.GetDuration() {
				pauses = append(pauses, trace.Event{Type: trace.Pause, Time: (observation.Time - maxReadDelay/2).Truncate(time.Microsecond), Relay: relay})
			}
		}
	}
	if len(pauses) == 0 {
		return unpaused
	}
	pause := drawElement(g.random, pauses...)
	resumeAt := pause.Time + g.drawDuration(300*time.Millisecond, 5*time.Second)
	g.schedule.Events = slices.DeleteFunc(g.schedule.Events, func(event trace.Event) bool { return event.Type == trace.End })
	g.addEvent(pause)
	g.addEvent(trace.Event{
		Type: trace.Unpublish, Time: g.drawDuration(pause.Time, resumeAt),
		Relay: drawElement(g.random, origins...), Name: familyBroadcast, Silent: true,
	})
	g.addEvent(trace.Event{Type: trace.Resume, Time: resumeAt, Relay: pause.Relay})
	return g.finishSchedule(seed)
}

// generateBulkReroute makes faults move more routes than a link has credit for redundant updates,
// so that the trees alone must carry them. Half of the schedules wait until the names are no longer news.
func generateBulkReroute(seed uint64) Schedule {
	g := &generator{random: newRandom(seed, "bulk-reroute"), schedule: &trace.Trace{}, names: []string{familyBroadcast}, horizon: 6 * time.Second}
	g.addPath(3+g.IntN(8), true)
	g.addRandomLinks(drawElement(g.random, 0, 1, 3, 8))
	g.drawLinkProperties()
	origins := []int{g.drawRelay(), g.drawRelay()}[:1+g.IntN(2)]
	g.addEvent(trace.Event{Type: trace.Publish, Relay: origins[0], Name: familyBroadcast})
	g.addEpisodes()
	delay := drawElement[time.Duration](g.random, 1, 11) * time.Second
	for index := 1; index < len(g.schedule.Events); index++ {
		g.schedule.Events[index].Time += delay
	}
	// Some of the names end among the faults.
	endTime, endedShare := g.drawStartTime(), drawElement(g.random, 0, 0, 0.02, 0.5)
	for index := range 500 + g.IntN(500) {
		event := trace.Event{Type: trace.Publish, Relay: origins[index%len(origins)], Name: fmt.Sprint(bulkPrefix, index)}
		if g.addEvent(event); g.drawBool(endedShare) {
			event.Type, event.Time = trace.Unpublish, endTime
			g.addEvent(event)
		}
	}
	if g.drawBool(0.5) {
		g.addChurn(delay, g.horizon+2*time.Second)
	}
	return g.finishSchedule(seed)
}

// addChurn makes each tick a storm, so that the deferred queues wait for as long as they can.
func (g *generator) addChurn(startTime, duration time.Duration) {
	relay := g.drawRelay()
	for at := startTime; at < startTime+duration; at += timing.Tick {
		for index := range 35 {
			name := fmt.Sprintf("%s%v/%d", bulkPrefix, at, index)
			g.addEvent(trace.Event{Type: trace.Publish, Time: at, Relay: relay, Name: name})
			g.addEvent(trace.Event{Type: trace.Unpublish, Time: at + timing.Tick, Relay: relay, Name: name})
		}
	}
}
