package rollout

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runOnTwoRegions runs test in virtual time, on 16 edges and 4 gateways.
func runOnTwoRegions(t *testing.T, test func(t *testing.T, m *modelFleet)) {
	synctest.Test(t, func(t *testing.T) { test(t, newModelFleet(t, formatTiers(2, 8))) })
}

func TestUpgradeAndRollbackReplaceEachRelayOnceAsTheDryRunSays(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["g00"].build.Protocol = "v2"
		newUpgrade := func() *Rollout {
			upgrade := m.newRollout("new")
			upgrade.Options.Expected.Protocol = "v2"
			return upgrade
		}
		require.NoError(t, newUpgrade().PrintPlan(t.Context()))
		require.Contains(t, m.output.String(), "batch 1: 1 edge (canary): e00.00\n")
		require.Contains(t, m.output.String(), "batch 2: 4 edges: e00.01 e00.02 e01.00 e01.01\n")
		require.Empty(t, m.batches)
		require.JSONEq(t, "{}", string(m.savedState))

		require.NoError(t, newUpgrade().ReplaceRelays(t.Context()))
		require.Equal(t, [][]string{{"e00.00"}, {"e00.01", "e00.02", "e01.00", "e01.01"}}, m.batches[:2])
		require.ElementsMatch(t, m.listNames("new"), slices.Concat(m.batches...))
		require.Contains(t, m.output.String(), "20 relays replaced, 0 remaining; the fleet has 20 relays: 20 with new v2\n")

		require.NoError(t, newUpgrade().ReplaceRelays(t.Context()))
		require.Empty(t, m.batches)

		require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()))
		require.Equal(t, []string{"g00"}, m.batches[0])
		require.Len(t, slices.Concat(m.batches...), 20)
		require.Contains(t, m.output.String(), "the fleet has 20 relays: 19 with old v1, 1 with old v2\n")
	})
}

func TestDefectiveCanaryStopsTheRolloutAndIsRolledBackAlone(t *testing.T) {
	for defect, expectedFailure := range map[string]string{
		"command fails":    "exit status 1",
		"does not restart": "has not restarted",
		"does not start":   "does not answer",
		"is not ready":     `has the state "synchronizing"`,
		"lacks a link":     `has no working link to "g00"`,
		"lacks an entry":   `has no working link to "g00"`,
		"lacks the table":  "announces 500 broadcasts, expected 1000",
		"crashes":          "has restarted again",
	} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			m.relays["e00.00"].defect = defect
			upgrade := m.newRollout("new")
			upgrade.Options.MaxFailureCount = 5
			require.ErrorContains(t, upgrade.ReplaceRelays(t.Context()), "the canary has failed", defect)
			require.Contains(t, m.output.String(), "e00.00 failed: "+expectedFailure)
			require.Equal(t, [][]string{{"e00.00"}}, m.batches)
			if len(m.listNames("new")) > 0 {
				require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()), defect)
				require.Equal(t, [][]string{{"e00.00"}}, m.batches)
				require.Empty(t, m.listNames("new"))
			}
		})
	}
}

func TestSelectionOfFewerRelaysThanTheCanaryIsWatched(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.00"].defect = "crashes"
		trial := m.newRollout("new")
		trial.Options.CanaryCount, trial.Options.OnlyPatterns = 2, []string{"e00.00"}
		require.ErrorContains(t, trial.ReplaceRelays(t.Context()), "the canary has failed")
	})
}

func TestUnexpectedVersionFailsAndExpectedVersionIsNotRestarted(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["g00"].build.Version = "new"
		upgrade := m.newRollout("other")
		upgrade.Options.Expected.Version = "new"
		require.Error(t, upgrade.ReplaceRelays(t.Context()))
		require.Contains(t, m.output.String(), `e00.00 failed: runs version "other", expected "new"`)

		upgrade = m.newRollout("new")
		upgrade.Options.Expected.Version = "new"
		require.NoError(t, upgrade.ReplaceRelays(t.Context()))
		require.Len(t, m.listNames("new"), 20)
		require.NotContains(t, slices.Concat(m.batches...), "g00")

		require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()))
		require.Equal(t, []string{"g00"}, m.listNames("new"))
	})
}

func TestFailuresAreToleratedUpToTheLimitAndRetriedByTheNextRun(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.01"].defect, m.relays["e00.03"].defect = "command fails", "does not start"
		upgrade := m.newRollout("new")
		upgrade.Options.MaxFailureCount = 1
		require.ErrorContains(t, upgrade.ReplaceRelays(t.Context()), "2 relays failed, and --max-failures is 1")
		require.Len(t, m.batches, 3)

		upgrade = m.newRollout("new")
		upgrade.Options.MaxFailureCount = 2
		require.ErrorIs(t, upgrade.ReplaceRelays(t.Context()), ErrIncomplete)
		require.Equal(t, []string{"e00.01"}, m.listNames("old"))

		m.relays["e00.01"].defect, m.relays["e00.03"].defect = "", ""
		require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()))
		require.Equal(t, [][]string{{"e00.01", "e00.03"}}, m.batches)
	})
}

