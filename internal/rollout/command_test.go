//go:build unix

package rollout

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runDeployment(t *testing.T, timeout time.Duration, name string, command ...string) error {
	commands := Commands{Directory: Directory(t.TempDir()), DeployCommand: command, Timeout: timeout}
	_, waitForExit, err := commands.StartDeployment(name, "v2")
	if err != nil {
		return err
	}
	return waitForExit()
}

func TestDeployCommandGetsItsArgumentsUnchangedAndTheNameLast(t *testing.T) {
	err := runDeployment(t, time.Minute, "fra-1", "sh", "-c", `echo first; echo "$1|$2|$RELAYMESH_ROLLOUT_PROTOCOL"; exit 4`, "sh", "a b; $(c)")
	require.Regexp(t, `^sh: exit status 4; \S+/fra-1.log ends with "a b; \$\(c\)\|fra-1\|v2"$`, err)
}

func TestInvalidRelayNameReachesNoCommand(t *testing.T) {
	for _, name := range []string{"a;reboot", "-oProxyCommand=x", "../state", ""} {
		require.ErrorContains(t, runDeployment(t, time.Minute, name, "true"), "expected", name)
	}
}

func TestDeployCommandIsKilledAtItsTimeout(t *testing.T) {
	require.ErrorContains(t, runDeployment(t, 10*time.Millisecond, "600", "sleep"), "timeout after 10ms")
}

func TestTimeoutThatPrecedesTheStartOfACommandIsNamed(t *testing.T) {
	require.ErrorContains(t, runDeployment(t, time.Nanosecond, "600", "sleep"), "timeout after 1ns")
}

func TestSecondRolloutCannotUseTheSameDirectory(t *testing.T) {
	directory := Directory(t.TempDir())
	releaseLock, err := directory.AcquireLock()
	require.NoError(t, err)
	_, err = directory.AcquireLock()
	require.ErrorContains(t, err, "another rollout is running")
	require.NoError(t, releaseLock())
}

func TestDamagedStateIsReportedWithItsPath(t *testing.T) {
	for _, content := range []string{"", "{", "{}", `{"format_version":2,"relays":{}}`, `{"format_version":1,"relays":{"a":null}}`} {
		path := filepath.Join(t.TempDir(), stateFileName)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Directory(filepath.Dir(path)).LoadState()
		require.ErrorContains(t, err, path, content)
	}
}

func TestRunningDeployCommandIsFoundWithAndWithoutItsProcessID(t *testing.T) {
	directory := t.TempDir()
	commands := Commands{Directory: Directory(directory), DeployCommand: []string{"sh", "-c", `until [ -e "$0" ]; do sleep 0.02; done`, directory + "/end"}, Timeout: time.Minute}
	processID, waitForExit, err := commands.StartDeployment("a", "v2")
	require.NoError(t, err)
	require.Contains(t, commands.FindDeployment("a", processID), fmt.Sprint(processID))
	require.Contains(t, commands.FindDeployment("a", 0), "a.log")
	require.NoError(t, os.WriteFile(directory+"/end", nil, 0o600))
	require.NoError(t, waitForExit())
	require.Empty(t, commands.FindDeployment("a", processID)+commands.FindDeployment("a", 0)+commands.FindDeployment("b", 0))
}
