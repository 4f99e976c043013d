//go:build mutation

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/mutation"
)

const (
	// maxSearchCount bounds the random schedules among which a rule must be needed.
	maxSearchCount = 50_000
	// measuredCount is the number of random schedules over which a mean is taken.
	measuredCount = 1000
)

// optimization describes a rule without which the promises still hold, or nearly always do.
type optimization struct {
	cost        string
	measureCost func() int
	minRatio    float64 // Of the cost without the rule to that with it.
}

// measureTime returns the milliseconds before the epilogue for which processes were in a state, summed over processes and seeds.
func measureTime(schedule Schedule, isInState func(p *process, table *claims.Table) bool) int {
	var total time.Duration
	for schedule.Seed = range seedsPerScript {
		enteredAt := map[*process]time.Duration{}
		Run(schedule, Options{inspectProcess: func(p *process) {
			now := min(p.simulation.now, schedule.Trace.GetDuration())
			if at, wasInState := enteredAt[p]; wasInState {
				total += now - at
				delete(enteredAt, p)
			}
			if !p.isDraining && isInState(p, p.core.(currentCore).Table) {
				enteredAt[p] = now
			}
		}})
	}
	return int(total.Milliseconds())
}

// measureTimeOnFailedLink returns the milliseconds for which B kept its route over the link from A, which addFault breaks at faultTime.
func measureTimeOnFailedLink(addFault func(s script, faultTime int) script) int {
	const faultTime = 3000
	s := addFault(newScript("A-B B-C C-A", allV2).publish(0, "A", "x"), faultTime)
	return measureTime(s.build(20000), func(p *process, _ *claims.Table) bool {
		hops, _ := findAnnounced(p.core.inspectName([]byte("x"))).getRoute()
		return p.name == "B" && len(hops) == 1 && p.simulation.now >= toDuration(faultTime)
	})
}

var optimizations = map[mutation.Rule]optimization{
	mutation.End: {"mean microseconds to a clean end", func() int {
		return int(runBatch(withBuild(Generate, trace.NewBuild), measuredCount, measuredCount).CleanEnds.GetMean().Microseconds())
	}, 10},
	mutation.UrgentStamps: {"milliseconds with a lease older than timing.RefreshAge in a line of 17", func() int {
		schedule := newScript(formatLine(17, 20), alternating).publish(0, "r0", "x").build(20000)
		return measureTime(schedule, func(_ *process, table *claims.Table) bool {
			states := table.Inspect([]byte("x"))
			return len(states) > 0 && table.GetTime()-states[0].HeardAt > timing.RefreshAge
		})
	}, 1.2},
	mutation.SlowPublisher: {"milliseconds with a lease older than 1 s after another publisher of the origin has gone silent", func() int {
		s := newScript("A-B", allV2).publish(0, "A", "x").publish(0, "A", "y").silence(2000, "A", "y")
		return measureTime(s.build(5000), func(_ *process, table *claims.Table) bool {
			states := table.Inspect([]byte("x"))
			return len(states) > 0 && states[0].IsAnnounced && table.GetTime()-states[0].HeardAt > time.Second
		})
	}, 1.5},
	mutation.Hold: {"distances sent after the sessions of a killed origin have been reset", func() int {
		return countDistances(1, func(s script) script {
			return s.addFault(2000, resetSession, "B", "A").addFault(2000, resetSession, "E", "A").kill(2000, "A")
		})
	}, 1.5},
	mutation.StampTimeout: {"distances sent after an origin has been cut off", func() int {
		return countDistances(160, func(s script) script { return s.cut(2000, "A", "B").cut(2000, "A", "E") })
	}, 1.5},
	mutation.Handover: {"milliseconds without a route after a drain", func() int {
		s := newScript(formatLine(8, 40)+"r7-r0:40", alternating).publish(0, "r0", "x").stop(12000, "r1")
		return measureTime(s.build(18000), func(_ *process, table *claims.Table) bool { return table.GetStatistics().UnroutedCount > 0 })
	}, 2},
	mutation.LinkTimeout: {"milliseconds on a route over a cut link", func() int {
		return measureTimeOnFailedLink(func(s script, faultTime int) script { return s.cut(faultTime, "A", "B") })
	}, 1.5},
	mutation.StreamTimeout: {"milliseconds on a route over a link whose control stream has stalled", func() int {
		return measureTimeOnFailedLink(func(s script, faultTime int) script { return s.addFault(faultTime, stallControl, "A", "B") })
	}, 1.5},
}

// countDistances counts the distances of A that a fault causes in a mesh with many cycles.
func countDistances(delayMilliseconds int, addFault func(script) script) int {
	var log strings.Builder
	links := fmt.Sprintf("A-B:5 A-E:5 B-C:%[1]d C-D:%[1]d D-B:%[1]d D-E:%[1]d E-B:%[1]d E-C:%[1]d", delayMilliseconds)
	schedule := addFault(newScript(links, allV1).publish(0, "A", "x")).build(8000)
	for schedule.Seed = range seedsPerScript {
		Run(schedule, Options{Log: &log})
	}
	return strings.Count(log.String(), " distance: A ")
}

// TestEachRuleIsNeeded switches each rule off. A random schedule must then fail, or for an optimization its cost must rise.
func TestEachRuleIsNeeded(t *testing.T) {
	for _, rule := range mutation.Rules {
		t.Run(string(rule), func(t *testing.T) {
			defer mutation.Set("")
			if measured, isOptimization := optimizations[rule]; isOptimization {
				costWithRule := measured.measureCost()
				mutation.Set(rule)
				costWithoutRule := measured.measureCost()
				t.Logf("%s: %d with the rule, %d without", measured.cost, costWithRule, costWithoutRule)
				assert.Greater(t, float64(costWithoutRule), measured.minRatio*float64(costWithRule))
				return
			}
			mutation.Set(rule)
			summary := runBatch(Generate, maxSearchCount, 1)
			t.Log(summary)
			require.NotEmpty(t, summary.failingSeeds)
			mutation.Set("")
			for _, seeds := range summary.failingSeeds {
				assert.Empty(t, Run(Generate(seeds[0]), Options{}).Violations, "seed %d fails with the rule too", seeds[0])
			}
		})
	}
}