func TestDeadAndCordonedRelaysAreLeftOutAndTheOthersReplaced(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.00"].isDead, m.relays["e01.00"].isCordoned, m.relays["e01.01"].isHidden = true, true, true
		m.handleBatch = func([]string) error {
			m.relays["g02"].isDead = true
			return nil
		}
		require.ErrorIs(t, m.newRollout("new").ReplaceRelays(t.Context()), ErrIncomplete)
		require.Equal(t, []string{"e00.00", "e01.00", "e01.01", "g02", "g03"}, m.listNames("old"))
		for _, expected := range []string{
			"e00.00: does not answer", `e01.00: has the state "cordoned"`, "e01.01: has working links, but no admin address", "g03: its restart would disconnect",
		} {
			require.Contains(t, m.output.String(), "not replaced: "+expected)
		}

		upgrade := m.newRollout("new")
		upgrade.Options.AllowsDisruption, upgrade.Options.SkipPatterns = true, []string{"e*.0[01]", "g02"}
		require.NoError(t, upgrade.ReplaceRelays(t.Context()))
		require.Equal(t, [][]string{{"g03"}}, m.batches)
	})
}

func TestBadHealthStopsTheRolloutButNotItsRollback(t *testing.T) {
	for expectedError, harmFleet := range map[string]func(m *modelFleet) error{
		"alerts are firing": func(*modelFleet) error { return errors.New("alerts are firing") },
		"2 relays have become unhealthy, and --max-unhealthy allows 1: e00.00: does not answer; e00.01: has the state": func(m *modelFleet) error {
			m.relays["e00.00"].defect, m.relays["e00.01"].defect = "does not start", "is not ready"
			return nil
		},
		"e01.06: has restarted; e01.07: has restarted": func(m *modelFleet) error {
			m.relays["e01.06"].startTime, m.relays["e01.07"].startTime = time.Now().Add(-synchronizeDelay), time.Now().Add(-synchronizeDelay)
			return nil
		},
		"e01.06: does not answer; e01.07: does not answer": func(m *modelFleet) error {
			m.relays["e01.06"].isDead, m.relays["e01.07"].isDead = true, true
			return nil
		},
	} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			m.handleBatch = func([]string) error {
				if len(m.batches) == 2 && m.deployVersion == "new" {
					return harmFleet(m)
				}
				return nil
			}
			require.ErrorContains(t, m.newRollout("new").ReplaceRelays(t.Context()), expectedError)
			require.LessOrEqual(t, len(m.batches), 3)
			require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()), m.output.String())
			require.Empty(t, m.listNames("new"))
		})
	}
}

func TestRolloutThatIsKilledAtAnyTimeResumesWithoutASecondRestart(t *testing.T) {
	for killDelay := 100 * time.Millisecond; killDelay < 35*time.Second; killDelay += 1300 * time.Millisecond {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			m.runUntilKilled(killDelay)
			deployed := slices.Concat(m.batches...)

			resumed := m.newRollout("new")
			resumed.Options.CanaryDuration = 5 * time.Second
			require.NoError(t, resumed.ReplaceRelays(t.Context()), killDelay)
			require.Empty(t, m.listNames("old"), killDelay)
			require.ElementsMatch(t, m.listNames("new"), slices.Concat(append(m.batches, deployed)...), killDelay)
		})
	}
}

func TestNextBorderWaitsUntilTheExternalRelayHasDialedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelFleet(t, "a-b a-external b-external")
		upgrade := m.newRollout("new")
		upgrade.Options.CanaryCount = 0
		require.NoError(t, upgrade.ReplaceRelays(t.Context()))
		require.GreaterOrEqual(t, m.relays["b"].startTime.Sub(m.relays["a"].startTime), 10*time.Second+startDelay)
	})
}

func TestRolloutInStagesIsRolledBackAsAWhole(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		for _, pattern := range []string{"e00.*", "e01.*"} {
			upgrade := m.newRollout("new")
			upgrade.Options.OnlyPatterns = []string{pattern}
			require.NoError(t, upgrade.ReplaceRelays(t.Context()))
			require.Len(t, slices.Concat(m.batches...), 8)
		}
		require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()))
		require.Len(t, slices.Concat(m.batches...), 16)
	})
}

func TestPatternThatMatchesNoRelayIsRefused(t *testing.T) {
	m := newModelFleet(t, "a-b")
	for pattern, expectedError := range map[string]string{"c": `pattern "c" matches the name of no relay`, "[": "syntax error in pattern"} {
		upgrade := m.newRollout("new")
		upgrade.Options.SkipPatterns = []string{pattern}
		require.ErrorContains(t, upgrade.ReplaceRelays(t.Context()), expectedError)
		require.Empty(t, m.batches)
	}
}

func TestOneRelayThatDiesAfterItsReplacementIsReported(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.handleBatch = func([]string) error {
			m.relays["e00.01"].isDead = len(m.batches) > 2
			return nil
		}
		require.ErrorIs(t, m.newRollout("new").ReplaceRelays(t.Context()), ErrIncomplete)
		require.Contains(t, m.output.String(), "warning: unhealthy since their replacement: e00.01: does not answer")
	})
}
