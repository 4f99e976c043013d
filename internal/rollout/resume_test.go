package rollout

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

func TestInterruptedRunKeepsTheResultOfItsCommand(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.00"].defect = "command restores"
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorContains(t, m.newRollout("new").ReplaceRelays(ctx), "interrupted")
		require.Equal(t, "exit status 1", m.newRollout("new").State.Records["e00.00"].Failure)
	})
}

func TestRestartWithoutAResultOrAnotherVersionIsDeployedAgain(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.00"].defect = "command restores"
		m.runUntilKilled(time.Second)
		require.ErrorContains(t, m.newRollout("new").ReplaceRelays(t.Context()), "the canary has failed")
		require.Equal(t, [][]string{{"e00.00"}}, m.batches)
	})
}

func TestNoCommandStartsBesideOneThatHasOutlastedAKillAndItsTimeout(t *testing.T) {
	for _, version := range []string{"new", "old"} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			m.relays["e00.00"].defect = "command hangs"
			m.runUntilKilled(time.Second)
			require.ErrorContains(t, m.newRollout(version).ReplaceRelays(t.Context()), "e00.00, process 1, has exceeded --deploy-timeout")
			require.Empty(t, m.batches)
		})
	}
}

func TestSilentRelaysAreNotTakenForStoppedOnes(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		trial := m.newRollout("new")
		trial.Options.OnlyPatterns = []string{"e01.*"}
		require.NoError(t, trial.ReplaceRelays(t.Context()))
		for _, name := range append(m.listNames("new"), "g02", "g03") {
			m.relays[name].isUnreachable = true
		}
		require.ErrorContains(t, m.newRollout("new").ReplaceRelays(t.Context()), "have become unhealthy")
		require.ErrorIs(t, m.newRollout("new").ReplaceRelays(t.Context()), ErrIncomplete)
		require.NotContains(t, slices.Concat(m.batches...), "e01.00")
	})
}

func TestRelaysThatMayRunBehindAPartitionAreRepairedOneAtATime(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.handleBatch = func([]string) error {
			for _, name := range m.listNames("new") {
				m.relays[name].defect, m.relays[name].isUnreachable = "does not start", true
			}
			return nil
		}
		upgrade := m.newRollout("new")
		upgrade.Options.CanaryCount = 0
		require.ErrorContains(t, upgrade.ReplaceRelays(t.Context()), "have become unhealthy")
		require.Error(t, m.newRollout("old").ReplaceRelays(t.Context()))
		require.Equal(t, [][]string{{"e00.00"}}, m.batches)
	})
}

func TestDeadRelayRemainsAfterItsNeighborsHaveForgottenIt(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.00"].isDead = true
		for range 2 {
			require.ErrorIs(t, m.newRollout("new").ReplaceRelays(t.Context()), ErrIncomplete)
			require.Contains(t, m.output.String(), "not replaced: e00.00: does not answer")
		}
	})
}

func TestRelayThatWasRevertedBetweenTwoRunsIsReplacedAgain(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()))
		m.relays["e00.00"].build.Version = "old"
		require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()))
		require.Empty(t, m.listNames("old"))
	})
}

func TestSpareLinkOfADNSNameIsNotExpectedAfterARestart(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["g00"].spareName = "g02"
		require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()), m.output.String())
	})
}

func TestRelayThatLosesAllLinksOfADNSNameFails(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		for name, relay := range m.relays {
			if name[0] == 'e' {
				relay.spareName, relay.defect = relay.peerNames[0], "lacks all entries"
			}
		}
		for range 2 { // The second run resumes.
			require.ErrorContains(t, m.newRollout("new").ReplaceRelays(t.Context()), "the canary has failed")
			require.Contains(t, m.output.String(), "has no working link")
			require.Len(t, m.listNames("new"), 1)
		}
	})
}

// Version 0.4.0 wrote the file, and was killed while it deployed its canary.
func TestStateOfAnEarlierReleaseOpensWhole(t *testing.T) {
	state, err := Directory("testdata/0.4.0").LoadState()
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/0.4.0/" + stateFileName)
	require.NoError(t, err)
	actual, err := json.Marshal(state)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
	require.True(t, state.adoptGoal(Goal{Command: []string{"./deploy", "./relaymesh-new"}}))
}

// changedFleet passes each crawl of a model through changeAnswers.
type changedFleet struct {
	*modelFleet
	changeAnswers func([]fleet.Relay) []fleet.Relay
}

func (f changedFleet) CrawlRelays(ctx context.Context) []fleet.Relay {
	return f.changeAnswers(f.modelFleet.CrawlRelays(ctx))
}

func TestRelayWithoutANameOfItsOwnPreventsSuccess(t *testing.T) {
	for expected, changeAnswers := range map[string]func([]fleet.Relay) []fleet.Relay{
		"not replaced: dead.test:4444": func(relays []fleet.Relay) []fleet.Relay {
			relays[0].Peers = append(relays[0].Peers, admin.Peer{Address: "dead.test:4444", State: admin.PeerConnecting})
			return relays
		},
		"both report the name g00": func(relays []fleet.Relay) []fleet.Relay {
			return append(relays, fleet.Relay{Address: "copy", Status: &admin.Status{Name: "g00"}})
		},
	} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			upgrade := m.newRollout("new")
			upgrade.Fleet = changedFleet{m, changeAnswers}
			err := upgrade.ReplaceRelays(t.Context())
			require.Error(t, err)
			require.Contains(t, m.output.String()+err.Error(), expected)
		})
	}
}
