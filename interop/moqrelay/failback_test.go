//go:build interop

package moqrelay

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRouteReturnsToARestartedExternalRelay(t *testing.T) {
	t.Setenv("RELAYMESH_BACKUP_PEER", "b")
	m := startMesh(t, meshOptions{}, "a-T-c", "a-b-c")
	require.NoError(t, m.dialClient("a").Publish(nil, "x"))
	waitForNextHop := func(expected string) {
		waitUntil(t, func(c *assert.CollectT) {
			selected := m.getRoute(c, "c", "x").Selected
			require.NotNil(c, selected)
			assert.Equal(c, expected, selected.Peer)
		})
	}
	waitForNextHop("T")
	m.sendSignal("T", syscall.SIGKILL)
	waitForNextHop("b")
	m.startRelays("T")
	m.waitForLinks()
	waitForNextHop("T")
}
