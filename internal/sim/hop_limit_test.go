package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func TestReleaseAtTheHopLimitCausesNoRestarts(t *testing.T) {
	if !isReleaseAvailable() {
		t.Skip("the schedule needs the build tag release")
	}
	for _, firstOldIndex := range []int{16, 12, 9} {
		schedule := newScript(formatLine(18, 50)+"r0-r8:520", allV2).publish(5000, "r0", "x").build(80_000)
		for index := firstOldIndex; index < len(schedule.Trace.Relays); index++ {
			schedule.Trace.Relays[index].Build = trace.OldBuild
		}
		for schedule.Seed = range seedsPerScript {
			result := Run(schedule, Options{})
			outcome{t, result, schedule}.requireTransitions("x", 1, 1)
			if firstOldIndex == chain.MaxHops { // Otherwise no relay anticipates the limit, and the start can be late.
				require.Empty(t, result.Violations)
			}
		}
	}
}
