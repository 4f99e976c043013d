//go:build unix

package operator_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The reload gives the hub a certificate of a new CA, which the retained peer
// does not trust. If the reload closed that link, no handshake could restore it.
func TestSIGHUPReloadsPeersCertificatesAndKeysAndKeepsOtherLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	var authorityBundle []byte
	tokens := map[string]string{}
	for generation, relayNames := range map[string][]string{"old": {"hub", "retained", "removed"}, "new": {"hub", "added"}} {
		runCommand(t, 0, "cert", "ca", "--out", generation)
		for _, name := range relayNames {
			runCommand(t, 0, "cert", "relay", name, "--host", "127.0.0.1", "--out", generation)
		}
		runCommand(t, 0, "token", "key", generation+"/token")
		tokens[generation] = runCommand(t, 0, "token", "issue", "--key", generation+"/token.jwk", "--put", "", "--get", "")
		authority, err := os.ReadFile(generation + "/ca.crt")
		require.NoError(t, err)
		authorityBundle = slices.Concat(authorityBundle, authority)
	}
	require.NoError(t, os.WriteFile("both.crt", authorityBundle, 0o600))
	formatCredentials := func(authorityPath, generation, name string) string {
		return fmt.Sprintf("tls-ca = %q\ntls-cert = '%s/%s.crt'\ntls-key = '%[2]s/%[3]s.key'\ntoken-key = ['%[2]s/token.pub.jwk']\n", authorityPath, generation, name)
	}
	formatClientArguments := func(relay relayProcess, authorityGeneration, tokenGeneration string, arguments ...string) []string {
		return append(arguments, "--relay", "https://"+relay.clientAddress, "--ca", authorityGeneration+"/ca.crt", "--token", tokens[tokenGeneration])
	}

	retained := startRelay(t, "retained", formatCredentials("old/ca.crt", "old", "retained"))
	removed := startRelay(t, "removed", formatCredentials("both.crt", "old", "removed"))
	added := startRelay(t, "added", formatCredentials("new/ca.crt", "new", "added"))
	hub := startRelay(t, "hub", formatCredentials("old/ca.crt", "old", "hub")+fmt.Sprintf("peer = [%q, %q]", retained.peerAddress, removed.peerAddress))
	hub.waitUntilPeers(t, "removed", "retained")
	startProcess(t, formatClientArguments(hub, "old", "old", "publish", "live/before", "--synthetic")...)
	watcher := startProcess(t, formatClientArguments(retained, "old", "old", "watch")...)
	watcher.WaitForLog(t, "live/before")

	hub.reloadConfiguration(t, "peers = []")
	hub.WaitForLog(t, `reload failed.*hub.toml:1: unknown key`)
	hub.waitUntilPeers(t, "removed", "retained")

	renewed := formatCredentials("both.crt", "new", "hub") + fmt.Sprintf("peer = [%q, %q]", retained.peerAddress, added.peerAddress)
	hub.reloadConfiguration(t, strings.Replace(renewed, "token-key = [", "token-key = ['old/token.pub.jwk', ", 1))
	hub.waitUntilPeers(t, "added", "retained")
	startProcess(t, formatClientArguments(hub, "new", "new", "publish", "live/after", "--synthetic")...)
	watcher.WaitForLog(t, "live/after")
	assert.Equal(t, 1, strings.Count(watcher.GetLog(), "live/before"), "expected one start and no end")

	hub.reloadConfiguration(t, renewed)
	watcher.WaitForLog(t, "ended live/before")
	assert.Contains(t, runCommand(t, 1, formatClientArguments(hub, "new", "old", "watch", "--count", "1")...), "unauthorized")
	assert.Equal(t, 1, strings.Count(watcher.GetLog(), "live/after"), "expected one start and no end")
}
