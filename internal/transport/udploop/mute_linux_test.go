package udploop

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMutedSocketKeepsItsInputAndReportsItAfterwards(t *testing.T) {
	client, _ := openSocket(t, "udp", "127.0.0.1")
	socket, port := openSocket(t, "udp", "127.0.0.1")
	require.True(t, socket.EnableMuting())
	server, paths := socket.(*systemSocket), []Path{{Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}}
	isPollerReady := func() bool {
		count, _ := unix.EpollWait(int(server.pollerDescriptor), make([]unix.EpollEvent, 1), 0)
		return count > 0
	}
	server.SetMuted(true)
	sendDatagrams(client, paths, []byte("first"))
	waitForInput(t, int(server.descriptor))
	require.False(t, isPollerReady())
	server.SetMuted(false)
	require.True(t, isPollerReady())

	datagrams, path := receiveDatagrams(server, 1)
	sendDatagrams(server, []Path{path}, datagrams...)
	datagrams, _ = receiveDatagrams(client, 1)
	require.Equal(t, [][]byte{[]byte("first")}, datagrams)
}
