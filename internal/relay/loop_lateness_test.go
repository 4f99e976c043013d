package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The peers' loop, which runs the core, is never late.
func TestLateClientLoopDeliversTheEndOfALostOriginInTime(t *testing.T) {
	const iterationDuration, maxEndDelay = 900 * time.Millisecond, 5 * time.Second
	phases := map[string]time.Duration{}
	for phase := time.Duration(0); phase < iterationDuration; phase += iterationDuration / 6 {
		phases[phase.String()] = phase
	}
	runVirtualCases(t, phases, func(t *testing.T, phase time.Duration) {
		origin, edge := startRelay(t, "origin"), startRelay(t, "edge")
		linkPath(t, origin, edge)
		observer := edge.observeAll()
		origin.publishNames("origin", "x")
		observer.waitForEvents("x", active)
		edge.DelayClientLoops(iterationDuration)
		time.Sleep(2*time.Second + phase)

		origin.killRelay()
		killTime := time.Now()
		observer.waitForEvents("x", active, ended)
		require.Less(t, time.Since(killTime), maxEndDelay)
	})
}
