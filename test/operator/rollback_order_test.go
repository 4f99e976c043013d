//go:build linux

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestRunbookRollsBackTheGatewaysFirst(t *testing.T) {
	runbook, err := os.ReadFile("../../docs/upgrade.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)\n## 5\\. Roll back.*?```bash\n(.*?)```").FindSubmatch(runbook)
	require.NotNil(t, block)

	const earlierSteps = `mapfile -t names <names.txt; replace_relays() { echo "${@:3}"; }; ./relaymesh-new() { :; }; `
	command := exec.Command("bash", "-ec", earlierSteps+string(block[1]))
	command.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "names.txt"), []byte("edge-1\nedge-2\ngateway\n"), 0o600))
	require.Equal(t, "gateway edge-2 edge-1", testsupport.RunCommand(t, command, 0))
}
