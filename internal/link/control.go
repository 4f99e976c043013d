package link

import (
	"fmt"
	"slices"
	"sync"

	"github.com/relaymesh/relaymesh/internal/mutation"
	"github.com/relaymesh/relaymesh/internal/routing"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// maxHeldProofs bounds the proofs that wait for a stalled announce stream. A dropped one costs a probe.
const maxHeldProofs = 1 << 15

type controlState struct {
	clock           peerClock
	isHeartbeatDue  bool
	producedOffset  uint64 // Announce bytes that AppendOutput has returned.
	barrierOffset   uint64
	confirmedOffset uint64 // The consumedOffset of the last frame sent.
	heldProofs      []heldProof
	hasDetails      bool // The peer has sent an item of distance details, so it knows the drain flag.
}

type heldProof struct {
	routing.Proof
	barrierOffset uint64
}

type controlBuffers struct {
	frame   control.Frame
	payload []byte
}

// controlPool lets all links share one set of buffers.
var controlPool = sync.Pool{New: func() any { return new(controlBuffers) }}

func (l *Link) requestHeartbeat() {
	l.isHeartbeatDue = true
	l.peer.Wake()
}

// HandleControlBytes applies the complete frames of data and returns their size.
// After an error the link must be closed.
func (l *Link) HandleControlBytes(data []byte) (consumedBytes int, err error) {
	buffers := controlPool.Get().(*controlBuffers)
	defer controlPool.Put(buffers)
	for {
		if payloadBytes, _, _ := v1.ParseVarint(data[consumedBytes:]); payloadBytes > control.MaxFrameBytes {
			return consumedBytes, fmt.Errorf("control frame has %d bytes, the limit is %d", payloadBytes, control.MaxFrameBytes)
		}
		var payload []byte
		byteCount, _ := v1.ParseFrame(data[consumedBytes:], &payload)
		if byteCount == 0 {
			return consumedBytes, nil
		}
		if err := control.ParsePayload(payload, &buffers.frame); err != nil {
			return consumedBytes, err
		}
		consumedBytes += byteCount
		l.handleControlFrame(&buffers.frame)
	}
}

func (l *Link) handleControlFrame(frame *control.Frame) {
	if !l.clock.isKnown {
		l.peer.Wake() // Proofs can be dated from now on.
	}
	l.clock.addSample(frame.SentAt, l.table.GetTime())
	l.window.handleConfirmation(min(frame.ConsumedOffset, l.producedOffset), l.table.GetTime())
	if l.scope != routing.ScopeAll && l.peer.HasDueUpdates() {
		l.peer.Wake()
	}
	for _, proof := range frame.Proofs {
		if frame.BarrierOffset <= l.consumedOffset || mutation.IsActive(mutation.Barrier) {
			l.peer.HandleProof(proof)
		} else if len(l.heldProofs) < maxHeldProofs {
			l.heldProofs = append(l.heldProofs, heldProof{proof, frame.BarrierOffset})
		}
	}
	for _, subscription := range frame.Subscriptions {
		l.peer.HandleSubscription(subscription)
	}
	if len(frame.Distances) > 0 {
		l.hasDetails = l.hasDetails || !frame.LacksDetails
		l.peer.SetIgnoresDrains(!l.hasDetails)
	}
	for _, distance := range frame.Distances {
		if distance.NeedsShortest { // The frame may have waited in a stalled stream.
			distance.RequestAge += max(0, l.table.GetTime()+l.clock.getOffset(l.table.GetTime())-frame.SentAt)
		}
		l.peer.HandleDistance(distance)
	}
	for _, probe := range frame.Probes {
		probe.RequiredAt -= l.clock.getOffset(l.table.GetTime())
		l.peer.HandleProbe(probe)
	}
	l.handleHeartbeat(frame)
	l.table.Review()
}

// releaseProofs applies the proofs whose barrier has been consumed.
func (l *Link) releaseProofs() {
	releasedCount := 0
	for ; releasedCount < len(l.heldProofs) && l.heldProofs[releasedCount].barrierOffset <= l.consumedOffset; releasedCount++ {
		l.peer.HandleProof(l.heldProofs[releasedCount].Proof)
	}
	if l.heldProofs = slices.Delete(l.heldProofs, 0, releasedCount); len(l.heldProofs) == 0 && cap(l.heldProofs) > control.MaxEntries {
		l.heldProofs = nil
	}
}

func (l *Link) appendControlFrames(output []byte) []byte {
	buffers := controlPool.Get().(*controlBuffers)
	defer controlPool.Put(buffers)
	due := &buffers.frame
	if due.Proofs = due.Proofs[:0]; l.clock.isKnown {
		due.Proofs = l.peer.TakeProofs(due.Proofs)
	}
	l.dateProofs(due.Proofs)
	due.Probes = l.peer.TakeProbes(due.Probes[:0])
	due.Distances = l.peer.TakeDistances(due.Distances[:0], l.isHeartbeatDue)
	proofs, probes, subscriptions, distances := due.Proofs, due.Probes, l.peer.TakeSubscriptions(), due.Distances
	announceOffset := l.producedOffset
	if l.peer.HasDueUpdates() {
		announceOffset++ // The peer must notice if they can never be written.
	}
	for ; l.isHeartbeatDue || len(proofs)+len(probes)+len(subscriptions)+len(distances) > 0; l.isHeartbeatDue = false {
		l.confirmedOffset = l.consumedOffset
		buffers.payload = control.AppendPayload(buffers.payload[:0], &control.Frame{
			SentAt: l.table.GetTime(), AnnounceOffset: announceOffset, BarrierOffset: l.barrierOffset,
			ConsumedOffset: l.consumedOffset, IsLinkSilent: l.isSilent,
			Proofs: takeEntries(&proofs), Probes: takeEntries(&probes), Subscriptions: takeEntries(&subscriptions),
			Distances: takeEntries(&distances),
		})
		output = v1.AppendFrame(output, buffers.payload)
	}
	return output
}

// dateProofs converts proofs to the peer's clock, and limits them to when both directions of the link last worked.
func (l *Link) dateProofs(proofs []routing.Proof) {
	if len(proofs) == 0 {
		return
	}
	offset := l.clock.getOffset(l.table.GetTime())
	// What is written during a cut arrives when it heals, and must not renew a lease then. Each heartbeat elicits an acknowledgement.
	maxHeardAt := min(l.clock.lastSentAt, l.config.GetLastAcknowledgement()+routing.TickInterval+offset)
	for i := range proofs {
		proof := &proofs[i]
		proof.ProvenAt += offset
		proof.HeardAt += offset
		if !mutation.IsActive(mutation.TwoWayLease) {
			// A subscription travels the other way, so one direction alone renews no lease.
			proof.ProvenAt, proof.HeardAt = min(proof.ProvenAt, l.clock.lastSentAt), min(proof.HeardAt, maxHeardAt)
		}
	}
}

// takeEntries removes and returns as many leading entries as fit into one frame.
func takeEntries[Entry any](entries *[]Entry) []Entry {
	taken := (*entries)[:min(len(*entries), control.MaxEntries)]
	*entries = (*entries)[len(taken):]
	return taken
}
