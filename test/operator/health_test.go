//go:build unix

package operator_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/identity"
)

// waitForResponse waits until the status code and the body of the admin path, separated by a space, match pattern.
func (r relayProcess) waitForResponse(t *testing.T, path, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+r.adminAddress+path, nil)
		require.NoError(collect, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(collect, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(collect, err)
		assert.Regexp(collect, pattern, fmt.Sprint(response.StatusCode, " ", string(body)))
	}, waitTimeout, pollInterval)
}

func TestSignalsCordonARelayWhoseAdminServerIsReadOnly(t *testing.T) {
	t.Chdir(t.TempDir())
	relay := startRelay(t, "a", "dev = true")
	assert.Contains(t, runCommand(t, 1, "cordon", "--admin", relay.adminAddress), "read-only: set admin-write")
	relay.waitForResponse(t, "/readyz", "^200 ready")
	require.NoError(t, relay.Signal(syscall.SIGUSR1))
	relay.waitForResponse(t, "/readyz", "^503 cordoned")
	relay.waitForResponse(t, "/healthz", "^200")
	require.NoError(t, relay.Signal(syscall.SIGUSR2))
	relay.waitForResponse(t, "/readyz", "^200 ready")
}

func TestCordonSendsNewClientsToTheFallbackAndADrainMovesTheOthers(t *testing.T) {
	t.Chdir(t.TempDir())
	fallback := startRelay(t, "fallback", "dev = true")
	first := startRelay(t, "first", fmt.Sprintf("dev = true\nadmin-write = true\ndrain-timeout = '1m'\npeer = [%q]", fallback.peerAddress))
	first.waitUntilPeers(t, "fallback")
	addresses := []string{"--dev", "--relay", first.clientAddress, "--relay", fallback.clientAddress}
	startProcess(t, append([]string{"publish", "live/final", "--synthetic", "--frame-interval=20ms"}, addresses...)...)
	first.waitForResponse(t, "/api/sessions", `"broadcasts":1`)
	assert.Regexp(t, `\n127.0.0.1:\d+ .* 1 +0 `, runCommand(t, 0, "sessions", "--admin", first.adminAddress))

	assert.Equal(t, "first is cordoned and has 1 client sessions.", runCommand(t, 0, "cordon", "--admin", first.adminAddress))
	runCommand(t, 0, append([]string{"subscribe", "live/final", "--count=3"}, addresses...)...)
	first.waitForResponse(t, "/metrics", `relaymesh_client_refusals_total{reason="cordoned"} [1-9]`)
	fallback.waitForResponse(t, "/metrics", `relaymesh_client_egress_bytes_total [1-9]`)
	assert.Contains(t, runCommand(t, 0, "uncordon", "--admin", first.adminAddress), "first is ready")

	watcher := startProcess(t, append([]string{"watch"}, addresses...)...)
	watcher.WaitForLog(t, "active live/final")
	require.NoError(t, first.Signal(syscall.SIGTERM))
	first.waitForResponse(t, "/readyz", "^503 draining")
	first.WaitForLog(t, "msg=drained")
	assert.Equal(t, 1, strings.Count(watcher.GetLog(), "active live/final"), watcher.GetLog())
	assert.NotContains(t, watcher.GetLog(), "ended live/final")
	fallback.waitForResponse(t, "/readyz", "^503 isolated")
	assert.Regexp(t, `\nfirst +\S+ +- +down +in `, runCommand(t, 0, "peers", "--admin", fallback.adminAddress))
}

func TestRelayIsNotReadyUntilItsExpiredCertificateIsRenewed(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "cert", "ca")
	runCommand(t, 0, "cert", "relay", "a")
	authority, err := identity.LoadAuthority(".")
	require.NoError(t, err)
	keyPair, err := authority.IssueRelay("a", nil, 4*time.Second)
	require.NoError(t, err)
	require.NoError(t, keyPair.WriteFiles("expiring.crt", "expiring.key"))
	formatCredentials := func(name string) string {
		return fmt.Sprintf("tls-ca = 'ca.crt'\ntls-cert = '%s.crt'\ntls-key = '%[1]s.key'", name)
	}
	relay := startRelay(t, "a", formatCredentials("expiring"))
	relay.waitForResponse(t, "/readyz", "^503 certificate_expired")

	relay.reloadConfiguration(t, formatCredentials("missing"))
	relay.waitForResponse(t, "/metrics", `(?s)relaymesh_failed_reloads_total 1\n.*relaymesh_last_reload_failed 1\n`)
	relay.reloadConfiguration(t, formatCredentials("a"))
	relay.waitForResponse(t, "/readyz", "^200 ready")
	relay.waitForResponse(t, "/metrics", `relaymesh_last_reload_failed 0\n`)
}

func TestDrainTimeoutNeedsAUnit(t *testing.T) {
	t.Setenv("RELAYMESH_DRAIN_TIMEOUT", "")
	checkArguments := []string{"config", "check", "--dev", "--name", "a", "--print"}
	assert.Contains(t, runCommand(t, 0, checkArguments...), "drain-timeout = '1.5s'")
	t.Setenv("RELAYMESH_DRAIN_TIMEOUT", "0s")
	assert.Contains(t, runCommand(t, 0, checkArguments...), "drain-timeout = '0s'")
	for _, value := range []string{"5", "-1s"} {
		assert.Contains(t, runCommand(t, 80, append(checkArguments, "--drain-timeout="+value)...), "expected a duration with a unit")
	}
}

func TestOnlyARelayInItsOwnListOfAbsentPeersIsReadyAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	closedAddress := strings.Replace(silent.LocalAddr().String(), "127.0.0.1", "127.0.0.2", 1)
	first, edge, partitioned := startRelay(t, "first", "dev = true"), startRelay(t, "edge", "dev = true"), startRelay(t, "partitioned", "dev = true")
	edge.reloadConfiguration(t, fmt.Sprintf("dev = true\npeer = [%q]", closedAddress))
	partitioned.reloadConfiguration(t, fmt.Sprintf("dev = true\npeer = [%q, %q, %q]", partitioned.peerAddress, closedAddress, silent.LocalAddr()))
	first.reloadConfiguration(t, fmt.Sprintf("dev = true\npeer = [%q, %q]", first.peerAddress, closedAddress))
	for relay, expected := range map[relayProcess]admin.State{first: admin.StateReady, edge: admin.StateIsolated, partitioned: admin.StateIsolated} {
		relay.WaitForLog(t, "nothing listens on the port")
		status, err := admin.Client{Address: relay.adminAddress}.GetStatus(t.Context())
		require.NoError(t, err)
		assert.Equal(t, expected, status.State, relay.name)
	}
}
