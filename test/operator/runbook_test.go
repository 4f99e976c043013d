//go:build linux

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// readRunbookBlock returns the first shell block of docs/upgrade.md that contains text.
func readRunbookBlock(t *testing.T, text string) string {
	runbook, err := os.ReadFile("../../docs/upgrade.md")
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllStringSubmatch(string(runbook), -1) {
		if strings.Contains(block[1], text) {
			return block[1]
		}
	}
	require.FailNow(t, "the runbook has no block with "+text)
	return ""
}

func TestRunbookRollsBackTheGatewaysFirst(t *testing.T) {
	const earlierSteps = `mapfile -t names <names.txt; replace_relays() { echo "${@:3}"; }; ./relaymesh-new() { :; }; `
	command := exec.Command("bash", "-ec", earlierSteps+readRunbookBlock(t, "replace_relays ./relaymesh-old"))
	command.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "names.txt"), []byte("edge-1\nedge-2\ngateway\n"), 0o600))
	require.Equal(t, "gateway edge-2 edge-1", testsupport.RunCommand(t, command, 0))
}

func TestRunbookKeepsTheOtherVariablesOfARelay(t *testing.T) {
	// The mock of ssh runs its command here, with the absolute paths inside the working directory.
	const mocks = `scp() { cp "$1" ".${2#*:}"; }; systemctl() { :; }
		ssh() { local command=${2//\/usr\//usr/}; eval "${command//\/etc\//etc/}"; }
		mkdir -p usr/local/bin etc/relaymesh
		printf 'RELAYMESH_PROTOCOL=v1\nRELAYMESH_DENY_CLIENT=alice' >etc/relaymesh/relay.env
		printf '#!/bin/sh\n' >binary && chmod +x binary
		`
	command := exec.Command("bash", "-ec", mocks+readRunbookBlock(t, "deploy_relay() {")+"deploy_relay edge-1 binary v2 && grep . etc/relaymesh/relay.env")
	command.Dir = t.TempDir()
	require.Equal(t, "RELAYMESH_DENY_CLIENT=alice\nRELAYMESH_PROTOCOL=v2", testsupport.RunCommand(t, command, 0))
}
