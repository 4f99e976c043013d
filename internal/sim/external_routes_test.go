package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func (g *generator) cutNamedLink(at time.Duration, first, second string) {
	g.addEvent(trace.Event{Type: trace.Cut, Time: at, A: g.getNamedRelay(first), B: g.getNamedRelay(second)})
}

// isolateUntilHeal makes a relay of the first chain lose its links one after another, and then heals the one to M. The fifth link is the slow detour.
func (g *generator) isolateUntilHeal(relayName, childName string) {
	g.schedule.Links[4].Delay = 300 * time.Millisecond
	g.cutNamedLink(0, relayName, "M")
	g.cutNamedLink(10*time.Second, relayName, childName)
	g.cutNamedLink(20*time.Second, "o", relayName)
	g.addEvent(trace.Event{Type: trace.Heal, Time: 30 * time.Second, A: g.getNamedRelay(relayName), B: g.getNamedRelay("M")})
}

// The first relay of each topology has the publisher, and every relay keeps a working path to it.
func TestRoutesThroughAnExternalRelayFollowTheMesh(t *testing.T) {
	for name, testCase := range map[string]struct {
		paths     string
		addFaults func(g *generator)
	}{
		"two borders lose their route": {"o-gateway-a-M-far gateway-b-M o-c-d-e-M", func(g *generator) {
			g.addEvent(trace.Event{Type: trace.Kill, Time: 10 * time.Second, Relay: g.getNamedRelay("gateway")})
		}},
		"obsolete hop list": {"o-near-distant-M-near o-distant", func(g *generator) {
			g.schedule.Links[4].Delay = 50 * time.Millisecond
			g.cutNamedLink(10*time.Second, "near", "distant")
			g.cutNamedLink(21*time.Second, "o", "near")
		}},
		"obsolete hop list of the only route": {"o-near-distant-M-near o-distant", func(g *generator) { g.isolateUntilHeal("near", "distant") }},
		"withheld route in a ring":            {"O-near-FIRST-SECOND-distant-a-b-c-O", func(g *generator) { g.cutNamedLink(10*time.Second, "O", "near") }},
		"ring reversal":                       {"o-a-b-c-D-e-f-g-H-i-j-K-l-o", func(g *generator) { g.cutNamedLink(10*time.Second, "o", "a") }},
		"hop limit": {"o-border-M-p-q-r-s-t o-a-b-c-d-e-f-g-h-i-j-k-l-border", func(g *generator) {
			g.schedule.Links[0].Delay = 200 * time.Millisecond
		}},
		"hop limit between external relays": {"o-border-M-N-P-p o-a-b-c-d-e-f-g-h-i-j-k-l-m-border", func(g *generator) {
			g.schedule.Links[0].Delay = 200 * time.Millisecond
		}},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, runExternalScenario(testCase.paths, testCase.addFaults).Violations)
		})
	}
}

// runExternalScenario has a publisher at the first relay of paths, which leaves after 40 s.
func runExternalScenario(paths string, addFaults func(g *generator)) Result {
	g := &generator{random: newRandom(0, paths), schedule: &trace.Trace{}}
	g.addNamedPaths(paths)
	for index := range g.schedule.Links {
		g.schedule.Links[index].Delay = 3 * time.Millisecond
	}
	g.addEvent(trace.Event{Type: trace.Publish, Name: "live"})
	addFaults(g)
	g.addEvent(trace.Event{Type: trace.Unpublish, Time: 40 * time.Second, Name: "live"})
	return Run(g.finishExternalSchedule(0), Options{})
}

func TestRerouteBeforeAnExternalRelayEndsNothingForItsSubscribers(t *testing.T) {
	for _, borders := range []string{"g-a-M", "g-a-M g-b-M", "g-a-M g-b-M g-c-M g-d-M", "g-a-M a-b-M"} {
		result := runExternalScenario("o-g o-x-y-g "+borders, func(g *generator) { g.cutNamedLink(10*time.Second, "o", "g") })
		assert.Empty(t, result.Violations, borders)
		assert.Equal(t, 1, result.ExternalEnds, "%s: only the publisher's departure", borders)
	}
}

