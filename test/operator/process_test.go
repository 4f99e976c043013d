//go:build unix

// Package operator_test tests the operator commands on real relay processes.
package operator_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

var binaryPath string

func TestMain(m *testing.M) {
	testsupport.RunWithBinary(m, &binaryPath)
}

// runCommand runs relaymesh to completion, and returns its trimmed output.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	return testsupport.RunCommand(t, exec.CommandContext(t.Context(), binaryPath, arguments...), expectedExitCode)
}

func startProcess(t *testing.T, arguments ...string) testsupport.Process {
	t.Helper()
	return testsupport.StartProcess(t, exec.Command(binaryPath, arguments...), nil)
}

type relayProcess struct {
	testsupport.Process
	name, clientAddress, peerAddress, adminAddress string
}

// startRelay starts a relay whose configuration file is NAME.toml in the working directory.
func startRelay(t *testing.T, name, configuration string) relayProcess {
	t.Helper()
	require.NoError(t, os.WriteFile(name+".toml", []byte(configuration), 0o600))
	started := startProcess(t, "relay", "--config", name+".toml", "--name", name,
		"--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0")
	clientAddress, peerAddress, adminAddress := started.WaitForRelayAddresses(t)
	return relayProcess{started, name, clientAddress, peerAddress, adminAddress}
}

func (r relayProcess) reloadConfiguration(t *testing.T, configuration string) {
	t.Helper()
	require.NoError(t, os.WriteFile(r.name+".toml", []byte(configuration), 0o600))
	require.NoError(t, r.Signal(syscall.SIGHUP))
}

// waitUntilPeers waits until the relay is ready, and its peers are exactly expectedNames and up.
func (r relayProcess) waitUntilPeers(t *testing.T, expectedNames ...string) {
	t.Helper()
	client := admin.Client{Address: r.adminAddress}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := client.GetStatus(t.Context())
		require.NoError(collect, err)
		assert.True(collect, status.Ready)
		peers, err := client.ListPeers(t.Context())
		require.NoError(collect, err)
		var actualNames []string
		for _, peer := range peers {
			assert.Equal(collect, admin.PeerUp, peer.State, "%+v", peer)
			actualNames = append(actualNames, peer.Name)
		}
		assert.Equal(collect, expectedNames, actualNames)
	}, waitTimeout, pollInterval)
}
