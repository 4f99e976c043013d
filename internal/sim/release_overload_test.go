package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The workload is that of TestOverloadOnlyDelaysStarts, with every second relay still on the release.
func TestOverloadDuringAnUpgradeOnlyDelaysStarts(t *testing.T) {
	schedule := generateOverload(0)
	for index := 1; index < len(schedule.Trace.Relays); index += 2 {
		script{schedule.Trace}.withRelease(t, index)
	}
	assert.Empty(t, Run(schedule, Options{}).Violations)
}
