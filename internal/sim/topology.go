package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// generateTopology draws the relays and links.
func (g *generator) generateTopology() {
	switch family := g.IntN(100); {
	case family < 8:
		g.addPath(2+g.IntN(6), false)
	case family < 20:
		g.addPath(3+g.IntN(6), true)
	case family < 24:
		g.addPath(16+g.IntN(5), false)
	case family < 28:
		g.addPath(17+g.IntN(20), true)
	case family < 30:
		g.addPath(17+g.IntN(6), false)
		g.addRandomLinks(1 + g.IntN(3))
	case family < 33:
		g.addFastLineWithShortcuts()
		return
	case family < 44:
		g.addRelays(3 + g.IntN(4))
		for a := range g.schedule.Relays {
			for b := range a {
				g.addLink(a, b)
			}
		}
	case family < 97:
		g.addRandomGraph(3 + g.IntN(8))
	default:
		g.addRandomGraph(11 + g.IntN(30))
	}
	g.drawLinkProperties()
}

func (g *generator) addRelays(count int) {
	v1Fraction := drawElement(g.random, 0, 0.2, 0.5, 0.5, 0.8, 1)
	for index := range count {
		relay := trace.Relay{Name: fmt.Sprintf("r%d", index), Version: 2}
		if g.drawBool(v1Fraction) {
			relay.Version = 1
		}
		g.schedule.Relays = append(g.schedule.Relays, relay)
	}
}

func (g *generator) addLink(a, b int) {
	isDuplicate := func(link trace.Link) bool { return link.A == a && link.B == b || link.A == b && link.B == a }
	if a != b && !slices.ContainsFunc(g.schedule.Links, isDuplicate) {
		g.schedule.Links = append(g.schedule.Links, trace.Link{A: a, B: b})
	}
}

func (g *generator) addPath(relayCount int, isRing bool) {
	g.addRelays(relayCount)
	for index := 1; index < relayCount; index++ {
		g.addLink(index-1, index)
	}
	if isRing {
		g.addLink(relayCount-1, 0)
	}
}

// addFastLineWithShortcuts makes the fastest paths exceed the hop limit where the shortest do not.
func (g *generator) addFastLineWithShortcuts() {
	relayCount := 17 + g.IntN(20)
	g.addPath(relayCount, false)
	for range 1 + g.IntN(3) {
		a := g.IntN(relayCount - 2)
		g.addLink(a, min(a+2+g.IntN(18), relayCount-1))
	}
	for index, link := range g.schedule.Links {
		if index < relayCount-1 {
			g.schedule.Links[index].Delay = g.drawDuration(100*time.Microsecond, 3*time.Millisecond)
		} else {
			g.schedule.Links[index].Delay = time.Duration(link.B-link.A) * 9 * time.Millisecond
		}
	}
}

func (g *generator) addRandomGraph(relayCount int) {
	g.addRelays(relayCount)
	for index := 1; index < relayCount; index++ {
		g.addLink(g.IntN(index), index)
	}
	g.addRandomLinks(g.IntN(relayCount + 2))
}

func (g *generator) addRandomLinks(count int) {
	for range count {
		g.addLink(g.drawRelay(), g.drawRelay())
	}
}

// drawLinkProperties draws delays such that no loop-free path exceeds a one-way
// delay of 400 ms, or of 1 s in one schedule out of ten.
func (g *generator) drawLinkProperties() {
	const maxLinkDelay = 170 * time.Millisecond // Half the longest round trip between regions.
	pathLimit := drawElement[time.Duration](g.random, 20, 100, 200, 400, 400, 400, 400, 400, 400, 1000) * time.Millisecond
	links := g.schedule.Links
	delays := make([]time.Duration, len(links))
	for index := range delays {
		delays[index] = g.drawDuration(time.Millisecond, drawElement(g.random, maxLinkDelay/10, maxLinkDelay))
	}
	sorted := slices.Sorted(slices.Values(delays))
	var longestPath time.Duration
	for _, delay := range sorted[len(sorted)-min(len(sorted), len(g.schedule.Relays)-1, maxHopCount):] {
		longestPath += delay
	}
	scale := min(1, float64(pathLimit)/float64(longestPath))
	loss := drawElement(g.random, 0, 0, 0, 0.01, 0.01, 0.02)
	jitterFraction := drawElement(g.random, 0, 0.1)
	for index := range links {
		links[index].Delay = time.Duration(float64(delays[index]) * scale).Truncate(time.Microsecond)
		links[index].Jitter = time.Duration(float64(links[index].Delay) * jitterFraction).Truncate(time.Microsecond)
		links[index].Loss = loss
	}
}

// drawPolicy gives a quarter of the topologies relays without transit, link costs or backup links.
func drawPolicy(source random, schedule *trace.Trace) {
	if !source.drawBool(0.25) {
		return
	}
	noTransitFraction, costFraction := drawElement(source, 0, 0.1, 0.4), drawElement(source, 0, 0.2, 0.8)
	for index := range schedule.Relays {
		schedule.Relays[index].NoTransit = source.drawBool(noTransitFraction)
	}
	for index := range schedule.Links {
		if source.drawBool(costFraction) {
			schedule.Links[index].Cost = source.drawDuration(0, 300*time.Millisecond).Truncate(time.Millisecond)
		}
	}
	for range source.IntN(3) {
		schedule.Links[source.IntN(len(schedule.Links))].IsBackup = true
	}
}
