//go:build linux

package netem

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

func listenUDP(t testing.TB) (*net.UDPConn, netip.AddrPort) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort))
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetReadBuffer(socketBufferBytes))
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func startEmulator(t testing.TB, shardCount int, links ...Link) *Emulator {
	emulator, err := Start(Config{Links: links, ShardCount: shardCount})
	require.NoError(t, err)
	t.Cleanup(emulator.Close)
	return emulator
}

func newLink(t testing.TB, properties Properties) (Link, [2]*net.UDPConn) {
	link := Link{Properties: properties}
	var relays [2]*net.UDPConn
	for index := range relays {
		link.Ends[index].Socket = anyLoopbackPort
		relays[index], link.Ends[index].Relay = listenUDP(t)
	}
	return link, relays
}

func sendPacket(t *testing.T, socket *net.UDPConn, destination netip.AddrPort, payload string) {
	_, err := socket.WriteToUDPAddrPort([]byte(payload), destination)
	require.NoError(t, err)
}

func receivePacket(t *testing.T, socket *net.UDPConn) (string, netip.AddrPort) {
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(10*time.Second)))
	buffer := make([]byte, 1<<16)
	length, source, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	return string(buffer[:length]), source
}

func sendSegments(socket *net.UDPConn, destination netip.AddrPort, payload []byte, segmentBytes uint16) error {
	header := unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	control, _ := binary.Append(nil, binary.NativeEndian, header)
	control = binary.NativeEndian.AppendUint16(control, segmentBytes)
	_, _, err := socket.WriteMsgUDPAddrPort(payload, control, destination)
	return err
}

func TestPacketArrivesFromPeerAddressAfterDelayAndSurvivesSender(t *testing.T) {
	const delay = 30 * time.Millisecond
	link, relays := newLink(t, Properties{Delay: delay, MbitPerSecond: 1000})
	addresses := startEmulator(t, 1, link).GetAddresses()[0]

	sendTime := time.Now()
	sendPacket(t, relays[0], addresses[0], "payload")
	require.NoError(t, relays[0].Close())
	payload, source := receivePacket(t, relays[1])
	require.GreaterOrEqual(t, time.Since(sendTime), delay)
	require.Equal(t, "payload", payload)
	require.Equal(t, addresses[1], source)
}

func TestSegmentedSendLosesSinglePacketsAndKeepsOrder(t *testing.T) {
	const packetCount, packetBytes = 40, 1000
	link, relays := newLink(t, Properties{Jitter: 3 * time.Millisecond, Loss: 0.3, MbitPerSecond: 1000})
	emulator := startEmulator(t, 1, link)
	var batch []byte
	for index := range packetCount {
		batch = append(batch, bytes.Repeat([]byte{byte(index)}, packetBytes)...)
	}
	require.NoError(t, sendSegments(relays[0], emulator.GetAddresses()[0][0], batch, packetBytes))

	var counters Counters
	require.Eventually(t, func() bool {
		counters = emulator.GetStatistics().Links[0][0]
		return counters.Packets == packetCount
	}, 10*time.Second, time.Millisecond)
	require.Equal(t, uint64(len(batch)), counters.Bytes)
	require.InDelta(t, 12, counters.LostPackets, 9)
	previousIndex := -1
	for range packetCount - counters.LostPackets {
		payload, _ := receivePacket(t, relays[1])
		require.Equal(t, bytes.Repeat([]byte{payload[0]}, packetBytes), []byte(payload))
		require.Greater(t, int(payload[0]), previousIndex)
		previousIndex = int(payload[0])
	}
}

func TestClientCutsAndHealsOneDirection(t *testing.T) {
	link, relays := newLink(t, Properties{MbitPerSecond: 1000})
	requestReader, requestWriter := io.Pipe()
	responseReader, responseWriter := io.Pipe()
	serverResult := make(chan error)
	go func() { serverResult <- ServeClient(requestReader, responseWriter) }()
	client, err := NewClient(requestWriter, responseReader, Config{Links: []Link{link}, ShardCount: 1})
	require.NoError(t, err)
	addresses := client.Addresses[0]

	require.NoError(t, client.ApplyUpdates([]Update{{Properties: Properties{MbitPerSecond: 1000, IsCut: true}}}))
	sendPacket(t, relays[0], addresses[0], "during cut")
	sendPacket(t, relays[1], addresses[1], "reverse")
	payload, _ := receivePacket(t, relays[0])
	require.Equal(t, "reverse", payload)
	require.Eventually(t, func() bool {
		statistics, err := client.GetStatistics()
		return err == nil && statistics.Links[0][0].LostPackets == 1
	}, 10*time.Second, time.Millisecond)

	require.NoError(t, client.ApplyUpdates([]Update{{Properties: link.Properties}}))
	sendPacket(t, relays[0], addresses[0], "after heal")
	payload, _ = receivePacket(t, relays[1])
	require.Equal(t, "after heal", payload)
	require.NoError(t, requestWriter.Close())
	require.NoError(t, <-serverResult)
}

