package udploop

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testLengthUnit = 11

func waitForInput(t *testing.T, descriptor int) {
	require.Eventually(t, func() bool { return hasInput(descriptor) }, testTimeout, time.Millisecond)
}

func hasInput(descriptor int) bool {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	return byteCount > 0
}

func TestOnlyRoutineDatagramsBypassThePolledSocket(t *testing.T) {
	routine, urgent := bytes.Repeat([]byte{0x3f}, 3*testLengthUnit), bytes.Repeat([]byte{0x40}, 2*testLengthUnit+1)
	for _, host := range []string{"127.0.0.1", ""} {
		client, _ := openSocket(t, "udp", "127.0.0.1")
		socket, port := openSocket(t, "udp", host)
		require.True(t, socket.SeparateRoutineInput(testLengthUnit))
		server, paths := socket.(*systemSocket), []Path{{Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}}
		receiveAll := func() (datagrams [][]byte) {
			messages, _ := server.Receive()
			for _, message := range messages {
				require.Equal(t, host == "", message.Local.IsValid())
				datagrams = slices.AppendSeq(datagrams, slices.Chunk(message.Data, message.SegmentBytes))
			}
			return datagrams
		}

		sendDatagrams(client, paths, routine, routine)
		waitForInput(t, server.routine.descriptor)
		require.False(t, hasInput(int(server.descriptor)))
		sendDatagrams(client, paths, urgent)
		waitForInput(t, int(server.descriptor))
		require.Equal(t, [][]byte{routine, routine, urgent}, receiveAll())

		for _, joined := range [][][]byte{{routine, urgent}, {urgent, routine[:testLengthUnit]}, {bytes.Repeat([]byte{0x40}, testLengthUnit)}} {
			sendDatagrams(client, paths, joined...)
			waitForInput(t, int(server.descriptor))
			require.Equal(t, joined, receiveAll())
		}

		_, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(paths[0].Remote))
		require.ErrorIs(t, err, unix.EADDRINUSE)
	}
}

func TestRoutineDatagramReportsItsWait(t *testing.T) {
	const minWait = 20 * time.Millisecond
	client, _ := openSocket(t, "udp", "127.0.0.1")
	server, port := openSocket(t, "udp", "127.0.0.1")
	require.True(t, server.SeparateRoutineInput(testLengthUnit))
	require.Eventually(t, func() bool { // The kernel enables timestamps asynchronously.
		sendTime := time.Now()
		sendDatagrams(client, []Path{{Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}}, make([]byte, testLengthUnit))
		time.Sleep(2 * minWait)
		messages, _ := server.Receive()
		return len(messages) == 1 && minWait <= messages[0].Wait && messages[0].Wait <= time.Since(sendTime)
	}, testTimeout, time.Millisecond)
}
