package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// findFailingSeed returns a violation in seedCount runs of a schedule in testdata, or nil.
func findFailingSeed(t *testing.T, name string, seedCount int) error {
	schedule := readRunnableSchedule(t, filepath.Join("testdata", name+".jsonl"))
	generate := func(offset uint64) Schedule { return Schedule{Seed: schedule.Seed + offset, Trace: schedule.Trace} }
	for _, offsets := range runBatch(generate, seedCount, 1).failingSeeds {
		result := Run(generate(offsets[0]), Options{})
		return fmt.Errorf("seed %d has the violations %v, and needs the allowances %v", schedule.Seed+offsets[0], result.Violations, result.Conditions)
	}
	return nil
}

func TestRelayWithoutARouteSeeksOneForItsSupplier(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "supplier-asks-relay-without-route", 200))
}

func TestReleaseBeyondTheDeepestTreeLearnsThatADrainHasEnded(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "drain-flag-beyond-the-deepest-tree", 10))
}

// One or two seeds in 1,000 fail, and any change of the core selects others.
func TestStartAtTheHopLimitIsTimely(t *testing.T) {
	testsupport.ExpectIntermittentFailure(t, findFailingSeed(t, "late-starts/hop-limit", 500))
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

func TestStartAfterACutOfALongPathThroughTheReleaseIsTimely(t *testing.T) {
	testsupport.ExpectFailure(t, findFailingSeed(t, "late-starts/cut-of-a-long-path", 500))
}

// Few seeds lose enough packets of the handshake, and any change of the core selects others.
func TestStartDuringALossyReconnectionIsTimely(t *testing.T) {
	testsupport.ExpectIntermittentFailure(t, findFailingSeed(t, "late-starts/reconnection", 500))
}

func TestShortCutAfterAnotherFaultCausesNoFalseEnd(t *testing.T) {
	t.Parallel()
	require.NoError(t, findFailingSeed(t, "recorded/overlapping-faults", 2000))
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
