package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const (
	// overloadRecoveryMS is how long after the last fault or storm a start may be late.
	overloadRecoveryMS = 10_000
	// overloadStart follows the preload, during which each relay has a core.
	overloadStart = 4 * time.Second
	// overloadNameBytes lets a few thousand names fill as many quanta as the ordinary names of a production mesh.
	overloadNameBytes = 200
	gatewaysPerRegion = 2
)

// generateOverload makes storms and faults strike two tiers of relays that have far too little CPU time.
func generateOverload(seed uint64) Schedule {
	formatName := func(index int) string { return fmt.Sprintf("%d/%s", index, strings.Repeat("x", overloadNameBytes)) }
	return generateTierStorms(seed, formatName, func(g *generator) {
		// With 250 relays on 8 cores, each has 0.032. The smallest share needs 5 s to read the table once.
		coresPerRelay := drawElement(g.random, 0.01, 0.02, 0.03)
		g.addEvent(newCoresEvent(overloadStart, coresPerRelay*float64(len(g.schedule.Relays))))
	})
}

// generateSevereOverload is generateOverload with about 0.004 cores per relay, and short names whose bytes cost four times as much.
func generateSevereOverload(seed uint64) Schedule {
	// coresPerLink is about ten times what an idle mesh needs, and a storm needs several seconds of it.
	const coresPerLink = 0.002
	formatName := func(index int) string { return fmt.Sprintf("event/%08x/camera", index) }
	return generateTierStorms(seed, formatName, func(g *generator) {
		g.addEvent(newCoresEvent(overloadStart, coresPerLink*float64(len(g.schedule.Links))))
		g.drawMark(seed, costlyNamesLabel, 1)
	})
}

// generateTierStorms calls limitCPU to add the events that apply from overloadStart.
func generateTierStorms(seed uint64, formatName func(index int) string, limitCPU func(g *generator)) Schedule {
	g := &generator{random: newRandom(seed, "overload"), schedule: &trace.Trace{}}
	g.schedule.Expectations.MaxRecoveryMS = new(overloadRecoveryMS)
	gateways, edges := g.addTiers()
	g.addEvent(newCoresEvent(0, float64(len(g.schedule.Relays))))
	publishes := make([]trace.Event, 2000+g.IntN(2000))
	for index := range publishes {
		publishes[index] = trace.Event{Type: trace.Publish, Relay: drawElement(g.random, edges...), Name: bulkPrefix + formatName(index)}
		g.addEvent(publishes[index])
	}
	limitCPU(g)

	// Each storm replaces an eighth of the names, and a fault strikes during it.
	at, stormSize := overloadStart, len(publishes)/8
	for storm := range 1 + g.IntN(3) {
		at += g.drawDuration(500*time.Millisecond, 4*time.Second)
		for _, event := range publishes[storm*stormSize:][:stormSize] {
			g.addEvent(trace.Event{Type: trace.Unpublish, Time: at, Relay: event.Relay, Name: event.Name, Storm: true})
			g.addEvent(trace.Event{Type: trace.Publish, Time: at, Relay: event.Relay, Name: event.Name + "2", Storm: true})
		}
		g.addTierFault(at+g.drawDuration(0, 500*time.Millisecond), gateways)
	}
	schedule := g.finishSchedule(seed)
	events := schedule.Trace.Events
	events[len(events)-1].Time = events[len(events)-2].Time // The epilogue counts as a fault.
	return schedule
}

