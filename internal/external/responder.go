package external

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/routing"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	"github.com/relaymesh/relaymesh/internal/wire/control"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// minProofStep is the improvement of a proof that is worth a frame. At the origin
	// that is every second tick. Later links pass each such step on without a delay,
	// so the age of a proof does not grow with the number of external relays.
	minProofStep = 350 * time.Millisecond
	// agedProofStep replaces it for a lease that is older than agedLeaseAge, as that of a foreign publisher
	// always is. Such a lease has to outlast the time that an external relay needs to notice a failure.
	agedProofStep = 200 * time.Millisecond
	agedLeaseAge  = 1250 * time.Millisecond
	// maxProofAge is the age from which a responder probes its route.
	maxProofAge = 500 * time.Millisecond
	// maxFrameInterval keeps a subscription alive while the proof does not improve.
	maxFrameInterval = 750 * time.Millisecond

	// A proof track is one group of minGroupFrameCount frames, or up to twice as many.
	// Its renewal bounds the external relay's cache and the effect of clock drift.
	minGroupFrameCount = 400

	// finalFrameTimeout is how long a responder waits for its last frame to be consumed.
	finalFrameTimeout = 500 * time.Millisecond

	maxResponderCount = 1 << 17
)

// responder answers one subscription to a proof track from the table.
type responder struct {
	proofRequest
	broadcast *broadcast
	frames    chan frame // Holds the latest unsent frame.

	// The fields below are guarded by Link.Locker.
	subscribedAt, sentAt timing.Time
	sentChainKey         chain.Key
	isDeliveringEnd      bool
	sentEntries          map[*broadcast]tableEntry // Those of a table track.
}

// HandleSubscribe takes over a subscription to a track under ReservedPrefix. It does not block.
func (l *Link) HandleSubscribe(stream transport.Stream, request v1.Subscribe) {
	go func() {
		// After a refusal the external relay tries its other routes.
		code := transport.CodeNotFound
		if r := l.addResponder(request); r != nil {
			l.writeProofTrack(r, stream, request)
			l.runUnderLock(func() { l.removeResponderLocked(r) })
			code = transport.CodeCancelled
		}
		transport.ResetStream(stream, code)
	}()
}

// addResponder returns nil if the subscription is refused.
func (l *Link) addResponder(request v1.Subscribe) (added *responder) {
	parsed, err := parseProofTrack(request.Track)
	if err != nil {
		return nil
	}
	l.runUnderLock(func() {
		b := l.broadcasts[request.Broadcast]
		if b == nil || len(l.responders) >= maxResponderCount {
			return
		}
		r := &responder{proofRequest: parsed, broadcast: b, frames: make(chan frame, 1), subscribedAt: l.Table.GetTime(), sentAt: timing.Never}
		if parsed.publication == allPublications && l.tableResponderCount < maxTableResponderCount {
			l.tableResponderCount, added = l.tableResponderCount+1, r
			return
		}
		if _, kind := l.findRouteLocked(b, parsed); kind == frameLost {
			return
		}
		if b.responders == nil {
			b.responders = map[*responder]struct{}{}
		}
		b.responders[r], l.responders[r], added = struct{}{}, struct{}{}, r
		l.sendProofLocked(r, nil)
	})
	return added
}

func (l *Link) removeResponderLocked(r *responder) {
	if r.publication == allPublications {
		l.tableResponderCount--
		return
	}
	delete(l.responders, r)
	delete(r.broadcast.responders, r)
	l.refreshBroadcastLocked(r.broadcast)
}

// findRouteLocked returns the record that r asks for, and the kind of frame that describes it.
func (l *Link) findRouteLocked(b *broadcast, r proofRequest) (*routing.Publication, frameKind) {
	record := l.findRecordLocked(b, r.publication)
	switch {
	case record != nil && record.IsEnded():
		return record, frameEnded
	case record == nil, !record.IsAnnounced(), !l.isExportableLocked(record),
		r.requesterID == l.Table.GetRelayID(), slices.Contains(record.GetChain(), r.requesterID):
		return record, frameLost
	}
	return record, frameLive
}

