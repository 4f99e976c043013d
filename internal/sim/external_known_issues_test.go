package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func (g *generator) cutNamedLink(at time.Duration, first, second string) {
	g.addEvent(trace.Event{Type: trace.Cut, Time: at, A: g.getNamedRelay(first), B: g.getNamedRelay(second)})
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
		"withheld route in a ring": {"O-near-FIRST-SECOND-distant-a-b-c-O", func(g *generator) { g.cutNamedLink(10*time.Second, "O", "near") }},
		"ring reversal":            {"o-a-b-c-D-e-f-g-H-i-j-K-l-o", func(g *generator) { g.cutNamedLink(10*time.Second, "o", "a") }},
		"hop limit": {"o-border-M-p-q-r-s-t o-a-b-c-d-e-f-g-h-i-j-k-l-border", func(g *generator) {
			g.schedule.Links[0].Delay = 200 * time.Millisecond
		}},
	} {
		t.Run(name, func(t *testing.T) {
			g := &generator{random: newRandom(0, name), schedule: &trace.Trace{}}
			g.addNamedPaths(testCase.paths)
			for index := range g.schedule.Links {
				g.schedule.Links[index].Delay = 3 * time.Millisecond
			}
			g.addEvent(trace.Event{Type: trace.Publish, Name: "live"})
			testCase.addFaults(g)
			g.addEvent(trace.Event{Type: trace.Unpublish, Time: 40 * time.Second, Name: "live"})
			var violation error
			for _, found := range Run(g.finishExternalSchedule(0), Options{}).Violations {
				require.Contains(t, []check.Kind{check.FalseEnd, check.Missing}, found.Kind, found)
				violation = fmt.Errorf("%v", found)
			}
			testsupport.ExpectFailure(t, violation)
		})
	}
}
