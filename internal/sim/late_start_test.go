package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// findFailingSeed returns the first violation in seedCount runs of a schedule in testdata, or nil.
func findFailingSeed(t *testing.T, name string, seedCount int) error {
	schedule := readRunnableSchedule(t, filepath.Join("testdata", name+".jsonl"))
	for range seedCount {
		if result := Run(schedule, Options{}); len(result.Violations) > 0 {
			return fmt.Errorf("seed %d has the violations %v, and needs the allowances %v", schedule.Seed, result.Violations, result.Conditions)
		}
		schedule.Seed++
	}
	return nil
}

func TestRelayWithoutARouteSeeksOneForItsSupplier(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "supplier-asks-relay-without-route", 200))
}

func TestReleaseBeyondTheDeepestTreeLearnsThatADrainHasEnded(t *testing.T) {
	require.NoError(t, findFailingSeed(t, "drain-flag-beyond-the-deepest-tree", 10))
}

func TestStartAtTheHopLimitIsTimely(t *testing.T) {
	testsupport.ExpectFailure(t, findFailingSeed(t, "late-starts/hop-limit", 500))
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
