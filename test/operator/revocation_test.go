//go:build unix

package operator_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRelayAcceptsNoAdminCertificateBeforeItsSource(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "cert", "ca", "--out", "mesh")
	runCommand(t, 0, "cert", "relay", "mesh", "--out", "mesh")
	runCommand(t, 0, "cert", "admin", "alice", "--out", "mesh")
	runCommand(t, 0, "cert", "admin", "mallory", "--out", "mesh")
	require.NoError(t, os.WriteFile("tokens", []byte("0123456789abcdef"), 0o600))
	relay := startRelay(t, "mesh", formatCertificateKeys("mesh")+"admin-tls = true\nadmin-token-file = 'tokens'\nsource = 'fleet.toml'\n")
	query := []string{"status", "--admin", relay.adminAddress, "--admin-ca", "mesh/ca.crt"}
	formatQuery := func(holder string) []string {
		return append(query, "--admin-cert", "mesh/"+holder+".crt", "--admin-key", "mesh/"+holder+".key")
	}
	for _, holder := range []string{"mallory", "mesh"} {
		assert.Contains(t, runCommand(t, 1, formatQuery(holder)...), "until it has loaded its source")
	}
	assert.Contains(t, runCommand(t, 0, append(query, "--admin-token-file", "tokens")...), "awaiting_source")

	require.NoError(t, os.WriteFile("next", []byte("version = 1\ndeny-client = ['mallory']"), 0o600))
	require.NoError(t, os.Rename("next", "fleet.toml"))
	waitForOutput(t, `state +ready`, formatQuery("alice")...)
	assert.Contains(t, runCommand(t, 1, formatQuery("mallory")...), "deny-client")
}
