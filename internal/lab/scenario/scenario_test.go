package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

const withoutSubscribers = "workload.subscribers=0"

func generateTrace(t *testing.T, source string, overrides ...string) *trace.Trace {
	generated, err := GenerateTrace(source, overrides)
	require.NoError(t, err)
	return generated
}

func writeScenario(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func filterEvents(generated *trace.Trace, eventType trace.EventType) []trace.Event {
	return slices.DeleteFunc(slices.Clone(generated.Events), func(event trace.Event) bool { return event.Type != eventType })
}

// computeDiameter returns the diameter of the relays and links that are not
// excluded, in hops, and the number of ordered pairs that have no path.
func computeDiameter(generated *trace.Trace, excludedRelays, excludedLinks map[int]bool) (diameter, disconnectedCount int) {
	neighbors := make([][]int, len(generated.Relays))
	for index, link := range generated.Links {
		if !excludedLinks[index] && !excludedRelays[link.A] && !excludedRelays[link.B] {
			neighbors[link.A], neighbors[link.B] = append(neighbors[link.A], link.B), append(neighbors[link.B], link.A)
		}
	}
	for source := range neighbors {
		if excludedRelays[source] {
			continue
		}
		hopCounts := slices.Repeat([]int{-1}, len(neighbors))
		hopCounts[source] = 0
		queue := []int{source}
		for index := 0; index < len(queue); index++ {
			for _, neighbor := range neighbors[queue[index]] {
				if hopCounts[neighbor] < 0 {
					hopCounts[neighbor] = hopCounts[queue[index]] + 1
					queue = append(queue, neighbor)
				}
			}
		}
		diameter = max(diameter, slices.Max(hopCounts))
		disconnectedCount += len(neighbors) - len(excludedRelays) - len(queue)
	}
	return diameter, disconnectedCount
}

func TestBuiltInScenariosStayWithinHopLimitThroughFaults(t *testing.T) {
	for _, name := range ListBuiltIn() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded, err := Load(name, nil)
			require.NoError(t, err)
			require.NotEmpty(t, loaded.Description)
			if loaded.Workload.Broadcasts > 5000 {
				// Faults draw from their own random stream, so a smaller workload keeps them.
				loaded.Workload = Workload{Broadcasts: 100}
				loaded.Events["ends"], loaded.Events["ends_and_starts"] = Event{Type: "storm"}, Event{Type: "storm"}
			}
			generated, err := loaded.Generate()
			require.NoError(t, err)
			if len(generated.Relays) < 600 || loaded.Topology.RegionZipf != nil {
				return
			}
			faultsByTime := map[time.Duration][]trace.Event{0: nil}
			for _, eventType := range []trace.EventType{trace.Kill, trace.Stop, trace.Pause, trace.Cut} {
				for _, event := range filterEvents(generated, eventType) {
					faultsByTime[event.Time] = append(faultsByTime[event.Time], event)
				}
			}
			for _, faults := range faultsByTime {
				excludedRelays, excludedLinks := map[int]bool{}, map[int]bool{}
				for _, fault := range faults {
					if fault.Type == trace.Cut {
						excludedLinks[fault.Link] = true
					} else {
						excludedRelays[fault.Relay] = true
					}
				}
				expectedDisconnectedCount := 0
				if len(excludedLinks) > 0 {
					expectedDisconnectedCount = 2 * 50 * 550
				}
				diameter, disconnectedCount := computeDiameter(generated, excludedRelays, excludedLinks)
				require.LessOrEqual(t, diameter, 16)
				require.Equal(t, expectedDisconnectedCount, disconnectedCount)
			}
		})
	}
}

