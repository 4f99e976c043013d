//go:build unix

package operator_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitForOutput repeats a command until its output matches pattern.
func waitForOutput(t *testing.T, pattern string, arguments ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, _ := exec.CommandContext(t.Context(), binaryPath, arguments...).CombinedOutput()
		assert.Regexp(collect, pattern, string(output))
	}, waitTimeout, pollInterval)
}

func waitForFile(t *testing.T, path, pattern string) (content string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		data, _ := os.ReadFile(path)
		content = string(data)
		assert.Regexp(collect, pattern, content)
	}, waitTimeout, pollInterval)
	return content
}

func TestOperatorSeesViewersPublishersAndRefusals(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "token", "key")
	const configuration = "dev = true\ntoken-key = ['token.pub.jwk']\naccess-log = '%s.log'\npeer = [%s]"
	origin := startRelay(t, "origin", fmt.Sprintf(configuration, "origin", ""))
	edgeConfiguration := fmt.Sprintf(configuration, "edge", "'"+origin.peerAddress+"'")
	edge := startRelay(t, "edge", edgeConfiguration)
	edge.waitUntilPeers(t, "origin")
	require.NoError(t, os.WriteFile("fleet.txt", []byte(origin.adminAddress+"\n"+edge.adminAddress), 0o600))
	var tokens []string
	formatArguments := func(relay relayProcess, subject, grant string, arguments ...string) []string {
		tokens = append(tokens, runCommand(t, 0, "token", "issue", "--subject", subject, grant))
		return append(arguments, "--dev", "--relay", "https://"+relay.clientAddress, "--token", tokens[len(tokens)-1])
	}
	publisher := startProcess(t, formatArguments(origin, "alice", "--put=live", "publish", "live/final", "--synthetic", "--frame-interval=50ms")...)
	viewer := startProcess(t, formatArguments(edge, "bob", "--get=live", "subscribe", "live/final")...)
	startProcess(t, formatArguments(origin, "carol", "--get=live", "subscribe", "live/final")...)
	runCommand(t, 1, formatArguments(edge, "mallory", "--get=free", "watch", "live")...)

	waitForOutput(t, `live +2 +\d+ +[1-9].*\n\(total of 2 relays\) +2 `, "audience", "--depth", "1", "--fleet", "fleet.txt")
	waitForOutput(t, `(?s)^ADDRESS[^\n]*\n\S+ +bob [^\n]* edge\n\n.*may get +"live".*subscribes +"live/final"`, "sessions", "--subject", "bob", "--fleet", "fleet.txt")
	assert.Regexp(t, `NOT ASKED.*\norigin `, runCommand(t, 3, "audience", "--seed", edge.adminAddress))
	waitForFile(t, "edge.log", `"subject":"mallory".*"refusals":\[\{[^}]*"request":"watch","name":"live","reason":"the name is outside the get`)

	require.NoError(t, os.Rename("edge.log", "edge.log.1"))
	edge.reloadConfiguration(t, edgeConfiguration)
	edge.WaitForLog(t, "configuration reloaded")
	viewer.WaitForLog(t, `(?m)^\d+ \S+Z`)
	require.NoError(t, viewer.Signal(syscall.SIGTERM))
	edgeLog := waitForFile(t, "edge.log", `"subject":"bob".*"closed_by":"client".*"subscribed":\[\{"name":"live/final","bytes":[1-9]`)
	require.NoError(t, publisher.Signal(syscall.SIGTERM))
	waitForOutput(t, `\S+Z +\S+Z +departure +origin +alice +127\.0\.0\.1:`, "routes", "live/final", "--admin", edge.adminAddress, "--fleet", "fleet.txt")
	waitForFile(t, "origin.log", `"subject":"alice".*"published":\["live/final"\]`)
	require.NoError(t, origin.Signal(syscall.SIGTERM))
	originLog := waitForFile(t, "origin.log", `"subject":"carol"`)
	for _, token := range tokens {
		assert.NotContains(t, edgeLog+originLog, strings.Split(token, ".")[2])
	}
}
