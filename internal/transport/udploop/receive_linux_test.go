package udploop

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimestampedMessagesOfBothQueuesReportTheirWaitInOrderOfArrival(t *testing.T) {
	const minWait = 5 * time.Millisecond
	routine, urgent := make([]byte, testLengthUnit), bytes.Repeat([]byte{0x40}, testLengthUnit+1)
	client, _ := openSocket(t, "udp", "127.0.0.1")
	socket, port := openSocket(t, "udp", "") // Its messages also have a local address.
	require.True(t, socket.SeparateRoutineInput(testLengthUnit))
	require.True(t, socket.EnableMuting())
	server, paths := socket.(*systemSocket), []Path{{Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}}
	server.SetMuted(true)
	server.SetTimestamping(true)
	var messages []Message
	for startTime := time.Now(); len(messages) == 0 || messages[0].Wait < minWait; { // The kernel enables timestamps asynchronously.
		require.Less(t, time.Since(startTime), testTimeout)
		sendDatagrams(client, paths, urgent, urgent)
		waitForInput(t, int(server.descriptor))
		time.Sleep(minWait)
		sendDatagrams(client, paths, routine)
		waitForInput(t, server.routine.descriptor)
		messages, _ = server.Receive()
	}
	require.Equal(t, routine, messages[len(messages)-1].Data)
	require.Equal(t, urgent, messages[0].Data[:messages[0].SegmentBytes])
	require.True(t, messages[0].Local.IsValid())

	server.SetTimestamping(false)
	sendDatagrams(client, paths, urgent)
	waitForInput(t, int(server.descriptor))
	messages, _ = server.Receive()
	require.Zero(t, messages[0].Wait)
}
