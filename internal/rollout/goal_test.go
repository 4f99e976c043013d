package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
