package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func TestEdgesAreTheRelaysThatAreNoGateways(t *testing.T) {
	loaded, err := Load("production", []string{
		"topology.family=tiered", "topology.relays=60", "workload.subscribers=0",
		"events.fault.type=kill", "events.fault.time_ms=24000", "events.fault.select=edges",
	})
	require.NoError(t, err)
	built, err := loaded.buildGraph()
	require.NoError(t, err)
	generated, err := loaded.Generate()
	require.NoError(t, err)
	killedCount := 0
	for _, event := range generated.Events {
		if event.Type == trace.Kill {
			require.NotContains(t, built.gateways, event.Relay)
			killedCount++
		}
	}
	require.Equal(t, len(built.relays)-len(built.gateways), killedCount)
}
