//go:build mutation

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		lostAt := map[*process]time.Duration{}
		Run(schedule, Options{inspectProcess: func(p *process) {
			if at, isLost := lostAt[p]; isLost {
				total += p.simulation.now - at
				delete(lostAt, p)
			}
			if !p.isDraining && p.core.(currentCore).Table.GetStatistics().UnroutedCount > 0 {
				lostAt[p] = p.simulation.now
			}
		}})
	}
	return int(total.Milliseconds())
}

var optimizations = map[mutation.Rule]optimization{
	mutation.End: {"mean microseconds to a clean end", func() int {
		return int(runBatch(Generate, measuredCount, measuredCount).CleanEnds.GetMean().Microseconds())
	}, 10},
	mutation.Handover: {"milliseconds without a route after a drain", func() int {
		return measureTimeWithoutRoute(newScript(formatLine(8, 40)+"r7-r0:40", alternating).publish(0, "r0", "x").stop(12000, "r1").build(18000))
	}, 2},
	mutation.LinkTimeout: {"restarts after a cut in a slow ring", func() int {
		return countRestarts(newScript(formatLine(7, 130)+"r6-r0:130", allV2).publish(0, "r0", "x").cut(3000, "r0", "r1").build(12000))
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
