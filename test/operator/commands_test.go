//go:build unix

package operator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommandsDescribeLineOfThreeRelays(t *testing.T) {
	t.Chdir(t.TempDir())
	origin := startRelay(t, "origin", "dev = true\nprotocol = 'v1'")
	edge := startRelay(t, "edge", "dev = true")
	transit := startRelay(t, "transit", fmt.Sprintf("dev = true\npeer = [%q, %q]", origin.peerAddress, edge.peerAddress))
	transit.waitUntilPeers(t, "edge", "origin")
	origin.waitUntilPeers(t, "transit")
	edge.waitUntilPeers(t, "transit")
	startProcess(t, "publish", "live/final", "--synthetic", "--dev", "--relay", origin.clientAddress)
	startProcess(t, "watch", "--dev", "--relay", edge.clientAddress).WaitForLog(t, "live/final")
	require.NoError(t, os.WriteFile("names.txt", []byte("origin\n"), 0o600))
	require.NoError(t, os.WriteFile("fleet.txt", []byte(origin.adminAddress+"\n"+transit.adminAddress+"\n"+edge.adminAddress), 0o600))

	assert.Regexp(t, `announced broadcasts +1\n`, runCommand(t, 0, "status", "--admin", edge.adminAddress))
	assert.Regexp(t, `edge +\S+ +v2 +up .*\norigin +\S+ +v1 +up `, runCommand(t, 0, "peers", "--admin", transit.adminAddress))
	assert.Regexp(t, `live/final +live +2 .* \d+ > transit`, runCommand(t, 0, "routes", "--admin", edge.adminAddress))
	for _, flag := range []string{"--names=names.txt", "--fleet=fleet.txt"} {
		assert.Contains(t, runCommand(t, 0, "routes", "live/final", "--admin", edge.adminAddress, flag), " origin > transit ")
	}
	assert.Contains(t, runCommand(t, 0, "routes", "live/absent", "--admin", edge.adminAddress, "--json"), `"state": "unknown"`)

	assert.Regexp(t, `links +1 v1, 1 v2\n`, runCommand(t, 0, "mesh", "--fleet", "fleet.txt", "--stop", "edge"))
	assert.Regexp(t, `verdict +unsafe\n`, runCommand(t, 2, "mesh", "--fleet", "fleet.txt", "--stop", "transit"))
	assert.Regexp(t, `verdict +unknown\n`, runCommand(t, 3, "mesh", origin.adminAddress, transit.adminAddress))
}

func TestPortInUseIsReportedWithItsPurpose(t *testing.T) {
	t.Chdir(t.TempDir())
	running := startRelay(t, "running", "dev = true")
	for expected, flag := range map[string]string{
		"listen for clients": "--listen=" + running.clientAddress,
		"listen for peers":   "--peer-listen=" + running.peerAddress,
		"admin-listen":       "--admin-listen=" + running.adminAddress,
	} {
		assert.Regexp(t, "error: "+expected+": .*address already in use", runCommand(t, 1, "relay", "--dev", "--name", "second",
			"--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0", flag))
	}
}
