package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// nextHop is a relay's next hop for the name x from a time on.
type nextHop struct {
	since time.Duration
	name  string
}

// listNextHops requires that schedule passes, and returns the changes of a relay's next hop before the epilogue.
func listNextHops(t *testing.T, schedule Schedule, relay string) (changes []nextHop) {
	t.Helper()
	result := Run(schedule, Options{inspectProcess: func(p *process) {
		if p.name != relay || p.simulation.now >= schedule.Trace.GetDuration() {
			return
		}
		if hops, _ := findAnnounced(p.core.inspectName([]byte("x"))).getRoute(); len(hops) > 0 {
			if name := p.simulation.getRelayName(hops[len(hops)-1]); len(changes) == 0 || changes[len(changes)-1].name != name {
				changes = append(changes, nextHop{p.simulation.now, name})
			}
		}
	}})
	require.Empty(t, result.Violations, "seed %d", schedule.Seed)
	return changes
}

func requireFinalNextHop(t *testing.T, schedule Schedule, relay, expected string) {
	t.Helper()
	for schedule.Seed = range seedsPerScript {
		changes := listNextHops(t, schedule, relay)
		require.Greater(t, len(changes), 1, "the route has not changed with the seed %d", schedule.Seed)
		require.Equal(t, expected, changes[len(changes)-1].name, "seed %d has the next hops %v", schedule.Seed, changes)
	}
}

func TestRouteLeavesABackupLinkBesideTheRelease(t *testing.T) {
	for links, expected := range map[string]string{
		"r0-r3:100 r0-r1:5 r1-r2:5 r2-r3:5":                    "r2",
		"r0-r3:100 r0-r1:80 r1-r4:80 r4-r2:80 r2-r5:5 r5-r3:5": "r5",
	} {
		s := newScript(links, allV2).withRelease(t, 2)
		s.Links[0].IsBackup = true
		requireFinalNextHop(t, s.publish(2000, "r0", "x").stop(6000, "r1").start(12_000, "r1").build(40_000), "r3", expected)
	}
}

func TestRouteLeavesABackupLinkBesideALongPathOfTheRelease(t *testing.T) {
	s := newScript("r0-r4:20 "+formatLine(5, 200), allV2).withRelease(t, 1, 2, 3)
	s.Links[0].IsBackup = true
	requireFinalNextHop(t, s.publish(2000, "r0", "x").cut(6000, "r0", "r1").heal(14_000, "r0", "r1").build(30_000), "r4", "r3")
}

// Each outage makes the fastest path exceed the hop limit, and the second one follows the return to that path.
func TestRouteLeavesABackupLinkAfterTwoOutagesAtTheHopLimit(t *testing.T) {
	for _, leafBuild := range []string{"current", "release"} {
		t.Run(leafBuild, func(t *testing.T) {
			s := newScript("r0-r4:100 "+formatLine(18, 2)+"r8-r13:2 r4-r18:2", allV2)
			if s.Links[0].IsBackup = true; leafBuild == "release" {
				s.withRelease(t, 18)
			}
			s.publish(3000, "r0", "x").cut(6000, "r8", "r13").heal(11_000, "r8", "r13").cut(28_000, "r8", "r13").heal(33_000, "r8", "r13")
			requireFinalNextHop(t, s.build(70_000), "r4", "r3")
		})
	}
}

func TestRoutesRarelyReturnToALinkWithHeavyLoss(t *testing.T) {
	const seedCount, maxReturnCount = 100, 100
	s := newScript("A-B:5 B-C:50 C-A:50", allV2).publish(0, "A", "x")
	schedule, returnCount := s.addEvent(2000, newLossEvent(0, 0, 1, 0.5)).build(60_000), 0
	for schedule.Seed = range seedCount {
		for _, change := range listNextHops(t, schedule, "B") {
			if change.name == "A" && change.since > 10*time.Second {
				returnCount++
			}
		}
	}
	require.LessOrEqual(t, returnCount, maxReturnCount)
}

func TestRouteReturnsToTheFastestPathBehindABackupLink(t *testing.T) {
	s := newScript("O-G:2 G-A:2 A-V:2 G-B:100 B-V:100", allV2)
	s.Links[0].IsBackup = true
	requireFinalNextHop(t, s.publish(2000, "O", "x").stop(6000, "A").start(12_000, "A").build(25_000), "V", "A")
}

func TestRouteAvoidsABackupLinkBehindFourOthers(t *testing.T) {
	s := newScript(formatLine(6, 2)+"r4-A:2 A-r5:2", allV2)
	for index := range 5 {
		s.Links[index].IsBackup = true
	}
	var violation error
	if violations := Run(s.publish(2000, "r0", "x").build(12_000), Options{}).Violations; len(violations) > 0 {
		violation = fmt.Errorf("the schedule has the violations %v", violations)
	}
	require.NoError(t, violation)
}

func TestRouteStaysOnABackupLinkWhileThePreferredLinkFlaps(t *testing.T) {
	s := newScript("O-V:40 O-A:40 A-V:40", allV2).publish(2000, "O", "x")
	s.Links[2].IsBackup = true
	for index := range 7 {
		s.cut(6000+index*3400, "O", "V").heal(7900+index*3400, "O", "V")
	}
	var violation error
	if changes := listNextHops(t, s.build(29_500), "V"); len(changes) > 2 {
		violation = fmt.Errorf("the next hops are %v, expected O and then A", changes)
	}
	require.NoError(t, violation)
}
