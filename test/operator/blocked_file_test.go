//go:build linux

package operator_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// waitForBlockedReader returns when a process has opened the FIFO at path. Its read blocks until the test ends.
func waitForBlockedReader(t *testing.T, path string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		require.NoError(collect, err)
		t.Cleanup(func() { _ = writer.Close() })
	}, waitTimeout, pollInterval)
}

func requireExitAfterSIGTERM(t *testing.T, process testsupport.Process) {
	t.Helper()
	require.NoError(t, process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(5*time.Second, func() { _ = process.Kill() }).Stop()
	state, err := process.Wait()
	require.NoError(t, err)
	require.True(t, state.Success(), "the process ended with %q, expected exit status 0 within 5 s", state)
}

func TestBlockedReloadDelaysNeitherACordonNorTheExit(t *testing.T) {
	t.Chdir(t.TempDir())
	relay := startRelay(t, "a", "dev = true")
	require.NoError(t, os.Remove("a.toml"))
	require.NoError(t, syscall.Mkfifo("a.toml", 0o600))
	require.NoError(t, relay.Signal(syscall.SIGHUP))
	waitForBlockedReader(t, "a.toml")
	require.NoError(t, relay.Signal(syscall.SIGUSR1))
	relay.waitForResponse(t, "/readyz", "^503 cordoned")
	requireExitAfterSIGTERM(t, relay.Process)
}

func TestBlockedStartDoesNotDelayTheExit(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, syscall.Mkfifo("a.toml", 0o600))
	process := startProcess(t, "relay", "--config", "a.toml")
	waitForBlockedReader(t, "a.toml")
	requireExitAfterSIGTERM(t, process)
}
