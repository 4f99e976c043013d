package external

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// The verifiers beyond bulkThreshold have no goroutine and no stream. They share one table track
// per responder, and one table query, an announce stream for all names, that takes the place of their queries.

const (
	// bulkThreshold keeps the start of a large table from overloading the external relay with subscriptions that then time out.
	bulkThreshold = 1000
	// A table track has a frame at an interval of bulkIntervalPerBroadcast for each name of the link, from proofInterval to maxBulkInterval.
	bulkIntervalPerBroadcast = 10 * time.Microsecond
	maxBulkInterval          = 400 * time.Millisecond
	// minRefusalCount successive refusals of a table track show a responder of an earlier release. One can result from the end of a name.
	minRefusalCount = 2
	// maxTableQueryCount keeps the interval on a long link, although each query is pending until queryTimeout after its answer.
	maxTableQueryCount = 3
	// tableAnswerPause is the silence of all answers that precedes a further table query. Two answers would delay each other on a slow link.
	tableAnswerPause = 100 * time.Millisecond
	// idleTableQueryInterval applies while no foreign route needs a confirmation, and no route has just lost its evidence.
	idleTableQueryInterval = 10 * time.Second
)

// singleVerifierLimits is indexed by the responder's successive refusals of a table track.
var singleVerifierLimits = [minRefusalCount + 1]int{bulkThreshold, 2 * bulkThreshold, MaxVerifiedBroadcasts}

// bulkVerification is guarded by Link.Locker.
type bulkVerification struct {
	verifiers  map[publicationKey]*verifier
	responders map[uint64]bulkResponder // By relay ID.
	reviewedAt timing.Time
	queriedAt  timing.Time
	answeredAt timing.Time // When the answer to a table query last made progress.
	queryCount int         // Of the pending table queries.
}

type bulkResponder struct {
	isFollowed   bool // Its table track is subscribed.
	refusalCount int
}

func (l *Link) getBulkIntervalLocked() time.Duration {
	return min(max(time.Duration(len(l.broadcasts))*bulkIntervalPerBroadcast, proofInterval), maxBulkInterval)
}

// isBulkLocked reports whether a further verifier of hint is to share the table's requests.
func (l *Link) isBulkLocked(hint announcement) bool {
	limit := bulkThreshold
	if hint.isFromMesh() {
		limit = singleVerifierLimits[min(l.bulk.responders[hint.getResponderID()].refusalCount, minRefusalCount)]
	}
	return l.countSingleVerifiersLocked() >= limit
}

// isCoveredByTableQuery reports whether a single verifier's own queries would only load the link. The proof
// of its chain is the oldest evidence of all members, so it advances no faster than that of a bulk verifier.
// A member that an answer lacks stops that proof for evidenceTimeout, which the lease outlasts only on a short path.
func (v *verifier) isCoveredByTableQuery() (isCovered bool) {
	v.runUnderLock(func() {
		l, g := v.link, v.heldGroup
		now, isShortPath := l.Table.GetTime(), !l.hasLongPath && l.RoundTrip < minQueryInterval
		isCovered = isShortPath && !v.isContradicted && g != nil && now < g.bulkUntil && now-max(v.bulkEvidenceAt, v.confirmedAt) < evidenceTimeout
		v.isContradicted = false
	})
	return isCovered
}

// reviewBulkVerifiersLocked withdraws the claims without evidence, and sends the requests that are due.
func (l *Link) reviewBulkVerifiersLocked() {
	now, bulk, queryInterval := l.Table.GetTime(), &l.bulk, idleTableQueryInterval
	if now-bulk.reviewedAt < l.getBulkIntervalLocked()/2 {
		return
	}
	bulk.reviewedAt = now
	for _, v := range bulk.verifiers {
		hint, age := v.broadcast.hint, now-v.bulkEvidenceAt
		if age > evidenceTimeout && (v.heldGroup != nil || v.pendingGroup != nil) {
			v.withdrawClaimLocked()
		}
		if !hint.isFromMesh() || age > frameOverdueDuration && age < timing.Lease {
			queryInterval = maxQueryInterval - timing.Tick
		}
		if !hint.isFromMesh() {
			g := cmp.Or(v.heldGroup, v.pendingGroup)
			if g == nil { // On a slow link, the queries of the chain's other names would keep its first answer from arriving in time.
				g = l.groups[encodeKey(hint.relays)]
			}
			if g != nil {
				g.bulkUntil = now + maxBulkInterval
			}
		}
		if !hint.isFromMesh() || slices.Contains(hint.relays, l.Table.GetRelayID()) {
			continue
		}
		if id := hint.getResponderID(); !bulk.responders[id].isFollowed {
			bulk.responders[id] = bulkResponder{true, bulk.responders[id].refusalCount}
			go l.followTableTrack(v.broadcast.name, newTableFollower(id, now))
		}
	}
	if len(bulk.verifiers) > 0 && bulk.queryCount < maxTableQueryCount && now-bulk.queriedAt >= queryInterval && now-bulk.answeredAt >= tableAnswerPause {
		bulk.queryCount, bulk.queriedAt = bulk.queryCount+1, now
		go func() {
			_ = l.queryTable(now) // Its answer has no end, so it always times out.
			l.runUnderLock(func() { bulk.queryCount-- })
		}()
	}
}

