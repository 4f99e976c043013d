//go:build linux

package operator_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// restartScript records each call in NAME.calls, and waits while NAME.hold exists. The relay holds the lock until it exits.
const restartScript = `
echo "$RELAYMESH_ROLLOUT_PROTOCOL" >>"$2.calls"
while [ -e "$2.hold" ]; do sleep 0.05; done
exec 9>"$2.lock"
flock --nonblock 9 || { kill "$(cat "$2.pid")" && flock 9; }
"$1" relay --config "$2.toml" --protocol "$RELAYMESH_ROLLOUT_PROTOCOL" >>"$2.log" 2>&1 &
echo $! >"$2.pid"`

// startScriptedPair starts the linked relays a and b with v1 and equal ports. deployCommand restarts one.
func startScriptedPair(t *testing.T) (seed string, deployCommand []string) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("restart", []byte(restartScript), 0o600))
	network := fmt.Sprintf("127.%d.%d.", 1+rand.N(60), rand.N(256))
	for index, name := range []string{"a", "b"} {
		configuration := fmt.Sprintf("name = %q\ndev = true\nlisten = '%[2]s%[3]d:24443'\npeer-listen = '%[2]s%[3]d:24444'\n"+
			"admin-listen = '%[2]s%[3]d:24445'\npeer = ['%[2]s%[4]d:24444']", name, network, 1+index, 2-index)
		require.NoError(t, os.WriteFile(name+".toml", []byte(configuration), 0o600))
		start := exec.Command("sh", "-e", "restart", binaryPath, name)
		start.Env = append(os.Environ(), "RELAYMESH_ROLLOUT_PROTOCOL=v1")
		require.NoError(t, start.Run())
		t.Cleanup(func() {
			processID, err := strconv.Atoi(readWords(name + ".pid"))
			require.NoError(t, err)
			assert.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
		})
	}
	relayProcess{adminAddress: network + "1:24445"}.waitUntilPeers(t, "b")
	relayProcess{adminAddress: network + "2:24445"}.waitUntilPeers(t, "a")
	return network + "1:24445", []string{"sh", "-e", "restart", binaryPath}
}

// readWords returns the words of a file on one line, or "" if it does not exist.
func readWords(path string) string {
	content, _ := os.ReadFile(path)
	return strings.Join(strings.Fields(string(content)), " ")
}

func TestRolloutFromOneSeedResumesAfterAKillAndRollsBack(t *testing.T) {
	seed, deployCommand := startScriptedPair(t)
	formatArguments := func(flags ...string) []string {
		return slices.Concat([]string{"rollout", "--seed", seed, "--canary-duration", "0s"}, flags, []string{"--"}, deployCommand)
	}
	assert.Regexp(t, `found 2 relays.*\n.*batch 1: 1 edge \(canary\): a\n.*batch 2: 1 edge: b\n`, runCommand(t, 0, formatArguments("--dry-run")...))
	assert.NoDirExists(t, "relaymesh-rollout")

	require.NoError(t, os.WriteFile("a.hold", nil, 0o600))
	require.NoError(t, os.WriteFile("b.hold", nil, 0o600))
	interrupted := startProcess(t, formatArguments("--protocol", "v2")...)
	require.Eventually(t, func() bool { return readWords("a.calls") == "v1 v2" }, waitTimeout, pollInterval)
	require.NoError(t, interrupted.Signal(os.Interrupt))
	interrupted.WaitForLog(t, "waiting for the result of 1 deploy command")
	require.NoError(t, os.Remove("a.hold"))
	interrupted.WaitForLog(t, "the same command resumes")

	killed := exec.CommandContext(t.Context(), binaryPath, formatArguments("--protocol", "v2")...)
	require.NoError(t, killed.Start())
	require.Eventually(t, func() bool { return readWords("b.calls") == "v1 v2" }, waitTimeout, pollInterval)
	assert.Contains(t, runCommand(t, 1, formatArguments("--protocol", "v2")...), "another rollout is running")
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())
	require.NoError(t, os.Remove("b.hold"))

	assert.Regexp(t, `(?s)resuming: 1 replaced, 1 interrupted.*2 relays replaced, 0 remaining.* 2 with \S+ v2$`, runCommand(t, 0, formatArguments("--protocol", "v2")...))
	assert.Regexp(t, `2 with \S+ v1$`, runCommand(t, 0, formatArguments("--rollback")...))
	// The kill has lost the exit code for b, and its version does not show whether the command has worked.
	assert.Equal(t, []string{"v1 v2 v1", "v1 v2 v2 v1"}, []string{readWords("a.calls"), readWords("b.calls")})
}

func TestRollbackRepairsTheSeedThatADeploymentLeftDown(t *testing.T) {
	seed, deployCommand := startScriptedPair(t)
	const failingScript = `kill -KILL "$(cat "$0.pid")"; flock "$0.lock" false`
	assert.Contains(t, runCommand(t, 1, "rollout", "--seed", seed, "--", "sh", "-c", failingScript), "a failed")
	rollbackArguments := slices.Concat([]string{"rollout", "--seed", seed, "--rollback", "--"}, deployCommand)
	assert.Contains(t, runCommand(t, 0, rollbackArguments...), "1 relay replaced, 0 remaining; the fleet has 2 relays")
}

func TestRolloutErrorsNameTheCause(t *testing.T) {
	t.Chdir(t.TempDir())
	relay := startRelay(t, "a", "dev = true")
	relay.waitUntilPeers(t)
	assert.Contains(t, runCommand(t, 1, "rollout", "--", "true"), "give --seed or --fleet")
	assert.Contains(t, runCommand(t, 1, "rollout", "--seed", relay.adminAddress, "--", "./absent"), `deploy command: exec: "./absent"`)
	assert.Contains(t, runCommand(t, 1, "rollout", "--seed", "no-port", "--", "true"), "no relay answers at the seed no-port")
	assert.Regexp(t, `(?s)a failed: false: exit status 1.*the canary has failed`, runCommand(t, 1, "rollout", "--seed", relay.adminAddress, "--", "false"))
}
