package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// formatFullMesh returns the links among relayCount relays whose names begin with prefix.
func formatFullMesh(prefix string, relayCount int) (links string) {
	for second := range relayCount {
		for first := range second {
			links += fmt.Sprintf("%s%d-%s%d:10 ", prefix, first, prefix, second)
		}
	}
	return links
}

func TestChangesOfADenseMeshCrossOnlySomeLinks(t *testing.T) {
	t.Parallel()
	const nameCount = 4000
	measureBytesPerRelay := func(relayCount int) int {
		s := newScript(formatFullMesh("r", relayCount), allV2)
		for index := range nameCount {
			s.addEvent(2000, trace.Event{Type: trace.Publish, Relay: index % 4, Name: fmt.Sprint(bulkPrefix, index)})
		}
		run := newSimulation(0, s.addEvent(0, newCoresEvent(0, 0)).build(5000).Trace, Options{})
		run.runSchedule()
		idle := newSimulation(0, newScript(formatFullMesh("r", relayCount), allV2).build(5000).Trace, Options{})
		idle.runSchedule()
		require.Empty(t, run.Violations)
		return (run.ControlBytes - idle.ControlBytes) / relayCount
	}
	require.Less(t, measureBytesPerRelay(48), measureBytesPerRelay(16))
}

// Two links join two full meshes. Most of the candidates for the second one are redundant links on both sides.
func TestRedundantLinkBridgesTheFailureOfTheOnlyOtherPath(t *testing.T) {
	t.Parallel()
	for bridge := 1; bridge <= 3; bridge++ {
		s := newScript(formatFullMesh("a", 20)+formatFullMesh("b", 20)+fmt.Sprintf("a0-b0:40 a%d-b%d:150", bridge, bridge), alternating)
		cutAt := 4000 + 660*bridge
		s.publish(0, "a19", "live").publish(0, "a19", "ended").publish(0, "a18", "unchanged")
		for index := range 1500 { // The storm limits the redundant links.
			s.publish(0, "a16", fmt.Sprint(bulkPrefix, index)).unpublish(cutAt-1000, "a16", fmt.Sprint(bulkPrefix, index))
		}
		schedule := s.addEvent(0, newCoresEvent(0, 0)).cut(cutAt, "a0", "b0").unpublish(cutAt, "a19", "ended").publish(cutAt, "a19", "started").build(cutAt + 6000)
		schedule.Seed = uint64(bridge)
		result := Run(schedule, Options{})
		require.Empty(t, result.Violations, "bridge %d", bridge)
		require.Zero(t, result.Restarts, "bridge %d", bridge)
	}
}
