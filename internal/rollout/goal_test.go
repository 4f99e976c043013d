package rollout

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/fleet"
	"github.com/relaymesh/relaymesh/internal/source"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestRollbackRevertsAnUpgradeThatLaterRunsHaveContinued(t *testing.T) {
	for name, changes := range map[string][]func(*Options){
		"check of the version": {func(*Options) {}, func(o *Options) { o.Expected.Version = "new" }},
		"change of protocol":   {func(o *Options) { o.Expected.Protocol = "v2" }, func(o *Options) { o.Expected.Protocol = "v1" }},
		"skipped relay": {
			func(o *Options) { o.SkipPatterns = []string{"g00"} },
			func(o *Options) { o.Command, o.Expected.Version = []string{"other"}, "new" },
			func(o *Options) { o.Expected = Build{"new", "v2"} },
		},
	} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			for _, change := range changes {
				run := m.newRollout("new")
				change(&run.Options)
				require.NoError(t, run.ReplaceRelays(t.Context()), name)
			}
			require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()), name)
			require.Contains(t, m.output.String(), "20 relays: 20 with old v1", name)
		})
	}
}

func TestRollbackRevertsAnUpgradeWhoseContinuationHasStoppedAtItsCanary(t *testing.T) {
	for _, skipPatterns := range [][]string{nil, {"e00.00"}} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			upgrade := m.newRollout("new")
			upgrade.Options.SkipPatterns = skipPatterns
			require.NoError(t, upgrade.ReplaceRelays(t.Context()))
			continuation := m.newRollout("new")
			continuation.Options.Expected.Protocol = "v2"
			m.setDefects("command fails")
			require.Error(t, continuation.ReplaceRelays(t.Context()))
			m.setDefects("")
			require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()))
			require.Contains(t, m.output.String(), "20 relays: 20 with old v1")
		})
	}
}

func TestRollbackRevertsAnUpgradeAfterAnotherCommandHasFailedAtItsCanary(t *testing.T) {
	for name, testCase := range map[string]struct {
		firstAddresses  []string
		expectedVersion string
	}{"second stage": {firstAddresses: []string{"g00"}}, "stated version": {expectedVersion: "old"}} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			first := m.newRollout("new")
			first.Options.OnlyAddresses = testCase.firstAddresses
			require.NoError(t, first.ReplaceRelays(t.Context()))
			second := m.newRollout("new")
			second.Options.Command = []string{"second"}
			m.setDefects("command fails")
			require.Error(t, second.ReplaceRelays(t.Context()))
			m.setDefects("")
			rollback := m.newRollout("old")
			rollback.Options.Expected.Version = testCase.expectedVersion
			require.NoError(t, rollback.ReplaceRelays(t.Context()))
			require.Empty(t, m.listNames("new"), name)
		})
	}
}

func (m *modelFleet) setDefects(defect string) {
	for _, relay := range m.relays {
		relay.defect = defect
	}
}

func TestRollbackRevertsOnlyTheLatestOfTwoUpgrades(t *testing.T) {
	for _, version := range []string{"next", "new"} { // The second command changes only the configuration.
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()))
			second := m.newRollout(version)
			second.Options.Command, second.Options.OnlyPatterns = []string{"second"}, []string{"g00"}
			require.NoError(t, second.ReplaceRelays(t.Context()))
			rollback := m.newRollout("new")
			rollback.Options.IsRollback = true
			require.NoError(t, rollback.ReplaceRelays(t.Context()))
			require.Equal(t, [][]string{{"g00"}}, m.batches)
		})
	}
}

