package sim

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// findFailingSeed returns a violation in seedCount runs of a schedule in testdata, or nil.
func findFailingSeed(t *testing.T, name string, seedCount int) error {
	schedule := readRunnableSchedule(t, filepath.Join("testdata", name+".jsonl"))
	generate := func(offset uint64) Schedule { return Schedule{Seed: schedule.Seed + offset, Trace: schedule.Trace} }
	return findFirstFailure(generate, seedCount)
}

// findFirstFailure describes the first of count schedules that has a violation, or returns nil.
// runBatch starts them in order and finishes each, so the result does not depend on the number of its workers.
func findFirstFailure(generate func(index uint64) Schedule, count int) error {
	indexes := slices.Concat(slices.Collect(maps.Values(runBatch(generate, count, 1).failingSeeds))...)
	if len(indexes) == 0 {
		return nil
	}
	schedule := generate(slices.Min(indexes))
	result := Run(schedule, Options{})
	return fmt.Errorf("seed %d has %d violations, of which the first is %v, and needs the allowances %v",
		schedule.Seed, len(result.Violations), result.Violations[0], result.Conditions)
}

func TestRelayWithoutARouteSeeksOneForItsSupplier(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "supplier-asks-relay-without-route", 200))
}

func TestReleaseBeyondTheDeepestTreeLearnsThatADrainHasEnded(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "drain-flag-beyond-the-deepest-tree", 10))
}

// The origin's first paths from the distant relays have fewer hops than the faster ones that follow.
func TestOriginRequestsFewestHopsAfterItsPathHasImproved(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "recorded/passing/general-32831384", 100))
}

// The same with relays of version 0.3. Without that request, the first failure is beyond the seeds of TestRecordedSchedulesPass.
func TestOriginRequestsFewestHopsAfterItsPathHasImprovedInAMixedMesh(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "recorded/passing/general-42002537", 150))
}

// About one seed in 200 fails. The search ends at the first, and is long enough for any change of the core that is no fix.
func TestStartAtTheHopLimitIsTimely(t *testing.T) {
	testsupport.ExpectFailure(t, findFailingSeed(t, "late-starts/hop-limit", 5000))
}

// The stall prolongs the timeouts of r1's links, and the other path to r4 has 16 links.
func TestStartIsTimelyWhenARelayStallsAndIsKilled(t *testing.T) {
	s := newScript(formatLine(20, 58)+"r19-r0:58", allV2).publish(0, "r0", "x").pause(8000, "r1").resume(8900, "r1").kill(9000, "r1")
	for index := range 30 {
		s.publish(8000+100*index, "r0", fmt.Sprint("new/", index))
	}
	runScript(t, s.build(16_000), nil)
}

func TestStartAfterTwoSilentFailuresIsTimely(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "late-starts/two-faults", 500))
}

// About one seed in 300 fails. The search ends at the first, and is long enough for any change of the core that is no fix.
func TestStartAfterACutOfALongPathThroughTheReleaseIsTimely(t *testing.T) {
	testsupport.ExpectFailure(t, findFailingSeed(t, "late-starts/cut-of-a-long-path", 6000))
}

// The round trips of path and publisher and a tick take almost the whole 3 s, so about 0.5% of the seeds fail.
// With two probes a second and two repetitions of each answer, 8% and 5% do.
func TestStartAfterACutOfALongPathThroughTheReleaseIsRarelyLate(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("the schedules need the build tag release")
	}
	const seedCount, maxFailureCount = 400, 9
	for _, familySeed := range []uint64{2849, 3288} {
		recorded := generateShortCut(familySeed)
		summary := runBatch(func(seed uint64) Schedule { return Schedule{Seed: seed, Trace: recorded.Trace} }, seedCount, seedCount)
		failingSeeds := slices.Concat(slices.Collect(maps.Values(summary.failingSeeds))...)
		require.LessOrEqual(t, len(failingSeeds), maxFailureCount, "short-cut %d", familySeed)
	}
}

// With a probe every two ticks, the publisher stays slow for good with about one seed in 400, such as the first.
func TestProbesLetASlowPublisherOfTheReleaseRecover(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("the schedule needs the build tag release")
	}
	recorded := generateSlowStandby(1857)
	generate := func(offset uint64) Schedule { return Schedule{Seed: recorded.Seed + offset, Trace: recorded.Trace} }
	require.NoError(t, findFirstFailure(generate, 100))
}

func TestStartDuringALossyReconnectionIsTimely(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "late-starts/reconnection", 500))
}

func TestShortCutAfterAnotherFaultCausesNoFalseEnd(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "recorded/overlapping-faults", 2000))
}

// The first stamp from the detour is less than a tick newer than the last one of the broken route.
func TestSmallGainFromADetourOutlastsASecondCut(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "recorded/passing/second-cut-70011883", 500))
}

// Without frames between the heartbeats, 14 of 100 seeds fail.
func TestShortCutBehindTheReleaseRarelyCausesAFalseEnd(t *testing.T) {
	const seedCount, maxFailureCount = 100, 5
	schedule := readRunnableSchedule(t, "testdata/recorded/short-cut-behind-release.jsonl")
	failureCount := 0
	for range seedCount {
		failureCount += min(1, len(Run(schedule, Options{}).Violations))
		schedule.Seed++
	}
	require.LessOrEqual(t, failureCount, maxFailureCount)
}

func TestShortCutBehindTheReleaseCausesNoFalseEnd(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "recorded/short-cut-behind-release", 500))
}

func TestStartAfterACutOfALongPathWithASlowPublisherIsTimely(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "late-starts/slow-publisher", 500))
}
