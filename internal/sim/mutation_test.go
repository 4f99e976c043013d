//go:build mutation

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/mutation"
	"github.com/relaymesh/relaymesh/internal/routing"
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

// countRestarts runs a schedule in which another route always exists.
func countRestarts(schedule Schedule) (restartCount int) {
	for schedule.Seed = range seedsPerScript {
		restartCount += Run(schedule, Options{}).Restarts
	}
	return restartCount
}

// measureTimeWithoutRoute returns the milliseconds for which relays showed a name without a route, summed over relays and seeds.
func measureTimeWithoutRoute(schedule Schedule) int {
	var total time.Duration
	for schedule.Seed = range seedsPerScript {
		lostAt := map[*routing.Table]time.Duration{}
		Run(schedule, Options{InspectTable: func(now time.Duration, table *routing.Table) {
			if at, isLost := lostAt[table]; isLost {
				total += now - at
				delete(lostAt, table)
			}
			if !table.IsDraining() && table.GetStatistics().GraceCount > 0 {
				lostAt[table] = now
			}
		}})
	}
	return int(total.Milliseconds())
}

var optimizations = map[mutation.Rule]optimization{
	mutation.End: {"mean microseconds to a clean end", func() int {
		return int(runBatch(Generate, measuredCount, measuredCount).CleanEnds.GetMean().Microseconds())
	}, 10},
	mutation.UpstreamEnd: {"mean microseconds to a clean end, where a route is slower than the fastest path", func() int {
		s := newScript("A-B:150 B-C:5 A-D:5 D-C:5", allV1).cut(0, "A", "D").publish(100, "A", "x").heal(2000, "A", "D")
		return int(Run(s.unpublish(6000, "A", "x").build(7000), Options{}).CleanEnds.GetMean().Microseconds())
	}, 2},
	mutation.RerouteProof: {"announce bytes around an origin's crash", func() int {
		return Run(newUnevenMesh(10, allV1).publish(0, "leaf", "x").kill(600, "leaf").build(9000), Options{}).AnnounceBytes
	}, 5},
	mutation.Handover: {"milliseconds without a route after a drain", func() int {
		return measureTimeWithoutRoute(newScript(formatLine(8, 40)+"r7-r0:40", alternating).publish(0, "r0", "x").stop(12000, "r1").build(18000))
	}, 2},
	mutation.Grace: {"restarts after a cut", func() int {
		return countRestarts(newScript("A-B B-C C-A", allV2).publish(0, "A", "x").cut(5000, "A", "B").build(12000))
	}, 2},
	mutation.LinkTimeout: {"restarts after a cut in a slow ring", func() int {
		return countRestarts(newScript(formatLine(7, 130)+"r6-r0:130", allV2).publish(0, "r0", "x").cut(3000, "r0", "r1").build(12000))
	}, 2},
	mutation.ProofTimeout: {"restarts behind a link with 30% loss", func() int {
		s := newScript("A-B:170 A-C:100 C-B:100", allV2).publish(0, "A", "x")
		return countRestarts(s.addEvent(2000, newLossEvent(0, 0, 1, 0.3)).build(600_000))
	}, 2},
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
