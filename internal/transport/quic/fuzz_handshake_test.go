package quic

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/testsupport/fuzzscript"
)

// scriptedHandshake is a real handshake in which script controls the path, the TLS jobs and the dialer's keys.
type scriptedHandshake struct {
	*connectionPair
	t      *testing.T
	script fuzzscript.Script
	job    *TLSJob
	// creditBytes is what the listener may still send before it has validated the address.
	creditBytes int
}

// FuzzClientHandshake runs in a bubble, which fails if a goroutine of package tls remains.
func FuzzClientHandshake(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0, 0, 8}, 12))
	fuzzscript.AddRandomSeeds(f, 50, 100)
	getTestConfig()
	f.Fuzz(func(t *testing.T, script []byte) {
		bubble.RunTest(t, func(t *testing.T) {
			h := &scriptedHandshake{connectionPair: newClientPair(t, 0), t: t, script: script[:min(len(script), 1024)]}
			if hello := h.dialer.handshake.initial.output.queue.data; h.script.TakeBool(4) {
				copy(hello[(h.script.TakeIndex(256)<<8|h.script.TakeIndex(256))%len(hello):], h.script.TakeBytes(h.script.TakeIndex(16)))
			}
			for len(h.script) > 0 {
				h.runStep()
			}
			if h.finishJob(); h.listener != nil {
				runUntilFinished(t, h.listener, h.now, h.sendToDialer)
			}
		})
	})
}

func (h *scriptedHandshake) sendToDialer(datagram []byte, destination netip.AddrPort) {
	if state := h.listener.handshake; state != nil && !state.isAddressValidated {
		requireAtMost(h.t, "the output to an unvalidated address", len(datagram), h.creditBytes*convertBool(destination == h.listener.path.address))
	}
	h.creditBytes -= len(datagram)
	h.inFlight = append(h.inFlight, flyingDatagram{data: bytes.Clone(datagram), isForDialer: true})
}

func (h *scriptedHandshake) sendToListener(datagram []byte, _ netip.AddrPort) {
	h.inFlight = append(h.inFlight, flyingDatagram{data: bytes.Clone(datagram)})
}

func (h *scriptedHandshake) finishJob() {
	if h.job != nil {
		h.job.Run(context.Background())
		h.listener.FinishTLSJob(h.now, h.job)
		h.job = nil
	}
}

func (h *scriptedHandshake) runStep() {
	if drainOutput(h.t, h.dialer, h.now, h.sendToListener); h.listener != nil {
		drainOutput(h.t, h.listener, h.now, h.sendToDialer)
		if checkInvariants(h.t, h.listener); h.job == nil {
			h.job = h.listener.TakeTLSJob()
		}
	}
	switch step := h.script.TakeIndex(16); {
	case step < 8 && len(h.inFlight) > 0:
		h.handleFlyingDatagram(step, max(h.script.TakeIndex(16)-8, 0)%len(h.inFlight))
	case step < 11:
		h.finishJob()
	case step == 11:
		h.now += time.Duration(h.script.TakeNumber(12)) * time.Millisecond
	case step == 12:
		h.dialerAddress = fuzzscript.TakeElement(&h.script, clientAddresses...)
	case step == 13 && h.listener != nil && h.script.TakeBool(4):
		fuzzscript.TakeElement(&h.script, h.listener.Close, h.listener.Abort, h.dialer.Close)(ErrIdleTimeout)
	case step > 13 && h.dialer.handshake != nil:
		h.forgePacket(h.dialer.handshake.getLevels()[step%2])
	}
}

// forgePacket sends arbitrary frames, or arbitrary TLS data at the next offset.
func (h *scriptedHandshake) forgePacket(level *handshakeLevel) {
	payload := h.script.TakeBytes(h.script.TakeIndex(48))
	if h.script.TakeBool(2) {
		payload = append(appendVarints(nil, frameCrypto, level.output.sentOffset*int64(h.script.TakeIndex(2)), int64(len(payload))), payload...)
	}
	if payload = padPayload(payload, MaxDatagramBytes*h.script.TakeIndex(2)); level.writeKeys.aead != nil {
		packet := level.writeKeys.sealPacket(h.dialer.appendLongHeader(nil, level, len(payload)), payload, level.sent.packets.end)
		h.dialer.recordPacket(&level.packetSpace, sentPacket{firstFrame: level.sent.frames.end}, len(packet))
		h.inFlight = slices.Insert(h.inFlight, 0, flyingDatagram{data: packet})
	}
}

func (h *scriptedHandshake) handleFlyingDatagram(action, index int) {
	datagram := h.inFlight[index]
	if datagram.data = bytes.Clone(datagram.data); action != 7 { // Otherwise it is duplicated.
		h.inFlight = slices.Delete(h.inFlight, index, index+1)
	}
	switch {
	case action != 6:
	case h.script.TakeBool(2):
		copy(datagram.data[min(int(h.script.TakeNumber(11)), len(datagram.data)):], h.script.TakeBytes(2))
	case len(h.inFlight) > 0 && h.script.TakeBool(2):
		datagram.data = append(datagram.data, h.inFlight[0].data...)
	default:
		datagram.data = datagram.data[:min(int(h.script.TakeNumber(11)), len(datagram.data))]
	}
	switch header, isValid := h.listenerConfig.ParseHeader(datagram.data); {
	case datagram.isForDialer:
		h.dialer.HandleDatagram(h.now, datagram.data, listenerAddress)
	case h.listener != nil:
		h.creditBytes += amplificationFactor * len(datagram.data) * convertBool(h.dialerAddress == h.listener.path.address)
		h.listener.HandleDatagram(h.now, datagram.data, h.dialerAddress)
	case !isValid || !header.CanStartConnection(len(datagram.data)):
	case action == 5:
		h.dialer.HandleDatagram(h.now, AppendRetry(nil, h.now, &header, h.dialerAddress, 0), listenerAddress)
	default:
		h.listener, h.creditBytes = Accept(h.now, h.listenerConfig, datagram.data, h.dialerAddress), amplificationFactor*len(datagram.data)
	}
}
