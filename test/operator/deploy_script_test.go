//go:build linux

package operator_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// runDeployment runs deploy/deploy-relay with a binary that is binaryScript, and then finalScript.
func runDeployment(t *testing.T, binaryScript, finalScript string) string {
	// The mock of ssh runs its command here, with the absolute paths inside the working directory.
	const mocks = `scp() { cp "$1" ".${2#*:}"; }; systemctl() { :; }
		ssh() { local command=${2//\/usr\//usr/}; eval "${command//\/etc\//etc/}"; }
		systemd-run() (set -a; while [[ $1 == -* ]]; do [[ $1 != --property=EnvironmentFile=-* ]] || . "${1#*=-}"; shift; done; "$@")
		mkdir -p usr/local/bin etc/relaymesh
		printf 'RELAYMESH_PROTOCOL=v1\nRELAYMESH_DENY_CLIENT=alice' >etc/relaymesh/relay.env
		printf '#!/bin/sh\n%s\n' "$1" >binary && chmod +x binary
		`
	scriptPath, err := filepath.Abs("../../deploy/deploy-relay")
	require.NoError(t, err)
	command := exec.Command("bash", "-ec", mocks+`RELAYMESH_ROLLOUT_PROTOCOL=v2; . "$2" binary edge-1; `+finalScript, "bash", binaryScript, scriptPath)
	command.Dir = t.TempDir()
	return testsupport.RunCommand(t, command, 0)
}

func TestDeployScriptKeepsTheOtherVariablesOfARelay(t *testing.T) {
	require.Equal(t, "RELAYMESH_DENY_CLIENT=alice\nRELAYMESH_PROTOCOL=v2", runDeployment(t, "", "grep . etc/relaymesh/relay.env"))
}

func TestDeployScriptChecksTheConfigurationWithTheVariablesOfTheRelay(t *testing.T) {
	require.Equal(t, "check alice", runDeployment(t, `echo "$2 $RELAYMESH_DENY_CLIENT"`, ":"))
}
