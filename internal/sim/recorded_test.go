package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// runRecordedSchedules runs each schedule in testdata/recorded/directory with its own seed
// and the following ones, because any change of the core can make a single seed pass by chance.
func runRecordedSchedules(t *testing.T, directory string, checkViolation func(t *testing.T, violation error)) {
	const seedCount = 40
	entries, err := os.ReadDir(filepath.Join("testdata", "recorded", directory))
	require.NoError(t, err)
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), ".jsonl")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkViolation(t, findFailingSeed(t, filepath.Join("recorded", directory, name), seedCount))
		})
	}
}

func TestRecordedSchedulesPass(t *testing.T) {
	runRecordedSchedules(t, "passing", func(t *testing.T, violation error) { require.NoError(t, violation) })
}

// Some of these schedules fail with few seeds, and any change of the core selects others.
func TestRecordedSchedulesOfKnownIssues(t *testing.T) {
	runRecordedSchedules(t, "open", func(t *testing.T, violation error) { testsupport.ExpectIntermittentFailure(t, violation) })
}

func TestTakeoverAfterBothDeparturesIsNoReappearance(t *testing.T) {
	var violation error
	schedule := readScheduleFile(t, "testdata/conditions/one-step-takeover.jsonl")
	for lastSeed := schedule.Seed + 2000; violation == nil && schedule.Seed < lastSeed; schedule.Seed++ {
		if conditions := Run(schedule, Options{}).Conditions; len(conditions) > 0 {
			violation = fmt.Errorf("seed %d needs the allowances %v", schedule.Seed, conditions)
		}
	}
	testsupport.ExpectFailure(t, violation)
}
