//go:build linux

package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/netem"
)

func TestLinkLeavesARemovedAddressOfAPeerThatHasAnother(t *testing.T) {
	t.Parallel()
	acceptor, path := startRelay(t, "acceptor"), filepath.Join(t.TempDir(), "relay.toml")
	oldAddress, newAddress := startPath(t, acceptor.peerAddress, netem.Properties{}).address, acceptor.peerAddress
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	dialer := startRelay(t, "dialer", "--dev", "--config", path)
	for index, step := range []struct{ list, expectedAddress string }{
		{fmt.Sprintf("%q", oldAddress), oldAddress},
		{fmt.Sprintf("%q, %q", oldAddress, newAddress), oldAddress},
		{fmt.Sprintf("%q", newAddress), newAddress},
	} {
		require.NoError(t, os.WriteFile(path, []byte("peer = ["+step.list+"]"), 0o600))
		require.NoError(t, dialer.Signal(syscall.SIGHUP))
		dialer.WaitForLog(t, fmt.Sprintf("(?s)(?:configuration reloaded.*){%d}", index+1))
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			peers, err := dialer.admin.ListPeers(t.Context())
			require.NoError(collect, err)
			require.Len(collect, peers, 1)
			assert.Equal(collect, step.expectedAddress, peers[0].Address)
		}, setupTimeout, pollInterval)
		dialer.waitForLinks(t, 1)
	}
}
