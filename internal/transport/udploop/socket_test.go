package udploop

import (
	"bytes"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testTimeout = 20 * time.Second

func openSocket(t *testing.T, network, host string) (Socket, uint16) {
	connection, err := net.ListenUDP(network, &net.UDPAddr{IP: net.ParseIP(host)})
	if err != nil {
		t.Skipf("the machine has no %s address %q: %v", network, host, err)
	}
	socket, err := NewSocket(connection)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	return socket, connection.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

func sendDatagrams(socket Socket, paths []Path, datagrams ...[]byte) {
	var batch Batch
	for _, path := range paths {
		for _, datagram := range datagrams {
			if batch.GetBuffer(len(datagram)) == nil {
				batch.SendTo(socket)
			}
			batch.AddDatagram(len(append(batch.GetBuffer(len(datagram)), datagram...)), path)
		}
	}
	batch.SendTo(socket)
}

func receiveDatagrams(socket Socket, expectedCount int) (datagrams [][]byte, path Path) {
	deadline := time.Now().Add(testTimeout)
	socket.Run(func() (time.Time, bool) {
		for hasMore := true; hasMore; {
			var messages []Message
			messages, hasMore = socket.Receive()
			for _, message := range messages {
				datagrams, path = slices.AppendSeq(datagrams, slices.Chunk(bytes.Clone(message.Data), message.SegmentBytes)), message.Path
			}
		}
		return deadline, len(datagrams) >= expectedCount || time.Now().After(deadline)
	})
	return datagrams, path
}

func TestDatagramsKeepTheirBoundariesAndRepliesTheirAddress(t *testing.T) {
	otherLoopback := "127.0.0.1"
	if runtime.GOOS == "linux" {
		otherLoopback = "127.0.0.2"
	}
	var expected [][]byte
	for index := range 200 {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, []int{100, 100, 100, 7, 300}[min(index, 100)%5]))
	}
	for name, test := range map[string]struct{ clientHost, serverNetwork, serverHost, target string }{
		"IPv4":               {"127.0.0.1", "udp", "127.0.0.1", "127.0.0.1"},
		"IPv6":               {"::1", "udp", "::1", "::1"},
		"IPv4 wildcard":      {"127.0.0.1", "udp4", "", otherLoopback},
		"IPv4 to dual stack": {"127.0.0.1", "udp", "", otherLoopback},
		"IPv6 to dual stack": {"::1", "udp", "", "::1"},
	} {
		t.Run(name, func(t *testing.T) {
			client, _ := openSocket(t, "udp", test.clientHost)
			server, port := openSocket(t, test.serverNetwork, test.serverHost)
			target := netip.AddrPortFrom(netip.MustParseAddr(test.target), port)
			sendDatagrams(client, []Path{{Remote: target}}, expected...)
			actual, path := receiveDatagrams(server, len(expected))
			require.Equal(t, expected, actual)
			sendDatagrams(server, []Path{path}, expected...)
			actual, path = receiveDatagrams(client, len(expected))
			require.Equal(t, expected, actual)
			require.Equal(t, target, path.Remote)
		})
	}
}

func TestRefusedMessageDoesNotAffectTheRestOfItsBatch(t *testing.T) {
	socket, port := openSocket(t, "udp", "127.0.0.1")
	loopback := netip.MustParseAddr("127.0.0.1")
	// The kernel refuses another address family, and port 0.
	sendDatagrams(socket, []Path{
		{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), port)}, {Remote: netip.AddrPortFrom(loopback, 0)}, {Remote: netip.AddrPortFrom(loopback, port)},
	}, []byte("a"), []byte("b"))
	actual, _ := receiveDatagrams(socket, 2)
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, actual)
}

func TestLoopWakesAtItsDeadlineAndAfterEachInterrupt(t *testing.T) {
	socket, _ := openSocket(t, "udp", "127.0.0.1")
	startTime, iterationCount := time.Now(), 0
	deadline := startTime.Add(20 * time.Millisecond)
	socket.Run(func() (time.Time, bool) {
		iterationCount++
		return deadline, time.Now().After(deadline)
	})
	require.LessOrEqual(t, iterationCount, 4)

	socket.Run(func() (time.Time, bool) {
		go socket.Interrupt()
		iterationCount++
		return startTime.Add(testTimeout), iterationCount == 10_000
	})
	require.Less(t, time.Since(startTime), testTimeout)
}

func TestEachRunIterationIsFollowedByAnIterationAndNoneOverlap(t *testing.T) {
	const callerCount, callCount = 4, 200
	socket, _ := openSocket(t, "udp4", "127.0.0.1")
	requests := make(chan chan struct{}, callerCount)
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for range callCount {
				served := make(chan struct{})
				requests <- served
				socket.RunIteration()
				<-served
			}
		})
	}
	servedCount := 0 // The race detector checks that it needs no lock.
	socket.Run(func() (deadline time.Time, isDone bool) {
		assert.Less(t, servedCount, callerCount*callCount, "an iteration has followed the last one")
		for ; len(requests) > 0; servedCount++ {
			close(<-requests)
		}
		return time.Now().Add(time.Hour), servedCount == callerCount*callCount
	})
	callers.Wait()
	socket.RunIteration()
}
