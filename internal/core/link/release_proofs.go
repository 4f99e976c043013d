package link

import (
	"slices"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// This file carries the proofs and probes that routing/release_proofs.go exchanges with a relay of 7e914c8.

// maxHeldProofs bounds the proofs that wait for their barrier.
const maxHeldProofs = 1 << 16

type releaseState struct {
	dueProofs  []control.Proof // On the peer's clock.
	dueProbes  []control.Probe
	heldProofs []heldProof
	// dueUnsubscriptions stop the proofs that a probe or the peer itself has started, and that no lease needs.
	dueUnsubscriptions []control.ProofSubscription
}

type heldProof struct {
	control.Proof
	barrierOffset uint64
}

// handleProofsAndProbes must follow the frame's distances.
func (l *Link) handleProofsAndProbes(frame *control.Frame) {
	for _, proof := range frame.Proofs[:min(len(frame.Proofs), maxHeldProofs-len(l.heldProofs))] {
		l.heldProofs = append(l.heldProofs, heldProof{proof, frame.BarrierOffset})
	}
	l.applyProofs()
	for _, probe := range frame.Probes {
		if heardAt, hasAnswer := l.peer.AnswerProbe(probe.Key); hasAnswer {
			l.dueProofs = append(l.dueProofs, control.Proof{Key: probe.Key, ProvenAt: probe.RequiredAt, HeardAt: l.getDating().ConvertTime(heardAt)})
			l.requestFrame()
		}
	}
}

// applyProofs must follow each batch of announce input.
func (l *Link) applyProofs() {
	l.heldProofs = slices.DeleteFunc(l.heldProofs, func(held heldProof) bool {
		if held.barrierOffset <= l.consumedOffset && !l.peer.HandleProof(held.Proof) && len(l.dueUnsubscriptions) < control.MaxEntries {
			l.dueUnsubscriptions = append(l.dueUnsubscriptions, control.ProofSubscription{Key: held.Key})
		}
		return held.barrierOffset <= l.consumedOffset
	})
	l.peer.UpdateProvenRoutes()
}

func (l *Link) queueProofsAndProbes(dating lease.Dating, sendsStamps bool) {
	for _, proof := range l.peer.AppendProofs(nil, sendsStamps) {
		proof.ProvenAt, proof.HeardAt = dating.ConvertTime(proof.ProvenAt), dating.ConvertTime(proof.HeardAt)
		l.dueProofs = append(l.dueProofs, proof)
	}
	l.dueProbes = l.peer.AppendProbes(l.dueProbes)
}
