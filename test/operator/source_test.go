//go:build unix

package operator_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRelayFollowsAFileAndAJWKSURL(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	t.Cleanup(server.Close)
	replaceFile := func(path, content string) {
		require.NoError(t, os.WriteFile("next", []byte(content), 0o600))
		require.NoError(t, os.Rename("next", path))
	}
	// rotateKey serves only a new key, and returns a token of it.
	rotateKey := func() string {
		_ = os.Remove("token.jwk")
		runCommand(t, 0, "token", "key")
		key, err := os.ReadFile("token.pub.jwk")
		require.NoError(t, errors.Join(err, os.Remove("token.pub.jwk")))
		replaceFile("jwks.json", fmt.Sprintf(`{"keys": [%s]}`, key))
		return runCommand(t, 0, "token", "issue", "--put", "", "--get", "", "--subject", "alice")
	}
	relay := startRelay(t, "a", fmt.Sprintf("dev = true\nsource = 'fleet.toml'\nsource-interval = '100ms'\ntoken-key = ['%s/jwks.json']", server.URL))
	waitForOutput(t, `(?s)state +awaiting_source.*no such file.*HTTP 404`, "status", "--admin", relay.adminAddress)
	replaceFile("fleet.toml", "\ufeffversion = 1\r\n")
	token := rotateKey()
	relay.waitUntilPeers(t)
	formatArguments := func(arguments ...string) []string {
		return append(arguments, "--dev", "--relay", "https://"+relay.clientAddress, "--token", token)
	}
	publisher := startProcess(t, formatArguments("publish", "live/a", "--synthetic")...)
	watcher := startProcess(t, formatArguments("watch")...)
	watcher.WaitForLog(t, "live/a")

	replaceFile("fleet.toml", "version = 1\nblock = ['live']")
	publisher.WaitForLog(t, "the operator has blocked the name")
	assert.Regexp(t, `(?s)live/a: blocked.* block +a +alice `, runCommand(t, 0, "routes", "live/a", "--admin", relay.adminAddress))
	assert.Contains(t, runCommand(t, 0, "config", "check-source", "fleet.toml"), "blocks 1 names")

	token = rotateKey()
	waitForOutput(t, "blocked the name", formatArguments("publish", "live/a", "--synthetic")...)
	watcher.WaitForLog(t, "unauthorized")
	replaceFile("fleet.toml", "version = 1\ndeny-clients = ['alice']")
	assert.Contains(t, runCommand(t, 1, "config", "check", "a.toml", "--name", "a"), `line 2: unknown key "deny-clients"`)
	replaceFile("fleet.toml", "version = 1\ndeny-client = ['alice']")
	relay.WaitForLog(t, `(?s)(source applied" setting=source.*){3}`)
	assert.Contains(t, runCommand(t, 1, formatArguments("watch")...), "deny-client")
}