// queryTable applies the routes that avoid this relay. A hint that was announced since sentAt can be newer than the answer, which may only confirm it.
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
		if b == nil || b.hint.publication == 0 || !message.Active {
			return
		}
		isNewHint := b.announcedAt >= sentAt
		if !isNewHint { // The stream also carries all later announcements.
			timeout.Reset(queryTimeout)
			l.bulk.answeredAt = l.Table.GetTime()
		}
		if b.verifier == nil {
			return
		}
		switch route, isValid := parseHops(message.Hops); {
		case !isValid, isNewHint && sentAt < l.bulk.queriedAt:
			return
		case b.verifier.isBulk && !isNewHint:
			l.setHintLocked(b, route)
			l.refreshVerifierLocked(b)
		case route.isFromMesh() || !route.hasSameHops(b.hint):
			b.verifier.isContradicted = true
			return
		}
		if v := b.verifier; v != nil && !v.isFollowing && !b.hint.isFromMesh() {
			v.bulkEvidenceAt = l.Table.GetTime()
			v.handleConfirmationLocked(b.hint, sentAt)
		}
	})
}

// tableFollower is the state of one subscription to a table track.
type tableFollower struct {
	responderID  uint64
	subscribedAt timing.Time
	// Both have the publications that the track has named. A chain is a result of encodeKey. A verifier is the last that got evidence, or nil.
	chainByKey  map[publicationKey]string
	keysByChain map[string]map[publicationKey]*verifier
}

func newTableFollower(responderID uint64, subscribedAt timing.Time) *tableFollower {
	return &tableFollower{responderID, subscribedAt, map[publicationKey]string{}, map[string]map[publicationKey]*verifier{}}
}

// followTableTrack subscribes by way of name, whose route leads to the responder. After its end, the next review subscribes again.
func (l *Link) followTableTrack(name []byte, f *tableFollower) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	timeout := time.AfterFunc(evidenceTimeout, cancel)
	group, err := l.openProofTrack(ctx, name, allPublications)
	isRefused := err != nil && ctx.Err() == nil
	for err == nil {
		var payload []byte
		if payload, err = v1.ReadFrame(group, maxTableFrameBytes); err == nil {
			timeout.Reset(evidenceTimeout)
			l.runUnderLock(func() { err = l.applyTableFrameLocked(f, bytes.NewReader(payload)) })
		}
	}
	l.runUnderLock(func() {
		if !isRefused {
			delete(l.bulk.responders, f.responderID)
			return
		}
		refusalCount := l.bulk.responders[f.responderID].refusalCount + 1
		if l.bulk.responders[f.responderID] = (bulkResponder{refusalCount: refusalCount}); refusalCount <= minRefusalCount {
			l.refreshAllLocked()
		}
	})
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
			switch v := f.moveKey(publicationKey(keys), chainKey); {
			case v == nil:
			case parsed.kind == frameEnded:
				v.endPublicationLocked()
			case parsed.kind == frameLost && v.isBulk && v.broadcast.hint.leadsTo(f.responderID):
				v.withdrawClaimLocked()
			}
		}
		if parsed.kind == frameLive {
			l.applyChainProofLocked(f, parsed, f.keysByChain[chainKey])
		}
	}
	return nil
}

// moveKey returns the verifier of key. chainKey is empty for a publication that is not live.
func (f *tableFollower) moveKey(key publicationKey, chainKey string) *verifier {
	previous := f.keysByChain[f.chainByKey[key]]
	v := previous[key]
	delete(previous, key)
	if f.keysByChain[chainKey] == nil {
		f.keysByChain[chainKey] = map[publicationKey]*verifier{}
	}
	f.chainByKey[key], f.keysByChain[chainKey][key] = chainKey, v
	return v
}

func (l *Link) applyChainProofLocked(f *tableFollower, live frame, keys map[publicationKey]*verifier) {
	now := l.Table.GetTime()
	f.subscribedAt = min(f.subscribedAt, now-live.elapsed) // The responder's clock may run faster.
	sentAt, _ := l.dateFrameLocked(live, f.subscribedAt)
	if now-sentAt >= evidenceTimeout {
		return
	}
	for key := range keys {
		if v := l.bulk.verifiers[key]; v != nil && v.broadcast.hint.leadsTo(f.responderID) {
			keys[key], v.bulkEvidenceAt = v, now
			v.handleEvidenceLocked(v.broadcast.hint.completeChain(live.chain), live.getEvidence(sentAt))
		}
	}
}
