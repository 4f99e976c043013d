package sim

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// The workload is that of TestOverloadOnlyDelaysStarts, with every second relay still on the release, which also fails it alone.
func TestOverloadDuringAnUpgradeOnlyDelaysStarts(t *testing.T) {
	schedule := generateOverload(0)
	for index := 1; index < len(schedule.Trace.Relays); index += 2 {
		script{schedule.Trace}.withRelease(t, index)
	}
	s := newSimulation(schedule.Seed, appendEpilogue(schedule.Trace), Options{})
	s.runSchedule()
	var violation error
	if counts := judgeTimeline(s.timeline, s.History.Observations, check.Options{}).ViolationCounts; counts[check.FalseEnd] > 0 {
		violation = fmt.Errorf("violations: %v", counts)
	}
	testsupport.ExpectIntermittentFailure(t, violation)
}
