//go:build linux

package mesh_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// releaseCommit is the oldest build from which a mesh can be upgraded.
const releaseCommit = "0556bc2"

// buildRelease returns the path of the binary of releaseCommit. It skips the test in a copy without that commit.
func buildRelease(t *testing.T) string {
	archive, err := exec.Command("git", "-C", "../..", "archive", releaseCommit).Output()
	if err != nil {
		t.Skipf("git archive %s failed, so this copy lacks the project's history: %v", releaseCommit, err)
	}
	directory := t.TempDir()
	extract, build := exec.Command("tar", "-x"), exec.Command("go", "build", "-trimpath", "-buildvcs=false", "./cmd/relaymesh")
	extract.Stdin = bytes.NewReader(archive)
	for _, command := range []*exec.Cmd{extract, build} {
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	return filepath.Join(directory, "relaymesh")
}

func TestUpgradeFromReleaseAndRollbackDisturbNoSubscriber(t *testing.T) {
	releasePath := buildRelease(t) // Before the parallel tests, whose relays the compiler would starve.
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