// addTiers links all gateways with each other, and each edge relay with the gateways of its region.
func (g *generator) addTiers() (gateways, edges []int) {
	edgeCounts := make([]int, 2+g.IntN(2))
	relayCount := 0
	for region := range edgeCounts {
		edgeCounts[region] = 17 + g.IntN(drawElement(g.random, 5, 5, 38))
		relayCount += gatewaysPerRegion + edgeCounts[region]
	}
	g.addRelays(relayCount)
	addLink := func(a, b int, maxDelay time.Duration, mbitPerSecond float64) {
		properties := trace.LinkProperties{Delay: g.drawDuration(maxDelay/4, maxDelay), MbitPerSecond: mbitPerSecond}
		g.schedule.Links = append(g.schedule.Links, trace.Link{A: a, B: b, LinkProperties: properties})
	}
	relay := 0
	for region, edgeCount := range edgeCounts {
		for index := range gatewaysPerRegion + edgeCount {
			g.schedule.Relays[relay].Region = fmt.Sprint("region", region)
			if index < gatewaysPerRegion {
				for _, gateway := range gateways {
					addLink(gateway, relay, 120*time.Millisecond, drawElement[float64](g.random, 5, 100, 1000))
				}
				gateways = append(gateways, relay)
			} else {
				for _, gateway := range gateways[region*gatewaysPerRegion:] {
					addLink(gateway, relay, 8*time.Millisecond, 1000)
				}
				edges = append(edges, relay)
			}
			relay++
		}
	}
	return gateways, edges
}

// addTierFault kills or drains the first gateway of some regions, or cuts one region off.
func (g *generator) addTierFault(at time.Duration, gateways []int) {
	undoAt := at + g.drawDuration(500*time.Millisecond, 6*time.Second)
	faultType := drawElement(g.random, trace.Kill, trace.Kill, trace.Stop, trace.Cut)
	if faultType != trace.Cut {
		for _, region := range g.Perm(len(gateways) / gatewaysPerRegion)[:1+g.IntN(2)] {
			g.addEvent(trace.Event{Type: faultType, Time: at, Relay: gateways[region*gatewaysPerRegion]})
			g.addEvent(trace.Event{Type: trace.Start, Time: undoAt, Relay: gateways[region*gatewaysPerRegion]})
		}
		return
	}
	relays := g.schedule.Relays
	region := relays[drawElement(g.random, gateways...)].Region
	for _, link := range g.schedule.Links {
		if (relays[link.A].Region == region) != (relays[link.B].Region == region) {
			g.addEvent(trace.Event{Type: trace.Cut, Time: at, A: link.A, B: link.B})
			g.addEvent(trace.Event{Type: trace.Heal, Time: undoAt, A: link.A, B: link.B})
		}
	}
}

func TestOverloadOnlyDelaysStarts(t *testing.T) {
	const count = 4
	assert.Empty(t, runBatch(families["overload"], count, count).failingSeeds)
}

// findOverloadFailure describes the first of seeds that fails in a family, or returns nil.
func findOverloadFailure(family string, seeds ...uint64) error {
	return findFirstFailure(func(index uint64) Schedule { return families[family](seeds[index]) }, len(seeds))
}

// findLateStarts runs a batch until it fails, and returns its starts that are late beyond overloadRecoveryMS. Any other violation fails the test.
func findLateStarts(t *testing.T, generate func(index uint64) Schedule, count int) (lateStarts error) {
	for _, indexes := range runBatch(generate, count, 1).failingSeeds {
		for _, index := range indexes {
			schedule := generate(index)
			violations := Run(schedule, Options{}).Violations
			for _, violation := range violations {
				require.Equal(t, check.Missing, violation.Kind, "seed %d: %v", schedule.Seed, violation)
			}
			lateStarts = errors.Join(lateStarts, fmt.Errorf("seed %d: %v", schedule.Seed, violations[0]))
		}
	}
	return lateStarts
}

// About one seed in 40 fails. The search begins with some that have, and is long enough for any change of the core that is no fix.
func TestSevereOverloadOnlyDelaysStarts(t *testing.T) {
	const firstSeed, count = 82, 400
	testsupport.ExpectFailure(t, findLateStarts(t, func(index uint64) Schedule { return families["severe-overload"](firstSeed + index) }, count))
}

func TestOverloadOfAMixedMeshOnlyDelaysStarts(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("this test needs the build tag release")
	}
	assert.NoError(t, findOverloadFailure("mixed-overload", 0, 1, 2, 3))
}

func TestRoutesConvergeAfterOverload(t *testing.T) {
	assert.NoError(t, findOverloadFailure("overload", 31))
}

// With rounds of the whole size, an edge begins one 3 ms before the leases of a partition expire, and needs 1 s for it.
func TestBulkWorkBeforeAPartitionExpiresDelaysNoEnd(t *testing.T) {
	assert.NoError(t, findOverloadFailure("severe-overload", 112))
}
