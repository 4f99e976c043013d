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
	const earlierSteps = `replace_relays() { echo "${@:3}"; }; ./relaymesh-new() { :; }; `
	require.Equal(t, "gateway edge-2 edge-1", runWithNamesFile(t, earlierSteps+readRunbookBlock(t, "replace_relays ./relaymesh-old")))
}

func TestRunbookUpgradesOnlyTheNamesOfANamesFile(t *testing.T) {
	const earlierSteps = `deploy_relay() { :; }; ./relaymesh-new() { :; }; `
	require.Equal(t, "edge-1 runs ./relaymesh-new with v2\nedge-1 edge-2 gateway",
		runWithNamesFile(t, earlierSteps+readRunbookBlock(t, "replace_relays() {")+`echo "${names[@]}"`))
}

func runWithNamesFile(t *testing.T, script string) string {
	command := exec.Command("bash", "-ec", script)
	command.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "names.txt"), []byte("# Edges\nedge-1\nedge-2\r\n\n # Gateways\ngateway"), 0o600))
	return testsupport.RunCommand(t, command, 0)
}

// runDeployment runs deploy_relay with a binary that is binaryScript, and then finalScript.
func runDeployment(t *testing.T, binaryScript, finalScript string) string {
	// The mock of ssh runs its command here, with the absolute paths inside the working directory.
	const mocks = `scp() { cp "$1" ".${2#*:}"; }; systemctl() { :; }
		ssh() { local command=${2//\/usr\//usr/}; eval "${command//\/etc\//etc/}"; }
		systemd-run() (set -a; while [[ $1 == -* ]]; do [[ $1 != --property=EnvironmentFile=-* ]] || . "${1#*=-}"; shift; done; "$@")
		mkdir -p usr/local/bin etc/relaymesh
		printf 'RELAYMESH_PROTOCOL=v1\nRELAYMESH_DENY_CLIENT=alice' >etc/relaymesh/relay.env
		printf '#!/bin/sh\n%s\n' "$1" >binary && chmod +x binary
		`
	command := exec.Command("bash", "-ec", mocks+readRunbookBlock(t, "deploy_relay() {")+"deploy_relay edge-1 binary v2 && "+finalScript, "bash", binaryScript)
	command.Dir = t.TempDir()
	return testsupport.RunCommand(t, command, 0)
}

func TestRunbookKeepsTheOtherVariablesOfARelay(t *testing.T) {
	require.Equal(t, "RELAYMESH_DENY_CLIENT=alice\nRELAYMESH_PROTOCOL=v2", runDeployment(t, "", "grep . etc/relaymesh/relay.env"))
}

func TestRunbookChecksTheConfigurationWithTheVariablesOfTheRelay(t *testing.T) {
	require.Equal(t, "check alice", runDeployment(t, `echo "$2 $RELAYMESH_DENY_CLIENT"`, ":"))
}
