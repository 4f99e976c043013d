package external

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The verifiers beyond MaxVerifiedBroadcasts have no goroutine and no stream. They share one table track
// per responder, and one table query, an announce stream for all names, that takes the place of their queries.

const (
	// maxTableQueryCount lets two answers overlap on a long link.
	maxTableQueryCount = 2
	// idleTableQueryInterval applies while no foreign route needs a confirmation, and no route has just lost its evidence.
	idleTableQueryInterval = 10 * time.Second
)

// bulkVerification is guarded by Link.Locker.
type bulkVerification struct {
	verifiers   map[publicationKey]*verifier
	followedIDs map[uint64]struct{} // The responders whose table track is subscribed.
	queriedAt   timing.Time
	queryCount  int // Of the pending table queries.
}

// reviewBulkVerifiersLocked withdraws the claims without evidence, and sends the requests that are due.
func (l *Link) reviewBulkVerifiersLocked() {
	now, bulk, queryInterval := l.Table.GetTime(), &l.bulk, idleTableQueryInterval
	for _, v := range bulk.verifiers {
		hint, age := v.broadcast.hint, now-v.bulkEvidenceAt
		if age > evidenceTimeout && (v.heldGroup != nil || v.pendingGroup != nil) {
			v.withdrawClaimLocked()
		}
		if !hint.isFromMesh() || age > frameOverdueDuration && age < timing.Lease {
			queryInterval = maxQueryInterval - timing.Tick
		}
		if !hint.isFromMesh() || slices.Contains(hint.relays, l.Table.GetRelayID()) {
			continue
		}
		responderID := hint.relays[hint.externalIndex-1]
		if _, isFollowed := bulk.followedIDs[responderID]; !isFollowed {
			bulk.followedIDs[responderID] = struct{}{}
			go func() {
				_ = l.followTableTrack(v.broadcast.name, responderID, now) // The next review subscribes again.
				l.runUnderLock(func() { delete(bulk.followedIDs, responderID) })
			}()
		}
	}
	if len(bulk.verifiers) > 0 && bulk.queryCount < maxTableQueryCount && now-bulk.queriedAt >= queryInterval {
		bulk.queryCount, bulk.queriedAt = bulk.queryCount+1, now
		go func() {
			_ = l.queryTable(now) // Its answer has no end, so it always times out.
			l.runUnderLock(func() { bulk.queryCount-- })
		}()
	}
}

// queryTable applies the routes that avoid this relay. It ignores the names that have been announced since sentAt.
func (l *Link) queryTable(sentAt timing.Time) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	timeout := time.AfterFunc(queryTimeout, cancel)
	stream, err := l.openRequest(ctx, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{ExcludeHop: l.Table.GetRelayID()}))
	if err != nil {
		return err
	}
	return l.readAnnounceStream(stream, &Statistics{}, func(message v1.Announce) {
		b := l.broadcasts[string(message.Suffix)]
		if b == nil || b.hint.publication == 0 || b.announcedAt >= sentAt || !message.Active {
			return
		}
		timeout.Reset(timing.Tick + 2*l.RoundTrip)
		if b.verifier == nil || !b.verifier.isBulk {
			return
		}
		if route, isValid := parseHops(message.Hops); isValid {
			l.setHintLocked(b, route)
			if l.refreshVerifierLocked(b); b.verifier != nil && !route.isFromMesh() {
				b.verifier.bulkEvidenceAt = l.Table.GetTime()
				b.verifier.handleConfirmationLocked(b.hint, sentAt)
			}
		}
	})
}

// tableFollower is the state of one subscription to a table track.
type tableFollower struct {
	responderID  uint64
	subscribedAt timing.Time
	// Both have the live publications. A chain is a result of encodeKey.
	chainByKey  map[publicationKey]string
	keysByChain map[string]map[publicationKey]struct{}
}

// followTableTrack subscribes by way of name, whose route leads to responderID.
func (l *Link) followTableTrack(name []byte, responderID uint64, subscribedAt timing.Time) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	timeout := time.AfterFunc(evidenceTimeout, cancel)
	f := &tableFollower{responderID, subscribedAt, map[publicationKey]string{}, map[string]map[publicationKey]struct{}{}}
	group, err := l.openProofTrack(ctx, name, allPublications)
	for err == nil {
		var payload []byte
		if payload, err = v1.ReadFrame(group, maxTableFrameBytes); err == nil {
			timeout.Reset(evidenceTimeout)
			l.runUnderLock(func() { err = l.applyTableFrameLocked(f, bytes.NewReader(payload)) })
		}
	}
	return err
}

func (l *Link) applyTableFrameLocked(f *tableFollower, pairs *bytes.Reader) error {
	for pairs.Len() > 0 {
		keys, keysErr := v1.ReadFrame(pairs, maxTableFrameBytes)
		payload, payloadErr := v1.ReadFrame(pairs, maxFrameBytes)
		parsed, err := parseFrame(payload)
		if err = errors.Join(keysErr, payloadErr, err); err != nil {
			return err
		}
		if parsed.kind == frameLive && parsed.chain[len(parsed.chain)-1] != f.responderID {
			return errNoRoute
		}
		chainKey := encodeKey(parsed.chain)
		for ; len(keys) >= len(publicationKey{}); keys = keys[len(publicationKey{}):] {
			f.moveKey(publicationKey(keys), chainKey)
			if v := l.bulk.verifiers[publicationKey(keys)]; v != nil && parsed.kind != frameLive && v.broadcast.hint.leadsTo(f.responderID) {
				v.withdrawClaimLocked()
			}
		}
		if parsed.kind == frameLive {
			l.applyChainProofLocked(f, parsed, f.keysByChain[chainKey])
		}
	}
	return nil
}

// moveKey removes key if chainKey is empty.
func (f *tableFollower) moveKey(key publicationKey, chainKey string) {
	delete(f.keysByChain[f.chainByKey[key]], key)
	if delete(f.chainByKey, key); chainKey == "" {
		return
	}
	if f.keysByChain[chainKey] == nil {
		f.keysByChain[chainKey] = map[publicationKey]struct{}{}
	}
	f.chainByKey[key], f.keysByChain[chainKey][key] = chainKey, struct{}{}
}

func (l *Link) applyChainProofLocked(f *tableFollower, live frame, keys map[publicationKey]struct{}) {
	now := l.Table.GetTime()
	f.subscribedAt = min(f.subscribedAt, now-live.elapsed) // The responder's clock may run faster.
	sentAt, _ := l.dateFrameLocked(live, f.subscribedAt)
	if now-sentAt >= evidenceTimeout {
		return
	}
	for key := range keys {
		if v := l.bulk.verifiers[key]; v != nil && v.broadcast.hint.leadsTo(f.responderID) {
			v.bulkEvidenceAt = now
			v.handleEvidenceLocked(v.broadcast.hint.completeChain(live.chain), live.getEvidence(sentAt))
		}
	}
}
