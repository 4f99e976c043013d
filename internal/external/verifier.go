package external

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wait"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// evidenceTimeout is how long a claim is held after its last frame, and the age from which a frame is ignored.
	// It covers maxFrameInterval, a round trip to the responder and a retransmission.
	evidenceTimeout = 2 * time.Second
	// queryTimeout is how long an announce stream stays silent before the name counts as absent.
	queryTimeout = 1250 * time.Millisecond
	// A broadcast of foreign origin is confirmed at an interval of queryIntervalPerBroadcast for
	// each one that the link verifies, within these bounds.
	minQueryInterval          = 250 * time.Millisecond
	maxQueryInterval          = time.Second
	queryIntervalPerBroadcast = 200 * time.Microsecond
	// foreignLeaseAge is the age of a foreign publisher's lease when its next confirmation is due. An external
	// relay offers a vanished publisher until its idle timeout, so a confirmation counts as older than it is.
	foreignLeaseAge = 1600 * time.Millisecond
	// maxOverlappingQueryRate is per second and link.
	maxOverlappingQueryRate = 250
	// queryBufferBytes holds a typical answer to a query.
	queryBufferBytes = 128

	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond

	// firstProofSubscribeID is above the IDs of media subscriptions, and fits a JavaScript number.
	firstProofSubscribeID = 1 << 48
)

var errNoRoute = errors.New("the external relay has no route for this relay")

// verifier keeps the external relay's claim to one publication in the table for as
// long as it obtains evidence for it.
type verifier struct {
	link        *Link
	broadcast   *broadcast
	publication uint64
	ctx         context.Context
	cancel      context.CancelFunc

	// The fields below are guarded by Link.Locker.
	// heldGroup has the claim that is in the table, and pendingGroup one that is to replace it.
	heldGroup, pendingGroup *claimGroup
	isFollowing             bool        // It is in followProofTrack.
	confirmedAt             timing.Time // When the latest query was sent that showed a foreign route.
	isContradicted          bool        // A table query has shown another route, so the verifier's own query is due.
	isBulk                  bool        // It is in Link.bulk.
	bulkEvidenceAt          timing.Time // When it was created, or last got evidence from a table track or a table query.
}

// isHintNeededLocked is false while the table has an equal or better route over another link.
func (l *Link) isHintNeededLocked(b *broadcast) bool {
	if b.hint.publication == 0 {
		return false
	}
	p := l.findRecordLocked(b, b.hint.publication)
	return p == nil || l.peer.IsClaimUseful(p, len(b.hint.relays))
}

func (l *Link) refreshVerifierLocked(b *broadcast) {
	isNeeded := l.isHintNeededLocked(b)
	if v := b.verifier; v != nil && (!isNeeded || v.publication != b.hint.publication) {
		v.cancel()
		v.withdrawClaimLocked()
		v.setBulkLocked(false)
		b.verifier = nil
		l.verifierCount--
	}
	if !isNeeded || b.verifier != nil && !b.verifier.isBulk {
		return
	}
	isBulk := l.isBulkLocked(b.hint)
	if b.verifier == nil {
		b.verifier = &verifier{link: l, broadcast: b, publication: b.hint.publication, bulkEvidenceAt: l.Table.GetTime()}
		b.verifier.ctx, b.verifier.cancel = context.WithCancel(l.ctx)
		if l.verifierCount++; !b.hint.isFromMesh() {
			l.probePublisherLocked(b.name, b.hint)
		}
	}
	if b.verifier.setBulkLocked(isBulk); !isBulk {
		go b.verifier.maintainClaim(b.hint)
	}
}

func (l *Link) countSingleVerifiersLocked() int { return l.verifierCount - len(l.bulk.verifiers) }

func (v *verifier) setBulkLocked(isBulk bool) {
	if isBulk == v.isBulk {
		return
	}
	v.isBulk = isBulk
	if key := computePublicationKey(v.broadcast.name, v.publication); isBulk {
		v.link.bulk.verifiers[key] = v
	} else {
		delete(v.link.bulk.verifiers, key)
	}
}