func TestProductionHasStatedShape(t *testing.T) {
	generated := generateTrace(t, "production", "workload.subscribers=20000")
	v1Count, regions := 0, map[string]bool{}
	for _, relay := range generated.Relays {
		v1Count += 2 - relay.Version
		regions[relay.Region] = true
	}
	require.Equal(t, []int{600, 300, 12}, []int{len(generated.Relays), v1Count, len(regions)})
	for _, link := range generated.Links {
		minimum, maximum, expectedLoss := 17.0, 340.0, 0.01
		if generated.Relays[link.A].Region == generated.Relays[link.B].Region {
			minimum, maximum, expectedLoss = 1, 3, 0
		}
		roundTrip := trace.ToMilliseconds(2 * link.Delay)
		require.True(t, roundTrip >= minimum && roundTrip <= maximum && link.Loss == expectedLoss, "%+v", link)
	}
	for _, name := range generated.Names {
		require.True(t, len(name) >= 20 && len(name) <= 90, name)
	}
	counts := map[string]int{}
	startTimes := map[string]time.Duration{}
	for _, event := range generated.Events {
		switch {
		case event.Time < 0:
			counts["preload "+string(event.Type)] += max(event.Count, 1)
		case event.Storm:
			counts["storm "+string(event.Type)]++
		default:
			counts[string(event.Type)]++
		}
		switch event.Type {
		case trace.Publish:
			startTimes[event.Name] = event.Time
		case trace.Unpublish:
			startTime, isLive := startTimes[event.Name]
			require.True(t, isLive && startTime < event.Time, event.Name)
			delete(startTimes, event.Name)
		}
	}
	require.Equal(t, []int{40000, 20000, 10000, 5000},
		[]int{counts["preload publish"], counts["preload subscribe"], counts["storm unpublish"], counts["storm publish"]})
	require.InEpsilon(t, 500, counts["publish"], 0.2)
	require.InEpsilon(t, 500, counts["unpublish"], 0.2)
}

func TestSeedDecidesTraceAndOverridesChangeOnlyTheirPart(t *testing.T) {
	expected := generateTrace(t, "demo")
	require.Equal(t, expected, generateTrace(t, "demo"))
	require.NotEqual(t, expected.Names, generateTrace(t, "demo", "seed=2").Names)

	actual := generateTrace(t, "demo", "topology.v1_share=1", "topology.delay_scale=0")
	require.Equal(t, expected.Events, actual.Events)
	require.False(t, slices.ContainsFunc(actual.Relays, func(relay trace.Relay) bool { return relay.Version != 1 }))
	require.False(t, slices.ContainsFunc(actual.Links, func(link trace.Link) bool { return link.Delay != 0 }))
}

func TestFamiliesHaveExpectedLinksAndShareReplacesPattern(t *testing.T) {
	for family, expected := range map[string][]int{"ring": {6, 3}, "line": {5, 5}, "hub": {5, 2}, "full_mesh": {15, 1}} {
		generated := generateTrace(t, "mixed-ring", "topology.family="+family, "topology.relays=6", "topology.v1_share=0")
		diameter, _ := computeDiameter(generated, nil, nil)
		require.Equal(t, expected, []int{len(generated.Links), diameter}, family)
		require.Equal(t, 2, generated.Relays[1].Version)
	}
}

func TestExtendsMergesEventsInOrderOfAppearance(t *testing.T) {
	directory := t.TempDir()
	writeScenario(t, directory, "base.toml", "\uFEFFduration_ms = 100\r\ntopology = { family = 'line', relays = 2, loss = 0.5 }\r\n"+
		"[events.z]\r\ntype = 'mark'\r\ntime_ms = 1\r\n")
	generated := generateTrace(t, writeScenario(t, directory, "derived.toml", `extends = "base.toml"
[events]
z.time_ms = 5
a = { type = "impair", time_ms = 5, duration_ms = 10, a = "r1", b = "r0", loss = 1 }
`))
	var encoded strings.Builder
	require.NoError(t, trace.Write(&encoded, generated))
	require.Equal(t, `{"type":"relay","name":"r0","region":"main","version":2}
{"type":"relay","name":"r1","region":"main","version":2}
{"type":"link","a":"r0","b":"r1","delay_ms":10,"jitter_ms":0,"loss":0.5}
{"type":"mark","time_ms":5,"label":"z"}
{"type":"impair","time_ms":5,"a":"r1","b":"r0","loss":1}
{"type":"impair","time_ms":15,"a":"r1","b":"r0","delay_ms":10,"jitter_ms":0,"loss":0.5,"mbit_s":1000}
{"type":"end","time_ms":100}
`, encoded.String())
}

