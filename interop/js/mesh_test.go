//go:build interop

package js

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

const waitTimeout = 60 * time.Second

var binaryPath string

func TestMain(m *testing.M) {
	testsupport.LimitParallelTests(4)
	testsupport.RunWithBinary(m, &binaryPath)
}

func waitUntil(t *testing.T, check func(c *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, 50*time.Millisecond)
}

// mesh starts relays with --dev, or with a CA and a token key from the command line tools.
type mesh struct {
	t         *testing.T
	isDev     bool
	directory string
	// lite04Role is the role whose clients offer only moq-lite-04, or empty.
	lite04Role string
}

type relay struct {
	process                    *os.Process
	clientAddress, peerAddress string
	certificatePath            string // Empty under --dev.
	admin                      admin.Client
}

func newMesh(t *testing.T, isDev bool) *mesh {
	m := &mesh{t: t, isDev: isDev, directory: t.TempDir()}
	if !isDev {
		m.runCommand("cert", "ca")
		m.runCommand("token", "key")
	}
	return m
}

func (m *mesh) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(binaryPath, arguments...)
	command.Dir = m.directory
	return command
}

func (m *mesh) runCommand(arguments ...string) string {
	return testsupport.RunCommand(m.t, m.buildCommand(arguments...), 0)
}

func (m *mesh) startRelay(name, protocol string, peers ...*relay) *relay {
	started := &relay{}
	command := m.buildCommand("relay", "--name", name, "--protocol", protocol, "--log-level", "debug",
		"--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0")
	for _, peer := range peers {
		command.Args = append(command.Args, "--peer", peer.peerAddress)
	}
	if m.isDev {
		command.Args = append(command.Args, "--dev")
	} else {
		m.runCommand("cert", "relay", name, "--host", "127.0.0.1", "--days", "7") // A browser pins no certificate valid for over 14 days.
		started.certificatePath = filepath.Join(m.directory, name+".crt")
		command.Args = append(command.Args, "--tls-ca", "ca.crt", "--tls-cert", name+".crt", "--tls-key", name+".key", "--token-key", "token.pub.jwk")
	}
	process := testsupport.StartProcess(m.t, command, nil)
	started.process = process.Process
	started.clientAddress, started.peerAddress, started.admin.Address = process.WaitForRelayAddresses(m.t)
	return started
}

// buildURL returns a URL with the path /room and, except under --dev, a token with the given grant flags.
func (m *mesh) buildURL(target *relay, grantFlags ...string) string {
	if m.isDev {
		return "http://" + target.clientAddress + "/room"
	}
	return "https://" + target.clientAddress + "/room?jwt=" + m.runCommand(append([]string{"token", "issue", "--root", "room"}, grantFlags...)...)
}

func (r *relay) waitForLinks(t *testing.T, expectedProtocols map[string]string) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) {
		peers, err := r.admin.ListPeers(t.Context())
		require.NoError(c, err)
		actualProtocols := map[string]string{}
		for _, peer := range peers {
			if peer.State == admin.PeerUp {
				actualProtocols[peer.Name] = peer.Protocol
			}
		}
		assert.Equal(c, expectedProtocols, actualProtocols)
	})
}

// findNextHop waits for a route. It returns "" for a local publisher.
func (r *relay) findNextHop(t *testing.T, name string) (peer string) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) { peer = r.requireNextHop(t.Context(), c, name) })
	return peer
}

func (r *relay) waitForNextHop(t *testing.T, name, expectedPeer string) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) { assert.Equal(c, expectedPeer, r.requireNextHop(t.Context(), c, name)) })
}

func (r *relay) requireNextHop(ctx context.Context, c *assert.CollectT, name string) string {
	route, err := r.admin.GetRoute(ctx, name)
	require.NoError(c, err)
	require.NotNil(c, route.Selected)
	return route.Selected.Peer
}
