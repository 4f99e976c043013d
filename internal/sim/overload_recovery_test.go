package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A gateway of these schedules needs tens of seconds to read its table again, so starts and routes get that time.
func TestSevereOverloadGivesNoWrongAnswerAndEndsWithTheLoad(t *testing.T) {
	generateSchedule := func(seed uint64) Schedule {
		schedule := families["severe-overload"](seed)
		schedule.Trace.Expectations.MaxRecoveryMS = new(60_000)
		return schedule
	}
	assert.Empty(t, runBatch(generateSchedule, 32, 1).failingSeeds)
}
