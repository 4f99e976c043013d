//go:build linux

package mesh_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestUpgradeFromReleaseAndRollbackDisturbNoSubscriber(t *testing.T) {
	releasePath := testsupport.BuildRelease(t, testsupport.FirstRelease) // Before the parallel tests, whose relays the compiler would starve.
	t.Parallel()
	lab := startLab(t, "testdata/upgrade.toml", "--old-binary", releasePath)
	workload := lab.waitForTrace(t)
	countOldRelays := func() (count int) {
		for _, commandLine := range lab.listChildren(t) {
			if strings.HasPrefix(commandLine, releasePath+" relay ") {
				count++
			}
		}
		return count
	}
	for _, expectedCount := range []int{len(workload.Relays), 0, 1} {
		require.Eventually(t, func() bool { return countOldRelays() == expectedCount }, waitTimeout, pollInterval)
	}
	lab.requireSuccess(t)
	_, _, measurements := lab.readResults(t)
	require.NotEmpty(t, measurements.Frames)
}

func (l *labRun) waitForTrace(t *testing.T) (workload *trace.Trace) {
	require.Eventually(t, func() bool {
		workload, _ = trace.ReadFile(l.getPath(trace.FileName))
		return workload != nil
	}, waitTimeout, pollInterval)
	return workload
}
