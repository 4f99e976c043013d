package link

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"

	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// This file carries the proofs and probes that routing/release_proofs.go exchanges with a relay of 7e914c8.

// maxHeldProofs bounds the proofs that wait for their barrier.
const maxHeldProofs = 1 << 16

// The peer forwards a proof at once only while the time that its own peers require has not been reached. An answer therefore
// falls short of that time, within the peer's tolerance of 20 ms, and rises with each of the next stamps, which then pass without delay.
// On a long path the peer's probes are up to a second apart, so the repetitions cover the stamps of a whole timing.StampTimeout.
const (
	maxOpenProbes    = 64
	probeRepeatCount = int(timing.StampTimeout / timing.Tick)
	probeRepeatStep  = 2 * time.Millisecond
)

type openProbe struct {
	control.Probe
	repeatCount          int
	stampedAt, expiresAt timing.Time
}

type releaseState struct {
	receivedProbes []control.Probe // They are answered after the announce output of the round.
	openProbes     []openProbe
	dueProofs      []control.Proof // On the peer's clock.
	dueProbes      []control.Probe
	heldProofs     []heldProof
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
		if l.peer.HandleProbe(probe.Key) {
			l.receivedProbes = append(l.receivedProbes, probe)
			l.requestFrame()
		}
	}
}

func (l *Link) answerProbe(probe openProbe) {
	heardAt, hasAnswer := l.peer.AnswerProbe(probe.Key)
	if !hasAnswer {
		return
	}
	heardAt = l.getDating().ConvertTime(heardAt)
	provenAt := max(heardAt, probe.RequiredAt-time.Duration(probe.repeatCount)*probeRepeatStep)
	l.dueProofs = append(l.dueProofs, control.Proof{Key: probe.Key, ProvenAt: provenAt, HeardAt: heardAt})
	if probe.repeatCount > 0 && len(l.openProbes) < maxOpenProbes {
		probe.repeatCount, probe.stampedAt = probe.repeatCount-1, l.table.GetRouteStamp(probe.Key)
		l.openProbes = append(l.openProbes, probe)
	}
}

// repeatAnswers must follow the transmission of stamps.
func (l *Link) repeatAnswers() {
	probes := l.openProbes
	l.openProbes = nil
	for _, probe := range probes {
		if l.table.GetRouteStamp(probe.Key) > probe.stampedAt {
			l.answerProbe(probe)
			l.requestFrame()
		} else if l.clock.Now < probe.expiresAt {
			l.openProbes = append(l.openProbes, probe)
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
	for _, probe := range l.receivedProbes {
		l.openProbes = slices.DeleteFunc(l.openProbes, func(open openProbe) bool { return open.Key == probe.Key })
		l.answerProbe(openProbe{Probe: probe, repeatCount: probeRepeatCount, expiresAt: l.clock.Now + timing.StampTimeout})
	}
	l.receivedProbes = nil
	l.dueProbes = l.peer.AppendProbes(l.dueProbes)
}
