//go:build linux

package mesh_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestUpgradeFromReleaseAndRollbackDisturbNoSubscriber(t *testing.T) {
	testsupport.RunWithEachRelease(t, false, checkUpgradeAndRollback)
}

func checkUpgradeAndRollback(t *testing.T, releasePath string) {
	startLogPath := filepath.Join(t.TempDir(), "starts")
	oldWrapper := writeRelayWrapper(t, releasePath, fmt.Sprintf("echo old >>'%s'", startLogPath))
	newWrapper := writeRelayWrapper(t, binaryPath, fmt.Sprintf("echo new >>'%s'", startLogPath))
	t.Parallel()
	lab := startLab(t, "testdata/upgrade.toml", "--old-binary", oldWrapper, "--binary", newWrapper)
	lab.requireSuccess(t)
	workload, _, measurements := lab.readResults(t)
	require.NotEmpty(t, measurements.Frames)
	starts, err := os.ReadFile(startLogPath)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("old\n", len(workload.Relays))+strings.Repeat("new\n", len(workload.Relays))+"old\n", string(starts))
}
