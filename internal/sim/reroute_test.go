package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/routing"
)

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

// buildCutBesideSlowerPath cuts the route of B and D. C's claim is withheld from B until then.
func buildCutBesideSlowerPath(mix versionMix) Schedule {
	return newScript("A-B:10 A-C:30 C-B:30 B-D", mix).publish(0, "A", "x").cut(6000, "A", "B").publish(6010, "A", "y").build(12000)
}

func TestRoutesAndStartsLeaveAnUnresponsiveLinkBeforeItsSuspension(t *testing.T) {
	for _, mix := range []versionMix{allV1, allV2} {
		require.Zero(t, measureTimeWithoutRoute(buildCutBesideSlowerPath(mix)))
	}
	runInEachMix(t, buildCutBesideSlowerPath, func(o outcome) {
		o.requireTransitions("x", 1, 1)
		require.Less(o, o.getTransitions("D", "y")[0], 7500*time.Millisecond)
	})
}

// The new publication's route moves between the two paths more often than a takeover could complete on either.
func TestReroutesDoNotPostponeATakeover(t *testing.T) {
	for firstCutTime := 7000; firstCutTime < 9000; firstCutTime += 400 {
		s := newScript("A-G:250 A-H:350 H-K:300 K-G:5 G-N:5 N-K:5", alternating).publish(0, "N", "x").publish(8000, "A", "x")
		for cutTime := firstCutTime; cutTime < 22000; cutTime += 2600 {
			s = s.cut(cutTime, "A", "G").heal(cutTime+1100, "A", "G")
		}
		runScript(t, s.build(30000), func(o outcome) {
			o.requireTransitions("x", 3, 3, "N")
			require.Less(o, o.getTransitions("N", "x")[2], 12*time.Second)
		})
	}
}