func TestReplyFollowsEphemeralSourcePort(t *testing.T) {
	link, relays := newLink(t, Properties{MbitPerSecond: 1000})
	addresses := startEmulator(t, 1, link).GetAddresses()[0]
	dialer, _ := listenUDP(t)
	sendPacket(t, dialer, addresses[0], "request")
	_, source := receivePacket(t, relays[1])
	sendPacket(t, relays[1], source, "reply")
	payload, _ := receivePacket(t, dialer)
	require.Equal(t, "reply", payload)
}

func TestLinkBetweenTwoEmulatorsIsEmulatedOnceAtTheSender(t *testing.T) {
	link, relays := newLink(t, Properties{MbitPerSecond: 1000})
	// Reserving a port on 127.0.0.1 keeps wildcard sockets off it on the other loopback addresses.
	_, reserved := listenUDP(t)
	link.Ends[0].Socket = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), reserved.Port())
	link.Ends[1].Socket = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.3"), reserved.Port())
	var emulators [2]*Emulator
	for index := range emulators {
		share := link
		share.Ends[1-index].IsRemote = true
		emulators[index] = startEmulator(t, 1, share)
	}
	for index := range relays {
		sendPacket(t, relays[index], link.Ends[index].Socket, "payload")
		payload, source := receivePacket(t, relays[1-index])
		require.Equal(t, "payload", payload)
		require.Equal(t, link.Ends[1-index].Socket, source)
	}
	counted := Counters{Packets: 1, Bytes: 7}
	require.Equal(t, [2]Counters{counted, {}}, emulators[0].GetStatistics().Links[0])
	require.Equal(t, [2]Counters{{}, counted}, emulators[1].GetStatistics().Links[0])
}

func TestLinksThatShareSocketsStayApart(t *testing.T) {
	const linkCount = 20_000 // With a socket per end, more than most descriptor limits allow.
	link, relays := newLink(t, Properties{Delay: time.Millisecond, MbitPerSecond: 1000})
	emulator := startEmulator(t, 4, slices.Repeat([]Link{link}, linkCount)...)
	addresses := emulator.GetAddresses()
	for index := 0; index < linkCount; index += 199 {
		stray := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), addresses[index][0].Port())
		sendPacket(t, relays[0], stray, "for no link")
		sendPacket(t, relays[0], addresses[index][0], "payload")
		payload, source := receivePacket(t, relays[1])
		require.Equal(t, "payload", payload)
		require.Equal(t, addresses[index][1], source)
	}
	for index, counters := range emulator.GetStatistics().Links {
		require.Equal(t, index%199 == 0, counters[0].Packets == 1, index)
	}
}

func TestWheelVisitsEachPortInTheTickOfItsDueTime(t *testing.T) {
	for _, step := range []time.Duration{TimerGrid / 3, 7 * TimerGrid, 2 * slotCount * TimerGrid} {
		var timers wheel
		for index := range 1000 {
			entry := &port{}
			entry.queue.pushPacket(nil, time.Duration(index)*1700*time.Microsecond, &packetPool{})
			timers.insertPort(entry)
		}
		deliveredCount := 0
		for now := time.Duration(0); timers.findDueTick() != noDueTick; now += step {
			timers.visitDuePorts(now, func(entry *port) {
				for _, due := range entry.queue.popBatch(nil, now) {
					require.Less(t, now-due.dueTime, step)
					deliveredCount++
				}
			})
		}
		require.Equal(t, 1000, deliveredCount)
	}
}

func TestRateLimitSpacesPacketsAndDropsTail(t *testing.T) {
	limited := queue{properties: Properties{Delay: 5 * time.Millisecond, MbitPerSecond: 1}}
	for range 20 {
		limited.offerPacket(make([]byte, 1250-headerBytes), time.Second, nil, &packetPool{})
	}
	var expected, actual []time.Duration
	for index := range 11 { // One packet in transmission and 100 ms of queue, at 10 ms each.
		expected = append(expected, time.Duration(1015+10*index)*time.Millisecond)
	}
	for queued := limited.head; queued != nil; queued = queued.next {
		actual = append(actual, queued.dueTime)
	}
	require.Equal(t, expected, actual)
	require.Equal(t, uint64(9), limited.counters.QueueDrops)
}

func TestBatchesHoldOnlyDuePacketsThatOneSegmentSizeDescribes(t *testing.T) {
	var pending queue
	for _, length := range []int{100, 100, 40, 40, 100, 100} {
		pending.pushPacket(make([]byte, length), 1, &packetPool{})
	}
	pending.pushPacket(make([]byte, 100), 2, &packetPool{})
	var batchSizes []int
	for range 4 {
		batchSizes = append(batchSizes, len(pending.popBatch(nil, 1)))
	}
	require.Equal(t, []int{3, 1, 2, 0}, batchSizes)
}

func TestHistogramQuantileIsCloseUpperBound(t *testing.T) {
	for _, sample := range []time.Duration{0, 7 * time.Microsecond, 17 * time.Microsecond, time.Millisecond, 3 * time.Second} {
		var histogram Histogram
		histogram.addSample(sample)
		require.Greater(t, histogram.GetQuantile(1), sample)
		require.LessOrEqual(t, histogram.GetQuantile(1), sample+sample/8+time.Microsecond)
	}
}
