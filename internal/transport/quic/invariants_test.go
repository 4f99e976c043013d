package quic

import (
	"net/netip"
	"testing"
	"time"
)

// requireAtMost is much cheaper than package require, which would dominate a fuzzer's time.
func requireAtMost[Number ~int | ~int64 | ~uint64](t testing.TB, name string, actual, limit Number) {
	if actual > limit || actual < 0 {
		t.Helper()
		t.Fatalf("%s is %d, expected 0 to %d", name, actual, limit)
	}
}

func checkQueue(t testing.TB, queue *byteQueue) {
	if queue.block != nil {
		requireAtMost(t, "a queue's block", len(*queue.block), max(maxBlockFactor*len(queue.data), maxIdleBlockBytes))
	}
}

// checkReceiveBuffer returns the bytes in buffer.
func checkReceiveBuffer(t testing.TB, buffer *receiveBuffer) int64 {
	checkQueue(t, &buffer.queue)
	requireAtMost(t, "the fragment count", len(buffer.fragments), maxFragmentCount+MaxDatagramBytes)
	byteCount, previousEnd := len(buffer.queue.data), buffer.contiguousOffset+1
	for index := range buffer.fragments {
		fragment := &buffer.fragments[index]
		checkQueue(t, &fragment.byteQueue)
		requireAtMost(t, "the end of the previous fragment", previousEnd, fragment.offset)
		byteCount, previousEnd = byteCount+len(fragment.data), fragment.getEnd()
	}
	return int64(byteCount)
}

// checkInvariants checks the bound of each structure that a peer can grow, and recomputes each running total.
func checkInvariants(t testing.TB, c *Connection) {
	if c.closure.err != nil {
		return
	}
	spaces := []*packetSpace{&c.application}
	if h := c.handshake; h != nil {
		spaces = append(spaces, &h.initial.packetSpace, &h.private.packetSpace)
		requireAtMost(t, "the early packet count", len(h.earlyPackets), maxEarlyPacketCount)
		requireAtMost(t, "Initial CRYPTO data", checkReceiveBuffer(t, &h.initial.input), maxInitialCryptoBytes)
		requireAtMost(t, "Handshake CRYPTO data", checkReceiveBuffer(t, &h.private.input), maxCryptoBytes)
	}
	requireAtMost(t, "late CRYPTO data", checkReceiveBuffer(t, &c.lateTLSInput), maxCryptoBytes)
	bytesInFlight := 0
	for _, space := range spaces {
		requireAtMost(t, "the received range count", len(space.received.numbers), maxReceivedRangeCount)
		requireAtMost(t, "the sent packet count", space.sent.packets.getLength(), 2*c.maxPacketCount+1)
		for number := space.sent.packets.start; number < space.sent.packets.end; number++ {
			if packet := space.sent.packets.getElement(number); !packet.isResolved {
				bytesInFlight += int(packet.flightBytes)
			}
		}
	}
	requireAtMost(t, "the error of bytesInFlight", c.recovery.bytesInFlight-bytesInFlight, 0)
	requireAtMost(t, "the count of spare peer IDs", len(c.ids.peerIDs)-1, maxPeerIDCount-1)
	requireAtMost(t, "the retirement count", len(c.ids.pendingRetirements), maxRetirementCount+2*maxPeerIDCount)
	checkStreams(t, &c.streams)
}

func checkStreams(t testing.TB, table *streamTable) {
	for _, entry := range table.cache {
		if entry.stream != nil && entry.stream != table.streams[entry.id] {
			t.Fatalf("the cache holds stream %d, which is not in the table", entry.id)
		}
	}
	var unacceptedCount, fragmentCount, scheduledCount, queuedCount int
	var unreadBytes, incomingCount, heldBytes, endedCount int64
	for _, s := range table.streams {
		if input := &s.input; input.reset == nil {
			requireAtMost(t, "a stream's stored input", checkReceiveBuffer(t, &input.receiveBuffer), input.highestOffset-input.readOffset)
			unreadBytes += input.highestOffset - input.readOffset
		}
		checkQueue(t, &s.output.queue)
		requireAtMost(t, "a stream's sent offset", s.output.sentOffset, s.output.limit)
		heldBytes += s.output.getHeldBytes()
		endedCount += int64(convertBool((s.output.isFinished || s.output.reset != nil) && !s.output.isComplete))
		fragmentCount += len(s.input.fragments)
		unacceptedCount += convertBool(!s.isAccepted)
		scheduledCount += convertBool(s.link.next != nil)
		queuedCount += convertBool(s.pendingFrames != 0)
		incomingCount += int64(convertBool(!table.isLocal(s.id)))
	}
	flow := &table.flow
	requireAtMost(t, "the incoming stream count", incomingCount, 2*table.maxStreamCount)
	requireAtMost(t, "unread data", unreadBytes, flow.window)
	requireAtMost(t, "held data", heldBytes, flow.maxHeldBytes)
	requireAtMost(t, "the error of heldBytes", flow.heldBytes-heldBytes, 0)
	requireAtMost(t, "the error of endedCount", table.endedCount-endedCount, 0)
	requireAtMost(t, "sent data", flow.sentBytes, flow.sendLimit)
	requireAtMost(t, "the error of the unread bytes", flow.receivedBytes-flow.consumedBytes-unreadBytes, 0)
	requireAtMost(t, "the error of unacceptedCount", table.unacceptedCount-unacceptedCount, 0)
	requireAtMost(t, "the error of fragmentCount", table.fragmentCount-fragmentCount, 0)
	requireAtMost(t, "the error of the scheduler's count", table.scheduler.streamCount-scheduledCount, 0)
	requireAtMost(t, "the removed streams in the control queue", table.controlQueue.getLength()-queuedCount, 0)
}

// drainOutput does what an event loop does at now. It fails if that loop would spin, or would send without end.
func drainOutput(t testing.TB, c *Connection, now time.Duration, handleDatagram func(datagram []byte, destination netip.AddrPort)) {
	var buffer [MaxDatagramBytes]byte
	for iteration, datagramCount := 0, 0; ; iteration++ {
		if now >= c.GetDeadline() {
			c.HandleTimeout(now)
		}
		for datagram, destination := c.WriteDatagram(now, buffer[:0]); len(datagram) > 0; datagram, destination = c.WriteDatagram(now, buffer[:0]) {
			datagramCount++
			requireAtMost(t, "a datagram's size", len(datagram), MaxDatagramBytes)
			requireAtMost(t, "the count of datagrams at one time", datagramCount, 2*c.maxPacketCount)
			handleDatagram(datagram, destination)
		}
		if c.IsFinished(now) || c.GetDeadline() > now {
			return
		}
		requireAtMost(t, "the count of iterations at one time", iteration, 8)
	}
}

// runUntilFinished checks that a connection without further input ends, and soon.
func runUntilFinished(t testing.TB, c *Connection, now time.Duration, handleDatagram func([]byte, netip.AddrPort)) {
	endTime := now + 2*IdleTimeout + maxClosingPeriod
	for drainOutput(t, c, now, handleDatagram); !c.IsFinished(now); drainOutput(t, c, now, handleDatagram) {
		now = c.GetDeadline()
		requireAtMost(t, "the deadline of a connection without input", now, endTime)
	}
}

func convertBool(isTrue bool) int {
	if isTrue {
		return 1
	}
	return 0
}
