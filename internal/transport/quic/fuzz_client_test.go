package quic

import (
	"crypto/tls"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport/fuzzscript"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// maxScriptPacketCount keeps an input far below the fuzzer's time limit on a busy host.
const maxScriptPacketCount = 1000

var (
	clientAddresses = []netip.AddrPort{dialerAddress, netip.MustParseAddrPort("192.0.2.1:7"), netip.MustParseAddrPort("198.51.100.7:1")}
	zeroBytes       = make([]byte, 1<<17)
)

// scriptedClient has the keys of a listener's client, and sends what script says. script also drives the listener's application.
type scriptedClient struct {
	t        *testing.T
	script   fuzzscript.Script
	listener *Connection
	now      time.Duration
	streams  []*Stream

	keys        packetKeys
	phaseBit    byte
	number      int64
	address     netip.AddrPort
	payload     []byte
	packetCount int
	// creditBytes is what the listener may still send to each address that has not answered a challenge.
	creditBytes map[netip.AddrPort]int
}

// newScriptedClient skips TLS, which would take most of the time.
func newScriptedClient(t *testing.T, script fuzzscript.Script) *scriptedClient {
	listener := newConnection(0, newClientConfig(), dialerAddress, false)
	listener.startHandshake(0, tls.QUICServer, nil, nil)
	initial := &listener.handshake.initial
	c := &scriptedClient{t: t, listener: listener, keys: initial.readKeys, address: dialerAddress, creditBytes: map[netip.AddrPort]int{dialerAddress: 1 << 40}}
	listener.application.readKeys, listener.application.writeKeys = initial.readKeys, initial.writeKeys
	listener.keyPhase.nextReadKey = initial.readKeys.deriveNextKey()
	listener.ids.peerIDs[0].id = zeroBytes[:fuzzscript.TakeElement(&script, 8, 0, connectionIDBytes)]
	peer, windows := &listener.peer, []int64{1 << 20, 0, 2, 3000}
	peer.maxData, peer.uniStreamData = fuzzscript.TakeElement(&script, windows...), fuzzscript.TakeElement(&script, windows...)
	peer.ownStreamData, peer.peerStreamData, peer.maxStreams = peer.uniStreamData, peer.uniStreamData, [...]int64{4, 8}
	peer.hasResetStreamAt, peer.idleTimeout = script.TakeBool(2), fuzzscript.TakeElement(&script, 0, 0, time.Second, time.Millisecond)
	peer.maxAckDelay, peer.ackDelayExponent = fuzzscript.TakeElement(&script, 25*time.Millisecond, 0, 16*time.Second), int64(script.TakeIndex(21))
	peer.maxDatagramFrameBytes = maxDatagramFrameBytes
	listener.SetDatagramHandler(func(payload []byte) { requireAtMost(t, "the length of a datagram", len(payload), 2*MaxDatagramBytes) })
	listener.streams.applyParameters(peer)
	listener.establishConnection(0)
	listener.handshake, c.script = nil, script
	return c
}

// FuzzClientFrames interleaves a client's frames behind the encryption with the application's calls, time and changes of address.
func FuzzClientFrames(f *testing.F) {
	fuzzscript.AddRandomSeeds(f, 200, 400)
	f.Fuzz(func(t *testing.T, script []byte) {
		c := newScriptedClient(t, script[:min(len(script), 4096)])
		for len(c.script) > 0 && c.packetCount < maxScriptPacketCount && !c.listener.IsFinished(c.now) {
			c.runStep()
		}
		runUntilFinished(t, c.listener, c.now, c.countOutput)
	})
}

func (c *scriptedClient) countOutput(datagram []byte, destination netip.AddrPort) {
	requireAtMost(c.t, "the output to an unvalidated address", len(datagram), c.creditBytes[destination])
	c.creditBytes[destination] -= len(datagram)
}

func (c *scriptedClient) runStep() {
	script := &c.script
	switch step := script.TakeIndex(32); {
	case step < 10:
		c.appendFrame()
	case step < 15:
		c.sendPacket()
		c.payload = c.payload[:0]
	case step < 23:
		c.callListener()
	case step < 27:
		drainOutput(c.t, c.listener, c.now, c.countOutput)
		checkInvariants(c.t, c.listener)
	case step == 27:
		c.now += time.Duration(script.TakeNumber(14)) * time.Millisecond
	case step == 28:
		c.address = fuzzscript.TakeElement(script, clientAddresses...)
	case step == 29:
		c.number = max(c.number+script.TakeNumber(24)-4, 0)
	case step == 30 && script.TakeBool(4):
		c.keys.payloadKey, c.phaseBit = c.keys.deriveNextKey(), c.phaseBit^keyPhaseBit
	case step == 31: // A flood, with or without gaps and output.
		gap, hasOutput := int64(script.TakeIndex(2)), script.TakeBool(2)
		for range script.TakeNumber(9) {
			c.number += gap
			if c.sendPacket(); hasOutput {
				drainOutput(c.t, c.listener, c.now, c.countOutput)
			}
		}
	}
}

func (c *scriptedClient) sendPacket() {
	if len(c.payload) == 0 {
		c.payload = append(c.payload, framePing)
	}
	header := appendNumber(append([]byte{fixedBit | c.phaseBit | (maxNumberBytes - 1)}, zeroBytes[:clientIDBytes]...), c.number, maxNumberBytes)
	datagram := c.keys.sealPacket(header, c.payload[:min(len(c.payload), 2*MaxDatagramBytes)], c.number)
	c.number++
	c.packetCount++
	c.creditBytes[c.address] += amplificationFactor * len(datagram)
	c.listener.HandleDatagram(c.now, datagram, c.address)
}

// takeStreamID mostly returns an ID that the client may use.
func (c *scriptedClient) takeStreamID() int64 {
	if len(c.streams) > 0 && c.script.TakeBool(2) {
		return fuzzscript.TakeElement(&c.script, c.streams...).id
	}
	return c.script.TakeNumber(17) &^ 1
}

func (c *scriptedClient) appendFrame() {
	script, listener := &c.script, c.listener
	appendFields := func(fields ...int64) { c.payload = appendVarints(c.payload, fields...) }
	switch script.TakeIndex(16) {
	case 0:
		if script.TakeBool(4) {
			appendFields(fuzzscript.TakeElement[int64](script, frameDatagram, frameDatagramWithLength))
		}
		c.payload = append(c.payload, script.TakeBytes(script.TakeIndex(64))...)
	case 1, 2, 3:
		length := script.TakeNumber(10)
		appendFields(frameStream|streamOffsetBit|streamLengthBit|int64(convertBool(script.TakeBool(4))), c.takeStreamID(), script.TakeNumber(21), length)
		c.payload = append(c.payload, zeroBytes[:length]...)
	case 4: // Many tiny frames, on one stream or on many.
		id, offset, idStep, offsetStep := c.takeStreamID(), script.TakeNumber(20), 4*int64(script.TakeIndex(3)), script.TakeNumber(8)
		for index := range script.TakeNumber(7) {
			appendFields(frameStream|streamOffsetBit|streamLengthBit, id+index*idStep, offset+index*offsetStep, 1, 0)
		}
	case 5, 6, 7, 8:
		c.appendAckFrame()
	case 9:
		appendFields(frameResetStreamAt, c.takeStreamID(), script.TakeNumber(62), script.TakeNumber(21), 0)
	case 10:
		appendFields(fuzzscript.TakeElement[int64](script, frameStopSending, frameMaxStreamData), c.takeStreamID(), script.TakeNumber(62))
	case 11:
		appendFields(fuzzscript.TakeElement[int64](script, frameMaxData, frameMaxBidiStreams, frameMaxUniStreams), script.TakeNumber(62))
	case 12:
		sequence := listener.ids.retiredBelow + script.TakeNumber(8)
		appendFields(frameNewConnectionID, min(max(sequence-2, 0), maxVarint), min(max(sequence-2-script.TakeNumber(3), 0), maxVarint), 8)
		c.payload = append(c.payload, zeroBytes[:8+resetTokenBytes]...)
	case 13:
		appendFields(frameRetireConnectionID, listener.ids.localSequences[script.TakeIndex(localIDCount)])
	case 14:
		c.payload = append(append(c.payload, framePathChallenge), zeroBytes[:challengeBytes]...)
	case 15:
		c.payload = append(append(c.payload, framePathResponse), listener.path.candidate.challenge[:]...)
		c.creditBytes[listener.path.candidate.address] = 1 << 40
	}
}

// appendAckFrame acknowledges a pattern of the packets that were really sent.
func (c *scriptedClient) appendAckFrame() {
	sent := &c.listener.application.sent
	end := sent.packets.end - c.script.TakeNumber(6)
	start, lossPattern := max(end-1-c.script.TakeNumber(9), 0), c.script.TakeIndex(256)
	received := newPacketSpace().received
	for number := start; number < end; number++ {
		if lossPattern>>(number%8)&1 == 0 && !c.listener.skips.hasNumberIn(interval{number, number + 1}) {
			received.recordPacket(0, number, ackNotNeeded)
		}
	}
	if received.largest >= 0 {
		c.payload = received.appendAckFrame(time.Duration(c.script.TakeNumber(40))*time.Millisecond, c.payload, MaxDatagramBytes)
	}
}

func (c *scriptedClient) callListener() {
	script, listener := &c.script, c.listener
	switch call, direction := script.TakeIndex(16), Direction(script.TakeIndex(2)); {
	case call == 0:
		listener.RaiseLimits(authenticatedLimits)
	case call == 1:
		fuzzscript.TakeElement(script, listener.SendPing, listener.SendPing, listener.ReplaceLocalIDs)()
	case call == 2 && script.TakeBool(8):
		listener.Close(&transport.Error{Reason: string(zeroBytes[:script.TakeNumber(12)])})
	case call == 3 && script.TakeBool(4):
		listener.CancelStreams(&transport.Error{}, func(*Stream) bool { return false })
	case call == 3:
		payload := zeroBytes[:MaxDatagramBytes-min(script.TakeNumber(11), MaxDatagramBytes)]
		for range script.TakeNumber(9) {
			_ = listener.QueueDatagram(payload)
		}
		requireAtMost(c.t, "the queued datagrams", len(listener.datagrams.output.data), maxQueuedDatagramBytes)
	case call < 6:
		if stream, err := listener.OpenStream(direction); err == nil {
			c.streams, _ = slices.Insert(c.streams, 0, stream), stream.QueueHeader(zeroBytes[:script.TakeIndex(4)])
		}
	case call < 8:
		if stream := fuzzscript.TakeElement(script, listener.AcceptStream, listener.InspectStream)(direction); stream != nil {
			c.streams = slices.Insert(c.streams, 0, stream)
		}
	case len(c.streams) > 0:
		c.callStream(fuzzscript.TakeElement(script, c.streams...))
	}
}

func (c *scriptedClient) callStream(stream *Stream) {
	switch call := c.script.TakeIndex(12); {
	case call == 0:
		stream.Discard(min(getUnreadBytes(stream), int(c.script.TakeNumber(17))))
	case call == 1:
		stream.Discard(getUnreadBytes(stream))
	case call == 2:
		fuzzscript.TakeElement(&c.script, stream.CancelRead, stream.CancelWrite, stream.Reject)(transport.CodeCancelled)
	case call == 3:
		stream.Accept()
	case stream.id&3 == 2: // It has no output.
	case call == 4:
		stream.SetPriority(transport.Priority(c.script.TakeIndex(8)))
	case call == 5:
		stream.Finish()
	case stream.GetBorrowedBytes() > 0:
		stream.Reclaim()
	default:
		_ = fuzzscript.TakeElement(&c.script, stream.Queue, stream.QueueShared, stream.Lend)(zeroBytes[:c.script.TakeNumber(17)])
	}
}