func TestRollbackToAVersionRevertsItsUpgradeAfterAnyOtherRuns(t *testing.T) {
	changeConfiguration := func(*Options) {}
	rollBack := func(o *Options) { o.IsRollback = true }
	for name, changes := range map[string][]func(*Options){
		"three changes":            {changeConfiguration, changeConfiguration, changeConfiguration},
		"rollback of a change":     {changeConfiguration, rollBack},
		"change after a rollback":  {changeConfiguration, rollBack, changeConfiguration},
		"rollback that has failed": {changeConfiguration, func(o *Options) { o.IsRollback, o.ReadyTimeout = true, 0 }},
	} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			m.relays["e00.00"].build.Version = "untouched"
			upgrade := m.newRollout("new")
			upgrade.Options.SkipPatterns = []string{"e00.00"}
			require.NoError(t, upgrade.ReplaceRelays(t.Context()), name)
			for index, change := range changes {
				run := m.newRollout("new")
				run.Options.Command, run.Options.SkipPatterns = []string{"change", strconv.Itoa(index)}, []string{"e*", "g01", "g02", "g03"}
				change(&run.Options)
				err := run.ReplaceRelays(t.Context())
				require.Equal(t, run.Options.ReadyTimeout == 0, err != nil, "%s: %v", name, err)
			}
			rollback := m.newRollout("old")
			rollback.Options.Expected.Version = "old"
			require.NoError(t, rollback.ReplaceRelays(t.Context()), name)
			require.Contains(t, m.output.String(), "19 with old v1", name)
			require.Equal(t, []string{"e00.00"}, m.listNames("untouched"), name)
		})
	}
}

func TestRollbackToAVersionRevertsTheLaterUpgradesToo(t *testing.T) {
	for _, isPatchReverted := range []bool{false, true} {
		runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
			upgrade := m.newRollout("new")
			upgrade.Options.Expected.Protocol = "v2"
			require.NoError(t, upgrade.ReplaceRelays(t.Context()))
			patch := m.newRollout("next")
			patch.Options.OnlyPatterns = []string{"g00"}
			require.NoError(t, patch.ReplaceRelays(t.Context()))
			if isPatchReverted {
				rollback := m.newRollout("new")
				rollback.Options.IsRollback = true
				require.NoError(t, rollback.ReplaceRelays(t.Context()))
			}
			rollback := m.newRollout("old")
			rollback.Options.Expected.Version = "old"
			require.NoError(t, rollback.ReplaceRelays(t.Context()))
			require.Contains(t, m.output.String(), "20 relays: 20 with old v1")
		})
	}
}

func TestRollbackToAVersionRevertsAnUpgradeThatFailedAfterItsRestart(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e01.03"].defect = "lacks the table"
		upgrade := m.newRollout("new")
		upgrade.Options.MaxFailureCount = 1
		require.ErrorIs(t, upgrade.ReplaceRelays(t.Context()), ErrIncomplete)
		m.setDefects("")
		change := m.newRollout("new")
		change.Options.Command, change.Options.OnlyPatterns = []string{"change"}, []string{"g00"}
		require.NoError(t, change.ReplaceRelays(t.Context()))
		rollback := m.newRollout("old")
		rollback.Options.Expected.Version = "old"
		require.NoError(t, rollback.ReplaceRelays(t.Context()))
		require.Empty(t, m.listNames("new"))
	})
}

func TestRollbackWithoutARecordedRelayFails(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.savedState = []byte(`{"format_version":1,"goal":{"command":["deploy","new"],"expected":{"version":"new"}},"finished":true,"relays":{}}`)
		require.ErrorIs(t, m.newRollout("old").ReplaceRelays(t.Context()), errNothingToRollBack)
	})
}

func TestRollbackLeavesACordonedRelayOut(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()))
		m.relays["e00.00"].isCordoned = true
		require.ErrorIs(t, m.newRollout("old").ReplaceRelays(t.Context()), ErrIncomplete)
		require.NotContains(t, slices.Concat(m.batches...), "e00.00")
	})
}

func TestUpgradeAfterOneInStagesKeepsTheProtocolAndIsRolledBack(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		for _, pattern := range []string{"e*", "g*"} {
			stage := m.newRollout("new")
			stage.Options.OnlyPatterns, stage.Options.Expected.Protocol = []string{pattern}, "v2"
			require.NoError(t, stage.ReplaceRelays(t.Context()))
		}
		require.NoError(t, m.newRollout("next").ReplaceRelays(t.Context()))
		require.Contains(t, m.output.String(), "20 with next v2")
		rollback := m.newRollout("new")
		rollback.Options.IsRollback = true
		require.NoError(t, rollback.ReplaceRelays(t.Context()))
		require.Contains(t, m.output.String(), "20 with new v2")
	})
}

