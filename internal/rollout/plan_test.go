package rollout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin/fleet"
)

var defaultLimits = Limits{MaxUnavailablePercent: 25}

// planBatches returns all batches, and the relays that are in none.
func planBatches(m *modelFleet, limits Limits, isRollback bool) (batches [][]string, remaining []string) {
	p := newPlanner(m.CrawlRelays(m.t.Context()))
	remaining = slices.Sorted(maps.Keys(p.relays))
	for batch := p.selectBatch(remaining, limits, isRollback); len(batch) > 0; batch = p.selectBatch(remaining, limits, isRollback) {
		batches = append(batches, batch)
		remaining = slices.DeleteFunc(remaining, func(name string) bool { return slices.Contains(batch, name) })
	}
	return batches, remaining
}

func TestTwoTiersTakeAQuarterOfEachRegionAndThenTheGateways(t *testing.T) {
	m := newModelFleet(t, formatTiers(13, 44))
	batches, remaining := planBatches(m, defaultLimits, false)
	require.Empty(t, remaining)
	var descriptions []string
	for _, batch := range batches {
		descriptions = append(descriptions, fmt.Sprint(len(batch), batch[0][:1]))
	}
	require.Equal(t, "143e 143e 143e 143e 6g 6g 6g 6g 1g 1g", strings.Join(descriptions, " "))
}

func TestDeadRelaysCountAsUnavailable(t *testing.T) {
	m := newModelFleet(t, formatTiers(1, 16))
	for _, name := range []string{"e00.00", "e00.01"} {
		m.relays[name].isDead = true
	}
	batches, _ := planBatches(m, defaultLimits, false)
	require.Equal(t, []string{"e00.02", "e00.03"}, batches[0])
}

func TestBatchMovesALimitedNumberOfPublicationsUnlessItHasOneRelay(t *testing.T) {
	p := newPlanner(newModelFleet(t, formatTiers(1, 8)).CrawlRelays(t.Context()))
	names := []string{"e00.00", "e00.01", "e00.02", "e00.03"}
	for index, count := range []int{40, 60, 70, 500} {
		p.relays[names[index]].Status.Counts.LocalPublications = count
	}
	limits := Limits{MaxUnavailablePercent: 100, MaxMoves: 100}
	require.Equal(t, names[:2], p.selectBatch(names, limits, false))
	require.Equal(t, names[2:3], p.selectBatch(names[2:], limits, false))
	require.Equal(t, names[3:], p.selectBatch(names[3:], limits, false))
}

func TestBordersOfOneExternalRelayRestartSeparatelyBetweenEdgesAndGateways(t *testing.T) {
	m := newModelFleet(t, formatTiers(1, 8)+" e00.00-external1 e00.01-external1 e00.02-external1 e00.02-external2 e00.03-external2")
	expected := [][]string{{"e00.04", "e00.05", "e00.06", "e00.07"}, {"e00.00", "e00.03"}, {"e00.01"}, {"e00.02"}, {"g00"}, {"g01"}}
	batches, _ := planBatches(m, Limits{MaxUnavailablePercent: 100}, false)
	require.Equal(t, expected, batches)
	batches, _ = planBatches(m, Limits{MaxUnavailablePercent: 100}, true)
	require.Equal(t, slices.Concat(expected[4:], expected[1:4], expected[:1]), batches)
}

func TestRelaysThatTheMeshNeedsAreInNoBatch(t *testing.T) {
	for name, testCase := range map[string]struct {
		links         string
		configure     func(relays map[string]*modelRelay)
		expectedNames string
	}{
		"cut vertex":        {links: "a-b b-c c-a c-d", expectedNames: "c"},
		"only border":       {links: "a-b b-c c-a c-external", expectedNames: "c"},
		"ring of 18":        {links: formatRing(18)},
		"no transit":        {"a-b b-c c-d d-a", func(relays map[string]*modelRelay) { relays["b"].noTransit = true }, "d"},
		"unknown policy":    {"a-b b-c c-d d-a", func(relays map[string]*modelRelay) { relays["b"].isHidden = true }, "d"},
		"dead relay":        {"a-b b-c c-d d-a", func(relays map[string]*modelRelay) { relays["b"].isDead = true }, "d"},
		"only idle relay":   {links: "a"},
		"only busy relay":   {"a", func(relays map[string]*modelRelay) { relays["a"].sessionCount = 1 }, "a"},
		"earlier partition": {links: "a-b b-c c-a x-y"},
	} {
		m := newModelFleet(t, testCase.links)
		if testCase.configure != nil {
			testCase.configure(m.relays)
		}
		_, remaining := planBatches(m, defaultLimits, false)
		require.Equal(t, testCase.expectedNames, strings.Join(remaining, " "), name)
	}
	batches, _ := planBatches(newModelFleet(t, formatRing(19)), defaultLimits, false)
	require.Empty(t, batches, "a ring of 19 is 17 hops across without any one relay")
}

// The reference is the analysis of `relaymesh mesh --stop`, which searches the paths from each relay.
func TestAnySubsetOfABatchCanStopAndNoRelayCanBeAdded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	checkedCount := 0
	for range 100 {
		relayCount := 4 + random.IntN(24)
		links := formatRing(relayCount)
		for range random.IntN(relayCount) {
			links += fmt.Sprintf(" r%02d-r%02d", random.IntN(relayCount), random.IntN(relayCount))
		}
		m := newModelFleet(t, links)
		m.relays["r00"].noTransit = random.IntN(2) == 0
		relays := m.CrawlRelays(t.Context())
		areAllSubsetsSafe := func(names []string) bool {
			for mask := range 1 << len(names) {
				subset := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return mask>>slices.Index(names, name)&1 == 1 })
				report, err := fleet.AnalyzeMesh(relays, subset)
				require.NoError(t, err)
				if report.Verdict != fleet.VerdictSafe && report.Verdict != fleet.VerdictUnknown {
					return false
				}
			}
			return true
		}
		if !areAllSubsetsSafe(nil) {
			continue
		}
		const maxBatchSize = 4
		p := newPlanner(relays)
		batch := p.selectBatch(slices.Collect(maps.Keys(p.relays)), Limits{MaxBatchSize: maxBatchSize, MaxUnavailablePercent: 100}, false)
		require.True(t, areAllSubsetsSafe(batch), "%v in%s", batch, links)
		for name := range p.relays {
			if len(batch) < maxBatchSize && !slices.Contains(batch, name) && (len(batch) == 0 || p.tiers[name] == p.tiers[batch[0]]) {
				require.False(t, areAllSubsetsSafe(append(slices.Clone(batch), name)), "%s can join %v in%s", name, batch, links)
			}
		}
		checkedCount++
	}
	require.Greater(t, checkedCount, 80)
}

func TestCordonedRelaysCountAsUnavailable(t *testing.T) {
	m := newModelFleet(t, formatTiers(1, 12))
	m.relays["e00.11"].isCordoned = true
	batches, _ := planBatches(m, defaultLimits, false)
	require.Equal(t, []string{"e00.00", "e00.01"}, batches[0])
}
