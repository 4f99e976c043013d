package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// generateRollingRestart restarts transit relays of a saturated v1 mesh, each of which reroutes the table, beside one storm of starts.
func generateRollingRestart(seed uint64) Schedule {
	const relayCount, originCount, tableSize, stormSize, coresPerRelay = 40, 8, 6000, 1000, 0.006
	source, links := newRandom(seed, "rolling restart"), formatLine(relayCount, 10)
	for relay := range relayCount {
		links += fmt.Sprintf(" r%d-r%d:%d", relay, (relay+2+source.IntN(relayCount/2-2))%relayCount, 2+source.IntN(80))
	}
	s := newScript(links, allV1).addEvent(0, newCoresEvent(0, relayCount)).addEvent(62_000, newCoresEvent(0, coresPerRelay*relayCount))
	for index := range tableSize + stormSize {
		name := fmt.Sprintf("%s%d/%s", bulkPrefix, index, strings.Repeat("x", overloadNameBytes))
		event := trace.Event{Type: trace.Publish, Relay: source.IntN(1+source.IntN(originCount)) * relayCount / originCount, Name: name}
		s.addEvent(index/tableSize*rollingRestartStormMS, event)
	}
	for index := range 8 {
		relay := fmt.Sprint("r", index*relayCount/originCount+2)
		s.stop(63_000+2000*index, relay).start(66_000+2000*index, relay)
	}
	s.Expectations.MaxRecoveryMS = new(60000)
	schedule := s.addEvent(115_000, newCoresEvent(0, 0)).build(115_000)
	schedule.Seed = seed
	return schedule
}

const rollingRestartStormMS = 65_500

// Without the restarts the storm takes 6 s at this share of CPU time, and a table transfer takes 17 s.
func TestLateStartsPassTheReroutesOfARollingRestart(t *testing.T) {
	schedule := generateRollingRestart(0)
	result := Run(schedule, Options{hasExactWallClocks: true})
	require.Empty(t, result.Violations)
	var maxDelay time.Duration
	for relay, observations := range result.History.Observations {
		isRestarted := slices.ContainsFunc(schedule.Trace.Events, func(event trace.Event) bool { return event.Type == trace.Stop && event.Relay == relay })
		for _, observation := range observations {
			if !isRestarted && observation.Type == history.Active {
				maxDelay = max(maxDelay, observation.Time-toDuration(rollingRestartStormMS))
			}
		}
	}
	require.Less(t, maxDelay, 30*time.Second)
	var violation error
	if maxDelay > check.StartLimit {
		violation = fmt.Errorf("a start took %v on a saturated host", maxDelay)
	}
	testsupport.ExpectFailure(t, violation)
}
