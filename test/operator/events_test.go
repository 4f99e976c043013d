//go:build unix

package operator_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEventsCommandContinuesAtAnotherRelay(t *testing.T) {
	t.Chdir(t.TempDir())
	origin := startRelay(t, "origin", "dev = true")
	edge := startRelay(t, "edge", fmt.Sprintf("dev = true\npeer = [%q]", origin.peerAddress))
	edge.waitUntilPeers(t, "origin")
	startProcess(t, "publish", "live/early", "other/name", "--synthetic", "--dev", "--relay", origin.clientAddress)
	startProcess(t, "watch", "live", "--dev", "--relay", edge.clientAddress).WaitForLog(t, "live/early")
	assert.Regexp(t, `snapshot_begin +no_position +edge .*\n\S+Z +start +snapshot +origin +live/early\n\S+ +snapshot_end +- +edge +-$`,
		runCommand(t, 0, "events", "live", "--once", "--admin", edge.adminAddress))

	require.NoError(t, os.WriteFile("fleet.txt", []byte(edge.adminAddress+"\n"+origin.adminAddress), 0o600))
	follower := startProcess(t, "events", "live", "--json", "--fleet", "fleet.txt")
	follower.WaitForLog(t, `"snapshot_end"`)
	publisher := startProcess(t, "publish", "live/late", "--synthetic", "--dev", "--relay", origin.clientAddress)
	follower.WaitForLog(t, `"type":"start","name":"live/late","cause":"\w+","time":"\S+Z","origin":"origin"`)
	require.NoError(t, edge.Kill())
	follower.WaitForLog(t, `following events" relay=origin`)
	require.NoError(t, publisher.Signal(syscall.SIGTERM))
	follower.WaitForLog(t, `"type":"end","name":"live/late"`)
	assert.Equal(t, 1, strings.Count(follower.GetLog(), "snapshot_begin"))
	assert.NotContains(t, follower.GetLog(), "other/name")
	require.NoError(t, origin.Kill())
	follower.WaitForLog(t, `"type":"disconnected"`)
}

func TestCrashOfAPublisherDuringAPauseOfItsOriginIsATimeout(t *testing.T) {
	t.Chdir(t.TempDir())
	origin := startRelay(t, "origin", "dev = true")
	arguments := []string{"publish", "--synthetic", "--dev", "--relay", origin.clientAddress}
	for index := range 5000 { // A large table waits longer for renewals after a pause.
		arguments = append(arguments, fmt.Sprint("other/", index))
	}
	publisher := startProcess(t, append(arguments, "live/x")...)
	follower := startProcess(t, "events", "live", "--json", "--admin", origin.adminAddress)
	follower.WaitForLog(t, `"type":"start","name":"live/x"`)
	require.NoError(t, publisher.Kill())
	time.Sleep(time.Second) // The relay reads the last packets.
	require.NoError(t, origin.Signal(syscall.SIGSTOP))
	time.Sleep(6 * time.Second) // It exceeds the idle timeout of the session.
	require.NoError(t, origin.Signal(syscall.SIGCONT))
	follower.WaitForLog(t, `"type":"end","name":"live/x"`)
	assert.Contains(t, follower.GetLog(), `"name":"live/x","cause":"timeout"`)
}

func TestServerSentEventsResumeAtTheLastID(t *testing.T) {
	t.Chdir(t.TempDir())
	relay := startRelay(t, "relay", "dev = true")
	// readUntil returns the stream up to the first event with text, and the ID of that event.
	readUntil := func(lastID, text string) (stream, id string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+relay.adminAddress+"/api/events", nil)
		require.NoError(t, err)
		request.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {lastID}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); !strings.Contains(stream, text); stream += lines.Text() + "\n" {
			require.True(t, lines.Scan(), stream)
			if value, isID := strings.CutPrefix(lines.Text(), "id: "); isID {
				id = value
			}
		}
		return stream, id
	}
	_, id := readUntil("", "snapshot_end")
	startProcess(t, "publish", "live/a", "--synthetic", "--dev", "--relay", relay.clientAddress)
	stream, _ := readUntil(id, "live/a")
	assert.Contains(t, stream, `data: {"type":"start","name":"live/a","cause":"publish"`)
	assert.NotContains(t, stream, "snapshot")
}

func TestAdminServerRequiresCertificateOrToken(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, directory := range []string{"mesh", "foreign"} {
		runCommand(t, 0, "cert", "ca", "--out", directory)
		runCommand(t, 0, "cert", "admin", "alice", "--out", directory)
	}
	runCommand(t, 0, "cert", "relay", "mesh", "--out", "mesh")
	runCommand(t, 0, "cert", "client", "camera", "--get", "", "--out", "mesh")
	for path, content := range map[string]string{"tokens": "\ufeff# Rotated monthly\r\n0123456789abcdef\r\n", "old": "0123456789abcdef", "short": "secret"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	configuration := formatCertificateKeys("mesh") + "admin-tls = true\nadmin-token-file = 'tokens'\n"
	relay := startRelay(t, "mesh", configuration)
	queryStatus := func(expectedExitCode int, flags ...string) string {
		return runCommand(t, expectedExitCode, append([]string{"status", "--admin", relay.adminAddress, "--admin-ca", "mesh/ca.crt"}, flags...)...)
	}
	queryWithCertificate := func(expectedExitCode int, prefix string) string {
		return queryStatus(expectedExitCode, "--admin-cert", prefix+".crt", "--admin-key", prefix+".key")
	}
	assert.Contains(t, queryStatus(1), "HTTP 401")
	assert.Contains(t, queryStatus(1, "--admin-token-file", "short"), "short:1: expected a token of at least 16")
	assert.Contains(t, queryStatus(1, "--admin-ca", "foreign/ca.crt"), "unknown authority")
	assert.Contains(t, queryWithCertificate(1, "foreign/alice"), "unknown authority")
	assert.Contains(t, queryWithCertificate(1, "mesh/camera"), "admin certificate")
	assert.Contains(t, runCommand(t, 1, "sessions", "--admin", relay.adminAddress, "--admin-ca", "mesh/ca.crt",
		"--admin-cert", "mesh/mesh.crt", "--admin-key", "mesh/mesh.key"), "admin certificate")
	assert.Regexp(t, `name +mesh`, queryWithCertificate(0, "mesh/alice"))
	follower := startProcess(t, "events", "--admin", relay.adminAddress, "--admin-ca", "mesh/ca.crt", "--admin-token-file", "old")
	follower.WaitForLog(t, "snapshot_end")

	require.NoError(t, os.WriteFile("tokens", []byte("fedcba9876543210"), 0o600))
	relay.reloadConfiguration(t, configuration+"deny-client = ['alice']")
	follower.WaitForLog(t, "HTTP 401")
	assert.Contains(t, queryWithCertificate(1, "mesh/alice"), "deny-client")
	assert.Regexp(t, `name +mesh`, queryStatus(0, "--admin-token-file", "tokens"))
}
