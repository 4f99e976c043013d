package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// While r1 restarts, the release at r2 moves to the claim of r3. It leaves that only for one with fewer hops.
func TestRouteLeavesABackupLinkBesideTheRelease(t *testing.T) {
	const endTime = 40_000
	s := newScript("r0-r3:100 r0-r1:5 r1-r2:5 r2-r3:5", allV2).withRelease(t, 2)
	s.Links[0].IsBackup = true
	var routeBefore, routeAfter []string
	result := Run(s.publish(2000, "r0", "x").stop(6000, "r1").start(12_000, "r1").build(endTime), Options{inspectProcess: func(p *process) {
		if now := p.simulation.now; p.name == "r3" && now < toDuration(endTime) {
			hops, _ := findAnnounced(p.core.inspectName([]byte("x"))).getRoute()
			if routeAfter = p.simulation.getRelayNames(hops); now < toDuration(6000) {
				routeBefore = routeAfter
			}
		}
	}})
	require.Empty(t, result.Violations)
	require.Equal(t, []string{"r0", "r1", "r2"}, routeBefore)
	var violation error
	if !slices.Equal(routeBefore, routeAfter) {
		violation = fmt.Errorf("r3 uses the route %v, expected %v", routeAfter, routeBefore)
	}
	testsupport.ExpectFailure(t, violation)
}

// The workload is that of TestOverloadOnlyDelaysStarts, with every second relay still on the release, which also fails it alone.
func TestOverloadDuringAnUpgradeOnlyDelaysStarts(t *testing.T) {
	schedule := generateOverload(0)
	for index := 1; index < len(schedule.Trace.Relays); index += 2 {
		script{schedule.Trace}.withRelease(t, index)
	}
	s := newSimulation(schedule.Seed, appendEpilogue(schedule.Trace), Options{})
	s.runSchedule(never) // Run would repeat the schedule for each false end, to test the allowances.
	var violation error
	if counts := judgeTimeline(s.timeline, s.History.Observations, check.Options{}).ViolationCounts; counts[check.FalseEnd] > 0 {
		violation = fmt.Errorf("violations: %v", counts)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
