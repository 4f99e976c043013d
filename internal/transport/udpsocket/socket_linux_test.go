package udpsocket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

func openSocket(t *testing.T, host string) (*Socket, *net.UDPAddr) {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
	if errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skipf("the machine has no address %q", host)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetReadBuffer(1<<20))
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(20*time.Second)))
	return Wrap(connection), connection.LocalAddr().(*net.UDPAddr)
}

func writeMessage(t *testing.T, socket *Socket, payload, control []byte, address *net.UDPAddr) {
	byteCount, _, err := socket.WriteMsgUDP(payload, control, address)
	require.NoError(t, err)
	require.Equal(t, len(payload), byteCount)
}

// readPackets reads in batches of three, into buffers of 100 bytes.
func readPackets(t *testing.T, socket *Socket, expectedCount int) (payloads [][]byte, sender *net.UDPAddr) {
	for len(payloads) < expectedCount {
		batch := make([]ipv4.Message, 3)
		for index := range batch {
			batch[index].Buffers = [][]byte{make([]byte, 100)}
		}
		packetCount, err := socket.ReadBatch(batch, 0)
		require.NoError(t, err)
		for _, packet := range batch[:packetCount] {
			payloads, sender = append(payloads, packet.Buffers[0][:packet.N]), packet.Addr.(*net.UDPAddr)
		}
	}
	return payloads, sender
}

func TestReplyReachesSenderInEachAddressFamily(t *testing.T) {
	for name, hosts := range map[string]struct{ client, server string }{
		"IPv4": {"127.0.0.1", "127.0.0.1"}, "IPv6": {"::1", "::1"}, "IPv4 to dual stack": {"127.0.0.1", ""},
	} {
		t.Run(name, func(t *testing.T) {
			client, clientAddress := openSocket(t, hosts.client)
			server, serverAddress := openSocket(t, hosts.server)
			writeMessage(t, client, []byte("request"), nil, &net.UDPAddr{IP: clientAddress.IP, Port: serverAddress.Port})
			_, sender := readPackets(t, server, 1)
			require.Equal(t, clientAddress.String(), sender.String())
			writeMessage(t, server, []byte("reply"), nil, sender)
			payloads, _ := readPackets(t, client, 1)
			require.Equal(t, [][]byte{[]byte("reply")}, payloads)
		})
	}
}

func TestCoalescedMessageIsSplitIntoPackets(t *testing.T) {
	socket, address := openSocket(t, "127.0.0.1")
	const segmentBytes = 8
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], segmentBytes)
	payload := []byte("packet 1packet 2packet 3packet 4last")

	writeMessage(t, socket, payload, control, address)
	payloads, _ := readPackets(t, socket, 5)
	require.Equal(t, slices.Collect(slices.Chunk(payload, segmentBytes)), payloads)
}

func TestEmptyPacketIsSkippedAndOversizedPacketIsTruncated(t *testing.T) {
	socket, address := openSocket(t, "127.0.0.1")
	for _, payload := range [][]byte{nil, bytes.Repeat([]byte{1}, 60_000), {2}} {
		writeMessage(t, socket, payload, nil, address)
	}
	payloads, _ := readPackets(t, socket, 2)
	require.Equal(t, [][]byte{bytes.Repeat([]byte{1}, 100), {2}}, payloads)
}

func TestErrorsKeepTheirCause(t *testing.T) {
	socket, address := openSocket(t, "127.0.0.1")
	_, _, err := socket.WriteMsgUDP(make([]byte, 1<<16), nil, address)
	require.ErrorIs(t, err, unix.EMSGSIZE)
	require.NoError(t, socket.SetReadDeadline(time.Now()))
	_, err = socket.ReadBatch(nil, 0)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, socket.Close())
	_, err = socket.ReadBatch(nil, 0)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestReaderYieldsWhileDrainingBacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket, address := openSocket(t, "127.0.0.1")
	const packetCount = 256
	for range packetCount {
		writeMessage(t, socket, []byte{0}, nil, address)
	}
	var hasOtherGoroutineRun atomic.Bool
	go hasOtherGoroutineRun.Store(true)
	readPackets(t, socket, packetCount)
	require.True(t, hasOtherGoroutineRun.Load())
}

func TestRefusedSendCountsAsLoss(t *testing.T) {
	socket, address := openSocket(t, "127.0.0.1")
	writeMessage(t, socket, []byte("lost"), nil, &net.UDPAddr{IP: net.IPv6loopback, Port: address.Port}) // The kernel refuses the family.
	writeMessage(t, socket, []byte("next"), nil, address)
	payloads, _ := readPackets(t, socket, 1)
	require.Equal(t, [][]byte{[]byte("next")}, payloads)
}

// A raw system call keeps the only processor without using CPU time, as a wait in the operating system's run queue does.
func TestTimeWithoutAProcessorDoesNotLengthenTheReadersTurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket, address := openSocket(t, "127.0.0.1")
	const stallDuration = 300 * time.Millisecond
	var hasStalled atomic.Bool
	go func() {
		for deadline := time.Now().Add(stallDuration); time.Now().Before(deadline); hasStalled.Store(true) {
			duration := unix.NsecToTimespec(int64(time.Until(deadline)))
			blockedSignals := ^uint64(0) // The runtime's signal for preemption would end the call.
			_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, 0, 0, uintptr(unsafe.Pointer(&duration)), uintptr(unsafe.Pointer(&blockedSignals)), unsafe.Sizeof(blockedSignals), 0)
		}
	}()
	readUntil := func(condition *atomic.Bool) (packetCount int) {
		for ; !condition.Load(); packetCount++ {
			writeMessage(t, socket, []byte{0}, nil, address)
			readPackets(t, socket, 1)
		}
		return packetCount
	}
	readUntil(&hasStalled)
	var hasOtherGoroutineRun atomic.Bool
	go hasOtherGoroutineRun.Store(true)
	require.Less(t, readUntil(&hasOtherGoroutineRun), int(stallDuration/yieldTimePerPacket/6))
}