func (v *verifier) maintainClaim(hint announcement) {
	// The first attempt spares the query if the hint shows a route that can be verified.
	var err error
	if hint.isFromMesh() && !slices.Contains(hint.relays, v.link.Table.GetRelayID()) {
		err = v.followProofTrack(hint)
	}
	for retryDelay := minRetryDelay; v.ctx.Err() == nil; err = v.verifyCurrentRoute() {
		if err == nil {
			retryDelay = minRetryDelay
			continue
		}
		v.runUnderLock(v.withdrawClaimLocked)
		wait.Sleep(v.ctx, retryDelay)
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
}

// runUnderLock calls action under the lock, unless the verifier has been cancelled.
func (v *verifier) runUnderLock(action func()) {
	v.link.runUnderLock(func() {
		if v.ctx.Err() == nil {
			action()
		}
	})
}

// verifyCurrentRoute returns nil if the claim may be held during the next attempt.
func (v *verifier) verifyCurrentRoute() error {
	l := v.link
	route, sentAt, err := l.refreshHint(v.ctx, v.broadcast)
	switch {
	case err != nil:
		return err
	case route.publication != v.publication: // The new hint has replaced this verifier.
		return errNoRoute
	case route.isFromMesh():
		return v.followProofTrack(route)
	}
	// No relay on the route answers a proof track, so the external relay is believed.
	var delay time.Duration
	v.runUnderLock(func() {
		interval := l.getQueryIntervalLocked()
		if delay = sentAt + interval - l.Table.GetTime(); v.handleConfirmationLocked(route, sentAt) {
			delay = minRetryDelay
		}
		// On a long link, further queries keep the interval while the next one is in flight.
		for offset := interval; offset < l.RoundTrip && l.overlappingQueries.Allow(); offset += interval {
			time.AfterFunc(offset, v.confirmForeignRoute)
		}
	})
	for wait.Sleep(v.ctx, delay) && v.isCoveredByTableQuery() {
		delay = minQueryInterval
	}
	return nil
}

// confirmForeignRoute leaves any result but a confirmation to verifyCurrentRoute.
func (v *verifier) confirmForeignRoute() {
	if route, sentAt, err := v.link.refreshHint(v.ctx, v.broadcast); err == nil && !route.isFromMesh() {
		v.runUnderLock(func() {
			if v.heldGroup != nil && !v.isFollowing {
				v.handleConfirmationLocked(route, sentAt)
			}
		})
	}
}

// handleConfirmationLocked ignores an answer that a later one has overtaken.
func (v *verifier) handleConfirmationLocked(route announcement, sentAt timing.Time) (isTooOld bool) {
	if sentAt < v.confirmedAt {
		return false
	}
	v.confirmedAt = sentAt
	heardAt, isSilent := v.link.getForeignHeardAtLocked(v.broadcast.name, route, sentAt)
	if isSilent {
		v.withdrawClaimLocked()
		return false
	}
	return v.handleEvidenceLocked(route.relays, evidence{provenAt: sentAt, heardAt: heardAt})
}

func (l *Link) getQueryIntervalLocked() time.Duration {
	return min(max(time.Duration(l.verifierCount)*queryIntervalPerBroadcast, minQueryInterval), maxQueryInterval)
}

func (l *Link) allocateSubscribeID() uint64 {
	return firstProofSubscribeID + l.proofReceivers.count.Add(1)
}

// openProofTrack returns the first group of a new proof track. Both end when ctx is done.
func (l *Link) openProofTrack(ctx context.Context, name []byte, publication uint64) (transport.ReceiveStream, error) {
	id, groups := l.allocateSubscribeID(), make(chan transport.ReceiveStream, 1)
	l.proofReceivers.byID.Store(id, proofReceiver{ctx, groups})
	defer l.proofReceivers.byID.Delete(id)
	stream, err := l.openRequest(ctx, v1.AppendSubscribe([]byte{v1.StreamSubscribe}, v1.Subscribe{
		ID: id, Broadcast: string(name),
		Track:   formatProofTrack(proofRequest{publication: publication, requesterID: l.Table.GetRelayID()}),
		Options: v1.Options{Priority: math.MaxUint8},
	}))
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, stream) // An external relay sends SUBSCRIBE_OK before it has asked upstream.
		close(closed)
	}()
	select {
	case group := <-groups:
		return group, nil
	case <-closed:
		return nil, errNoRoute
	}
}

// proofReceivers are the proof subscriptions that wait for their group.
type proofReceivers struct {
	count atomic.Uint64
	byID  sync.Map
}

type proofReceiver struct {
	ctx    context.Context
	groups chan<- transport.ReceiveStream
}

// HandleGroup takes over a group stream after its header, and reports false if it
// belongs to no proof subscription that waits for one. It does not block.
func (l *Link) HandleGroup(stream transport.ReceiveStream, header v1.Group) bool {
	value, isFound := l.proofReceivers.byID.LoadAndDelete(header.SubscribeID)
	if !isFound {
		return false
	}
	receiver := value.(proofReceiver)
	context.AfterFunc(receiver.ctx, func() { stream.CancelRead(transport.CodeCancelled) })
	receiver.groups <- stream
	return true
}
