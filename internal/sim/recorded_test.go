package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// runRecordedSchedules runs each schedule in testdata/recorded/directory with its own seed
// and the following ones, because any change of the core can make a single seed pass by chance.
func runRecordedSchedules(t *testing.T, directory string, seedCount int, checkViolation func(t *testing.T, violation error)) {
	entries, err := os.ReadDir(filepath.Join("testdata", "recorded", directory))
	require.NoError(t, err)
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), ".jsonl")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkViolation(t, findFailingSeed(t, filepath.Join("recorded", directory, name), seedCount))
		})
	}
}

func TestRecordedSchedulesPass(t *testing.T) {
	runRecordedSchedules(t, "passing", 40, func(t *testing.T, violation error) { require.NoError(t, violation) })
}

// Each of these schedules fails with at least 0.3% of its seeds. The search ends at the first, and is long enough for any change of the core that is no fix.
func TestRecordedSchedulesOfKnownIssues(t *testing.T) {
	runRecordedSchedules(t, "open", 3000, func(t *testing.T, violation error) { testsupport.ExpectFailure(t, violation) })
}

// The name ends 4.4 s after its publisher has left, as condition 3 allows. The checker counts from the cut, since it takes no draining origin for reachable.
func TestCheckerAcceptsEvidenceFromADrainingOriginAfterACut(t *testing.T) {
	recorded := readRunnableSchedule(t, filepath.Join("testdata", "recorded", "heal-during-a-drain.jsonl"))
	const seedCount = 300
	failingSeeds := runBatch(func(seed uint64) Schedule { return Schedule{Seed: seed, Trace: recorded.Trace} }, seedCount, seedCount).failingSeeds
	var violation error
	if seeds := failingSeeds[check.Stale]; len(seeds) > 0 {
		violation = fmt.Errorf("the seeds %v have a stale name", seeds)
	}
	delete(failingSeeds, check.Stale)
	require.Empty(t, failingSeeds)
	testsupport.ExpectFailure(t, violation)
}

func TestTakeoverStartsNoNameAfterBothDepartures(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "recorded/takeover-before-both-departures", 500))
}

// findDelayedEnd describes the runs in which an end that waits in its client passes a gate, or that have a violation. It returns nil for none.
func findDelayedEnd(generate func(seed uint64) Schedule, seedCount int) error {
	summary := runBatch(generate, seedCount, seedCount)
	if seeds := summary.conditionalSeeds[delayedEndCondition]; len(seeds)+len(summary.failingSeeds) > 0 {
		return fmt.Errorf("the seeds %v start a publication after its client has ended it, and the violations are %v", seeds, summary.failingSeeds)
	}
	return nil
}

// A client ends its name before a relay's gate, and that end is delayed. The origin's gate is earlier, much later, or absent.
func TestDelayedEndPassesNoGateOfAnyRelay(t *testing.T) {
	t.Parallel()
	require.NoError(t, findDelayedEnd(generateLostEnd, 3000))
}

// The name has no other publisher, so its origin asks for no confirmation when the lease expires at a paused relay.
func TestDelayedEndPassesNoGateThatAnExpiredLeaseHasSet(t *testing.T) {
	recorded := readRunnableSchedule(t, filepath.Join("testdata", "recorded", "delayed-end-of-an-only-publisher.jsonl"))
	testsupport.ExpectFailure(t, findDelayedEnd(func(seed uint64) Schedule { return Schedule{Seed: seed, Trace: recorded.Trace} }, 20))
}
