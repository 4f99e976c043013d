package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// generateSlowTableLoad has no fault, only what a table that loads on a busy host causes: announcements wait, and measured delays fall.
func generateSlowTableLoad(seed uint64) Schedule {
	const duration, maxStallDuration = 5 * time.Second, 1500 * time.Millisecond
	g := &generator{random: newRandom(seed, "slow table load"), schedule: &trace.Trace{}}
	g.addRandomGraph(4 + g.IntN(8))
	g.drawLinkProperties()
	for index := range 8 {
		g.addEvent(trace.Event{Type: trace.Publish, Time: g.drawDuration(0, duration), Name: fmt.Sprint("live/", index)})
	}
	for _, link := range g.schedule.Links {
		impairment := &trace.Impairment{Delay: new(g.drawDuration(link.Delay/4, link.Delay))}
		g.addEvent(trace.Event{Type: trace.Impair, Time: g.drawDuration(0, duration), A: link.A, B: link.B, Impairment: impairment})
		for _, ends := range [][2]int{{link.A, link.B}, {link.B, link.A}} {
			at := g.drawDuration(0, duration)
			g.addEvent(newFaultEvent(g.schedule, at, stallAnnounce, ends[0], ends[1]))
			g.addEvent(newFaultEvent(g.schedule, at+g.drawDuration(0, maxStallDuration), unstall, ends[0], ends[1]))
		}
	}
	return g.finishSchedule(seed)
}

// findIncompleteHopList connects a subscriber to each relay of the release after each
// of its rounds. It describes the first start whose hop list does not begin at r0, or returns nil.
func findIncompleteHopList(t *testing.T, schedule Schedule) (violation error) {
	var output []byte
	s := newSimulation(schedule.Seed, schedule.Trace, Options{inspectProcess: func(p *process) {
		if p.build != trace.OldBuild || violation != nil {
			return
		}
		watcher := p.core.addWatcher(func() {})
		defer p.core.removeWatcher(watcher)
		output = watcher.AppendOutput(output[:0], 1<<20)
		require.NoError(t, new(announceTap).decodeMessages(output, func(message *v1.Announce) {
			if s, hops := p.simulation, message.Hops[1:]; hops[0] != s.relays[0].id {
				violation = fmt.Errorf("seed %d: %s starts %q at %v with the hops %v", schedule.Seed, p.name, message.Suffix, s.now, s.getRelayNames(hops))
			}
		}))
	}})
	s.runSchedule()
	require.Empty(t, s.Violations)
	return violation
}

func TestReleaseKeepsItsRoutesWhileATableLoads(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("this test needs the build tag release")
	}
	t.Parallel()
	// These seeds have failed for the causes in journal/bugs/release-hop-list.md.
	seeds := []uint64{
		623, 1174, 1248, 1314, 1412, 1731,
		11548, 50919, 52670, 71742,
		31344, 33148, 61464, 62807, 82834,
	}
	for seed := range uint64(500) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		assert.NoError(t, findIncompleteHopList(t, generateSlowTableLoad(seed)))
	}
}

// r1 suspends the link by itself, and nothing that r0 sends can reach it.
func TestReleaseAnnouncesTheWholeHopListDuringAShortCut(t *testing.T) {
	s := newScript("r0-r1", allV2).withRelease(t, 1).publish(0, "r0", "x").cut(2000, "r0", "r1").heal(4000, "r0", "r1")
	require.NoError(t, findIncompleteHopList(t, s.build(6000)))
}
