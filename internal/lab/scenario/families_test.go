package scenario

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func buildProductionGraph(t *testing.T, family string, overrides ...string) *graph {
	loaded, err := Load("production", append(overrides, "topology.family="+family))
	require.NoError(t, err)
	built, err := loaded.buildGraph()
	require.NoError(t, err)
	return built
}

func TestWorldFamiliesHaveTheirShapes(t *testing.T) {
	// The inclusive ranges of the most links of a relay, the link count and the diameter.
	for family, expected := range map[string][3][2]int{
		"tiered":     {{60, 100}, {1200, 1400}, {4, 8}},
		"flat":       {{8, 16}, {1600, 1800}, {5, 9}},
		"scale-free": {{35, 100}, {1750, 1800}, {4, 8}},
		"dense":      {{66, 100}, {19_000, 20_000}, {2, 3}},
		"deep":       {{4, 16}, {1100, 1500}, {16, 16}},
	} {
		for seed := range 3 {
			built := buildProductionGraph(t, family, fmt.Sprint("seed=", seed))
			diameter, disconnectedCount := computeDiameter(&trace.Trace{Relays: built.relays, Links: built.links}, nil, nil)
			require.Zero(t, disconnectedCount, family)
			maxLinkCount := len(slices.MaxFunc(built.neighbors, func(a, b []int) int { return len(a) - len(b) }))
			for index, actual := range []int{maxLinkCount, len(built.links), diameter} {
				require.True(t, actual >= expected[index][0] && actual <= expected[index][1], "%s: figure %d is %d", family, index, actual)
			}
			sizes, losses, jitters := make([]int, len(regionSites)), map[float64]bool{}, map[time.Duration]bool{}
			for _, site := range built.sites {
				sizes[site]++
			}
			for _, link := range built.links {
				losses[link.Loss], jitters[link.Jitter] = true, true
			}
			require.Len(t, built.relays, 600)
			require.Greater(t, slices.Max(sizes), 4*slices.Min(sizes))
			require.Greater(t, min(len(losses), len(jitters)), 20)
		}
	}
}

func TestTieredEdgesHaveTwoGatewaysAndOptionallyNoTransit(t *testing.T) {
	built := buildProductionGraph(t, "tiered", "topology.relays=1000", "topology.edge_transit=false")
	for index, relay := range built.relays {
		require.Equal(t, !slices.Contains(built.gateways, index), relay.NoTransit)
		require.LessOrEqual(t, len(built.neighbors[index]), maxGatewayLinks)
		if relay.NoTransit {
			require.Len(t, built.neighbors[index], 2)
			require.Subset(t, built.gateways, built.neighbors[index])
		}
	}
}

func TestEveryScenarioGeneratesOnEveryFamily(t *testing.T) {
	for _, name := range ListBuiltIn() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, family := range ListWorldFamilies() {
				loaded, err := Load(name, nil)
				require.NoError(t, err)
				require.NoError(t, loaded.SetFamily(family))
				if loaded.Topology.Relays > 100 {
					loaded.Topology.Relays, loaded.Workload = 100, Workload{}
					loaded.Events["ends"], loaded.Events["ends_and_starts"] = Event{Type: "storm"}, Event{Type: "storm"}
				}
				loaded.Workload.ChurnEndMS = 1000
				loaded.Workload.Broadcasts = max(loaded.Workload.Broadcasts, 1)
				generated, err := loaded.Generate()
				require.NoError(t, err, family)
				diameter, disconnectedCount := computeDiameter(generated, nil, nil)
				require.Zero(t, disconnectedCount, family)
				require.LessOrEqual(t, diameter, check.MaxHops, family)
			}
		})
	}
}

func TestUnevenWorkloadSpreadsStormsWithSilentLeavesAndStandbys(t *testing.T) {
	generated := generateTrace(t, "production-uneven", withoutSubscribers)
	var stormTimes []time.Duration
	silentCount := 0
	for _, event := range filterEvents(generated, trace.Unpublish) {
		if event.Storm && event.Time < 10*time.Second {
			stormTimes = append(stormTimes, event.Time)
		}
		if event.Silent {
			silentCount++
		}
	}
	require.Len(t, stormTimes, 5000)
	require.Equal(t, []time.Duration{8000 * time.Millisecond, 8500 * time.Millisecond, 8999 * time.Millisecond}, []time.Duration{stormTimes[0], stormTimes[2500], stormTimes[4999]})
	require.InEpsilon(t, 52, silentCount, 0.4)
	require.InEpsilon(t, 0.02*float64(len(generated.Names)), len(filterEvents(generated, trace.Publish))-len(generated.Names), 0.2)
}

func TestPolicyAndBuildsSurviveTheTraceFormat(t *testing.T) {
	expected := generateTrace(t, "demo", "topology.build=old", "topology.no_transit=['frankfurt-1']",
		"topology.links=[{a='frankfurt-1',b='x',cost_ms=7,backup=true}]", "events.kill={duration_ms=1,build='new'}")
	var encoded bytes.Buffer
	require.NoError(t, trace.Write(&encoded, expected))
	for _, text := range []string{`"build":"old","transit":false}`, `"cost_ms":7,"backup":true}`, `"build":"new"}`} {
		require.Contains(t, encoded.String(), text)
	}
	actual, err := trace.Read(&encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestReleasedScenarioKeepsItsTrace(t *testing.T) {
	digest := sha256.New()
	require.NoError(t, trace.Write(digest, generateTrace(t, "demo")))
	require.Equal(t, "518c5ca89aff73a8d909d48b03ac53ad06fd66e68a60ece1bb685283d84c71f5", fmt.Sprintf("%x", digest.Sum(nil)))
}