func TestExpectedVersionSparesTheRelaysOfATrial(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		trial := m.newRollout("new")
		trial.Options.OnlyAddresses = []string{"g00"}
		require.NoError(t, trial.ReplaceRelays(t.Context()))
		require.Equal(t, []string{"g00"}, m.listNames("new"))
		upgrade := m.newRollout("new")
		upgrade.Options.Expected.Version = "new"
		require.NoError(t, upgrade.ReplaceRelays(t.Context()))
		require.Len(t, slices.Concat(m.batches...), 19)
		require.NoError(t, m.newRollout("old").ReplaceRelays(t.Context()))
		require.Empty(t, m.listNames("new"))
	})
}

func TestRollbackRestoresASuccessorThatHasCrashed(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.handleBatch = func([]string) error {
			if m.relays["e00.00"].defect = "does not start"; m.deployVersion == "new" {
				return errors.New("alerts are firing")
			}
			return nil
		}
		require.Error(t, m.newRollout("new").ReplaceRelays(t.Context()))
		rollback := m.newRollout("old")
		require.Equal(t, []string{"e00.00", "g00", "g01"}, rollback.State.ExtendSeeds([]string{"e00.00"}, false))
		require.Equal(t, []string{"unrelated", "e00.00"}, rollback.State.ExtendSeeds([]string{"unrelated"}, true))
		require.NoError(t, rollback.ReplaceRelays(t.Context()))
		require.Empty(t, m.listNames("new"))
	})
}

func TestUpgradeAfterAnIncompleteOneIsRolledBackByItself(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.00"].isDead = true
		require.ErrorIs(t, m.newRollout("new").ReplaceRelays(t.Context()), ErrIncomplete)
		trial := m.newRollout("next")
		trial.Options.OnlyPatterns = []string{"g00", "g01"}
		require.NoError(t, trial.ReplaceRelays(t.Context()))
		for _, address := range []string{"g00", "g01"} {
			rollback := m.newRollout("new")
			rollback.Options.IsRollback, rollback.Options.OnlyAddresses = true, []string{address}
			require.NoError(t, rollback.ReplaceRelays(t.Context()))
			require.Equal(t, [][]string{{address}}, m.batches)
		}
	})
}

func TestRelayWhoseSourceFailsIsNotRestarted(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e00.03"].sources = []source.Status{{Digest: "loaded", Error: "HTTP 503"}}
		require.ErrorIs(t, m.newRollout("new").ReplaceRelays(t.Context()), ErrIncomplete)
		require.Equal(t, []string{"e00.03"}, m.listNames("old"))
		require.Contains(t, m.output.String(), "its source fails")
	})
}

func TestRollbackRestoresAFleetThatIsDown(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		require.NoError(t, m.newRollout("new").ReplaceRelays(t.Context()))
		m.setDefects("does not start")
		testsupport.ExpectFailure(t, m.newRollout("old").ReplaceRelays(t.Context()))
	})
}

func TestNextRolloutReportsARelayThatAFinishedOneHasLeftDown(t *testing.T) {
	runOnTwoRegions(t, func(t *testing.T, m *modelFleet) {
		m.relays["e01.03"].defect = "does not start"
		first := m.newRollout("new")
		first.Options.MaxFailureCount = 1
		require.ErrorIs(t, first.ReplaceRelays(t.Context()), ErrIncomplete)
		second := m.newRollout("next")
		second.Options.Expected.Version = "next"
		second.Fleet = changedFleet{m, func(relays []fleet.Relay) []fleet.Relay { // Its restarted neighbors have forgotten it.
			for index := range relays {
				relays[index].Peers = slices.DeleteFunc(relays[index].Peers, func(peer admin.Peer) bool { return peer.Name == "e01.03" })
			}
			return slices.DeleteFunc(relays, func(relay fleet.Relay) bool { return relay.Address == "e01.03" })
		}}
		require.ErrorIs(t, second.ReplaceRelays(t.Context()), ErrIncomplete)
		require.Contains(t, m.output.String(), "not replaced: e01.03: does not answer")
	})
}