func TestStandbyAtABorderWithoutTransitStartsBehindAnExternalRelay(t *testing.T) {
	result := runExternalScenario("border-primary-M-border M-far", func(g *generator) {
		g.schedule.Relays[0].NoTransit = true
		g.addEvent(trace.Event{Type: trace.Publish, Time: 2 * time.Second, Relay: g.getNamedRelay("primary"), Name: "live"})
		g.cutNamedLink(10*time.Second, "primary", "M")
		g.addEvent(trace.Event{Type: trace.Mark, Label: externalSessionFaultsLabel})
	})
	assert.Empty(t, result.Violations)
}

func TestStandbysOfTwoBordersDoNotDisplaceEachOtherForever(t *testing.T) {
	for delay := 10 * time.Millisecond; delay <= 70*time.Millisecond; delay += 20 * time.Millisecond {
		result := runExternalScenario("first-primary-M-first primary-second-M M-far", func(g *generator) {
			g.schedule.Links[2].Delay, g.schedule.Links[4].Delay = delay, delay
			second := g.getNamedRelay("second")
			g.schedule.Relays[0].NoTransit, g.schedule.Relays[second].NoTransit = true, true
			g.addEvent(trace.Event{Type: trace.Publish, Relay: second, Name: "live"})
			g.addEvent(trace.Event{Type: trace.Publish, Time: 2 * time.Second, Relay: g.getNamedRelay("primary"), Name: "live"})
			g.cutNamedLink(10*time.Second, "primary", "M")
			g.addEvent(trace.Event{Type: trace.Mark, Label: externalSessionFaultsLabel})
		})
		assert.Empty(t, result.Violations, delay)
		assert.LessOrEqual(t, result.ExternalEnds, 5, "delay %v: at most one for each of the takeover, the cut and the three departures", delay)
	}
}

// No border can tell the departure from a failed route, so the successor waits for the lease and then for its gate.
func TestPublisherThatReturnsAtAnotherExternalRelayStartsInTime(t *testing.T) {
	const returnAt = 5500 * time.Millisecond
	var violation error
	for seed := range uint64(8) { // The IDs are random, and a higher one takes over.
		g := &generator{random: newRandom(seed, "return"), schedule: &trace.Trace{}}
		g.addNamedPaths("X-a-c Y-a")
		g.addEvent(trace.Event{Type: trace.Publish, Name: "live"})
		g.addEvent(trace.Event{Type: trace.Unpublish, Time: returnAt - 500*time.Millisecond, Name: "live"})
		g.addEvent(trace.Event{Type: trace.Publish, Time: returnAt, Relay: g.getNamedRelay("Y"), Name: "live"})
		result := Run(g.finishExternalSchedule(seed), Options{})
		require.Empty(t, result.Violations)
		for _, observation := range result.History.Observations[g.getNamedRelay("c")] {
			if delay := observation.Time - returnAt; observation.Type == history.Active && delay > check.StartLimit {
				violation = fmt.Errorf("seed %d starts the successor after %v", seed, delay)
			}
		}
	}
	testsupport.ExpectFailure(t, violation)
}

// N discards the hop list as a loop. To repeat it would restart the name for the subscribers of M, which has no other route.
func TestObsoleteHopListOfTheOnlyRouteNamesNoExternalRelay(t *testing.T) {
	testsupport.ExpectFailure(t, findMissingName(t, runExternalScenario("o-N-distant-M-N o-distant N-far", func(g *generator) { g.isolateUntilHeal("N", "distant") })))
}

// findMissingName requires that result has no other kind of violation.
func findMissingName(t *testing.T, result Result) (violation error) {
	for _, found := range result.Violations {
		require.Equal(t, check.Missing, found.Kind, found)
		violation = fmt.Errorf("%v", found)
	}
	return violation
}

// The successor vanishes in the gap of its takeover at a. D prefers its route until its lease expires, and so hides the standby.
func TestStandbyBehindAnExternalRelayStartsInTimeAfterItsSuccessorHasVanished(t *testing.T) {
	var violation error
	for leaveAt := 11 * time.Second; leaveAt < 14*time.Second && violation == nil; leaveAt += 100 * time.Millisecond {
		violation = findMissingName(t, runExternalScenario("O-D-a D-c", func(g *generator) {
			g.addEvent(trace.Event{Type: trace.Publish, Time: 10 * time.Second, Relay: g.getNamedRelay("c"), Name: "live"})
			g.addEvent(trace.Event{Type: trace.Unpublish, Time: leaveAt, Relay: g.getNamedRelay("c"), Name: "live", Silent: true})
		}))
	}
	testsupport.ExpectFailure(t, violation)
}
