//go:build unix

package operator_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The viewer's relay reaches origin through core, through leaf, which carries no transit, and over a backup link.
func TestCommandsPredictAndExplainTheTransitPolicy(t *testing.T) {
	t.Chdir(t.TempDir())
	origin := startRelay(t, "origin", "dev = true")
	core := startRelay(t, "core", fmt.Sprintf("dev = true\npeer = [%q]", origin.peerAddress))
	leaf := startRelay(t, "leaf", fmt.Sprintf("dev = true\nno-transit = true\npeer = [%q]", origin.peerAddress))
	edge := startRelay(t, "edge", fmt.Sprintf("dev = true\npeer = [%q, %q, %q]\nbackup-peer = ['origin']\npeer-cost = ['core=50']",
		origin.peerAddress, core.peerAddress, leaf.peerAddress))
	origin.waitUntilPeers(t, "core", "edge", "leaf")
	core.waitUntilPeers(t, "edge", "origin")
	leaf.waitUntilPeers(t, "edge", "origin")
	edge.waitUntilPeers(t, "core", "leaf", "origin")
	startProcess(t, "publish", "live/final", "--synthetic", "--dev", "--relay", origin.clientAddress)
	waitForNextHop := func(peerName string) {
		edge.waitForResponse(t, "/api/routes?name=live/final", `"selected":{[^}]*"peer":"`+peerName+`"`)
	}
	waitForNextHop("core")

	assert.Regexp(t, `\ntransit +no;`, runCommand(t, 0, "status", "--admin", leaf.adminAddress))
	assert.Regexp(t, `\ncore .* cost=50ms .*\nleaf .*\norigin .* backup `, runCommand(t, 0, "peers", "--admin", edge.adminAddress))
	assert.Contains(t, runCommand(t, 0, "routes", "live/final", "--admin", edge.adminAddress), "The link from core has a cost of 50ms")
	meshArguments := []string{"mesh", origin.adminAddress, core.adminAddress, leaf.adminAddress, edge.adminAddress}
	assert.NotContains(t, runCommand(t, 0, meshArguments...), "need the backup link")
	assert.Regexp(t, `after stop +relay pairs that need the backup link from origin to edge: 1 `, runCommand(t, 0, append(meshArguments, "--stop", "core")...))

	require.NoError(t, core.Signal(syscall.SIGTERM))
	waitForNextHop("origin")
	assert.Contains(t, runCommand(t, 0, "routes", "--admin", edge.adminAddress), "The link from origin is a backup")
}