// finishIfUnroutedLocked returns the record that r answers for, or queues its last frame and returns nil.
func (l *Link) finishIfUnroutedLocked(r *responder) *routing.Publication {
	if _, isActive := l.responders[r]; !isActive {
		return nil
	}
	record, kind := l.findRouteLocked(r.broadcast, r.proofRequest)
	if kind == frameLive {
		return record
	}
	delete(l.responders, r)
	r.isDeliveringEnd = kind == frameEnded
	r.queueFrameLocked(frame{kind: kind})
	return nil
}

func (r *responder) queueFrameLocked(f frame) {
	select {
	case <-r.frames:
	default:
	}
	r.frames <- f
}

// sendProofsLocked serves all responders of one chain together, because a requester
// can use a chain's proof only once it has arrived for every broadcast on the chain.
func (l *Link) sendProofsLocked() {
	sentProofs := make(map[chain.Key]timing.Time, len(l.sentProofs))
	for r := range l.responders {
		l.sendProofLocked(r, sentProofs)
	}
	l.sentProofs = sentProofs
}

// sendProofLocked queues a frame if one is due. sentProofs, if not nil, collects the next Link.sentProofs.
func (l *Link) sendProofLocked(r *responder, sentProofs map[chain.Key]timing.Time) {
	record := l.finishIfUnroutedLocked(r)
	if record == nil {
		return
	}
	proof := record.RefreshProof(maxProofAge)
	if proof.HeardAt == timing.Never {
		return
	}
	sentProof, wasSent := l.sentProofs[proof.Key]
	now, step := l.Table.GetTime(), minProofStep
	if now-proof.HeardAt > agedLeaseAge {
		step = agedProofStep
	}
	isImproved := !wasSent || proof.ProvenAt-sentProof >= step
	if isImproved {
		sentProof = proof.ProvenAt
	}
	if sentProofs != nil {
		sentProofs[proof.Key] = sentProof
	}
	if isImproved || proof.Key != r.sentChainKey || now-r.sentAt >= maxFrameInterval {
		r.sentAt, r.sentChainKey = now, proof.Key
		r.queueFrameLocked(l.buildLiveFrameLocked(r, record, proof))
	}
}

func (l *Link) buildLiveFrameLocked(r *responder, record *routing.Publication, proof control.Proof) frame {
	now := l.Table.GetTime()
	return frame{
		elapsed: now - r.subscribedAt, provenAge: now - proof.ProvenAt, heardAge: now - proof.HeardAt,
		version: l.versionOffset + uint64((proof.ProvenAt + proof.HeardAt).Microseconds()),
		chain:   slices.Concat(record.GetChain(), []uint64{l.Table.GetRelayID()}),
	}
}

// writeProofTrack returns when the subscription is cancelled or its last frame has been delivered.
func (l *Link) writeProofTrack(r *responder, subscription transport.Stream, request v1.Subscribe) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, subscription) // Updates change nothing.
		cancel()
	}()
	subscription.SetPriority(transport.PriorityAnnounce)
	if l.writeWithTimeout(subscription, v1.AppendSubscribeOK(nil, v1.Options{Priority: request.Options.Priority})) != nil {
		return
	}
	group, err := l.Session.OpenSendStream(ctx)
	if err != nil {
		return
	}
	defer group.CancelWrite(transport.CodeCancelled)
	group.SetPriority(transport.PriorityAnnounce)
	output := v1.AppendGroup([]byte{v1.StreamGroup}, v1.Group{SubscribeID: request.ID})
	var f frame
	var tableTimer <-chan time.Time
	if r.publication == allPublications {
		tableTimer = time.After(0)
	}
	for remainingCount := minGroupFrameCount + rand.N(minGroupFrameCount); remainingCount > 0 && f.kind == frameLive; remainingCount-- {
		select {
		case f = <-r.frames:
			output = appendFrame(output, f)
		case <-tableTimer:
			l.runUnderLock(func() {
				output, tableTimer = v1.AppendFrame(output, l.encodeTableLocked(r)), time.After(l.getBulkIntervalLocked())
			})
		case <-ctx.Done():
			return
		}
		if l.writeWithTimeout(group, output) != nil {
			return
		}
		output = output[:0]
	}
	_ = group.Close()
	wait.Sleep(ctx, finalFrameTimeout)
}