func TestUpgradeRestartsEveryRelayAndRepublishesItsBroadcasts(t *testing.T) {
	generated := generateTrace(t, "upgrade", withoutSubscribers, "workload.broadcasts=100", "events.ends.ends=0",
		"events.ends_and_starts={ends=0,starts=0}", "workload.starts_per_second=0", "workload.ends_per_second=0")
	relaysByVersion := map[int]map[int]bool{1: {}, 2: {}}
	originByName := map[string]int{}
	for _, event := range generated.Events {
		switch event.Type {
		case trace.Start:
			relaysByVersion[event.Version][event.Relay] = true
		case trace.Publish:
			originByName[event.Name] = event.Relay
		case trace.Stop:
			for name, origin := range originByName {
				if origin == event.Relay {
					delete(originByName, name)
				}
			}
		}
	}
	require.Equal(t, []int{600, 150, 100}, []int{len(relaysByVersion[2]), len(relaysByVersion[1]), len(originByName)})
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	const header = "duration_ms = 100\n[topology]\nfamily = 'line'\nrelays = 3\n"
	for content, expected := range map[string]string{
		header + "relay = 1":                 `s.toml:5: unknown key "topology.relay"`,
		header + "Loss = 1":                  "s.toml:5: topology.Loss: unknown key",
		header + "loss = 'x'":                "s.toml:5: topology.loss: ",
		header + "loss = 2":                  "s.toml:5: topology.loss: is 2, expected 0 to 1",
		header + "loss = nan":                "s.toml:5: topology.loss: is NaN",
		header + "loss =":                    "s.toml:5: ",
		header + "versions = [3]":            "s.toml:5: topology.versions: is [3]",
		header + "links = [{a='r0',b='r1'}]": "s.toml:5: topology.links: link a=",
		header + "[events.e]\ntype = 'x'":    `s.toml:6: events.e.type: is "x"`,
		header + "[events.e]\ntype = 'mark'": "s.toml:5: events.e.time_ms: is required",
		header + "[events.e]\ntype = 'kill'\ntime_ms = 1\nrelay = 'r9'":              `s.toml:8: events.e.relay: relay "r9" is not in`,
		header + "[events.e]\ntype = 'kill'\ntime_ms = 1\nends = 1":                  "s.toml:8: events.e.ends: does not apply",
		header + "[events.e]\ntype = 'start'\ntime_ms = 1\nrelay = 'r1'":             `s.toml:5: events.e: start of relay "r1"`,
		header + "[events]\ne = { type = 'storm', time_ms = 1, ends = 1 }":           "s.toml:6: events.e.ends: is 1, but only 0",
		header + "[events]\ne = { type = 'mark', time_ms = 101 }":                    "s.toml:6: events.e.time_ms: is 101",
		header + "[events]\ne = { type = 'cut', time_ms = 1, a = 'r0', b = 'r2' }":   "s.toml:6: events.e.b: no link joins",
		header + "[events]\ne = { type = 'kill', time_ms = 1, select = 'gateways' }": "matches nothing",
		header + "[expectations]\nmax_restarts = -1":                                 "s.toml:6: expectations.max_restarts: is -1",
		"extends = 's.toml'": "or a cycle",
		"extends = 'absent'": `scenario "absent" is neither built in`,
		"":                   "s.toml: duration_ms: is required",
	} {
		_, err := GenerateTrace(writeScenario(t, t.TempDir(), "s.toml", content), nil)
		require.ErrorContains(t, err, expected, content)
	}
	for override, expected := range map[string]string{
		"seed":              `--set "seed": expected KEY=VALUE`,
		"v1_share=1":        `--set: unknown key "v1_share"`,
		"topology.relays=1": "--set: topology.relays: is 1, less than",
	} {
		_, err := GenerateTrace("demo", []string{override})
		require.ErrorContains(t, err, expected)
	}
}
