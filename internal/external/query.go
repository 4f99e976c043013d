package external

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// moq-lite-04 cannot update an announcement, so an external relay changes a name's route, and even its
// publisher, without a message. Only a new announce stream, a query, reveals the current one.

const (
	// hintQueryIntervalPerHint, times the link's hints, is the period at which each hint is queried.
	hintQueryIntervalPerHint = 4 * time.Millisecond
	// maxHintQueryCount bounds the concurrent queries of hints. Periodic ones take at most half.
	maxHintQueryCount = 512
)

// query is an announce stream for one name. It is reset by cancel, which timeout calls.
type query struct {
	messages io.Reader
	timeout  *time.Timer
	cancel   context.CancelFunc
}

func (q *query) closeStream() {
	q.timeout.Stop()
	q.cancel()
}

// readMessage skips the messages about other names under the queried one.
func (q *query) readMessage() (v1.Announce, error) {
	for {
		message, err := v1.ReadMessage(q.messages, v1.ParseAnnounce)
		if !errors.Is(err, v1.ErrNameLimit) && (err != nil || len(message.Suffix) == 0) {
			return message, err
		}
	}
}

// queryRoute returns the external relay's current route of name that avoids excludedHop, or errNoRoute. Without an error the caller must close the query.
func (l *Link) queryRoute(ctx context.Context, name string, excludedHop uint64) (announcement, *query, error) {
	// An answered query outlasts ctx, because the Ended that it may be watching for also cancels the verifier.
	streamContext, cancel := context.WithCancel(l.ctx)
	defer context.AfterFunc(ctx, cancel)()
	q := &query{timeout: time.AfterFunc(queryTimeout, cancel), cancel: cancel}
	stream, err := l.openRequest(streamContext, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: name, ExcludeHop: excludedHop}))
	if err == nil {
		q.messages = v1.SkipOversizedMessages(stream, queryBufferBytes)
		message, err := q.readMessage()
		if route, isValid := parseHops(message.Hops); err == nil && message.Active && isValid {
			return route, q, nil
		}
	}
	q.closeStream()
	return announcement{}, nil, errNoRoute
}

// refreshHint replaces the hint with the current route that avoids this relay. It returns that, and when the query was sent.
func (l *Link) refreshHint(ctx context.Context, b *broadcast) (route announcement, sentAt timing.Time, err error) {
	var announceCount uint64
	l.runUnderLock(func() { sentAt, announceCount = l.Table.GetTime(), b.announceCount })
	answer, q, err := l.queryRoute(ctx, string(b.name), l.Table.GetRelayID())
	if err != nil {
		return route, sentAt, err
	}
	err = errNoRoute
	var isWatched bool
	l.runUnderLock(func() {
		if previous := b.hint; b.announceCount == announceCount && previous.publication != 0 {
			if l.setHintLocked(b, answer); isSamePublisher(answer.firstHop, previous.firstHop) && !answer.hasSameHops(previous) {
				isWatched = l.watchRerouteLocked(b, q, previous)
			}
			if route, err = b.hint, nil; route.publication != previous.publication || len(route.relays) != len(previous.relays) {
				l.refreshBroadcastLocked(b)
			}
		}
	})
	if !isWatched {
		q.closeStream()
	}
	return route, sentAt, err
}

// queryHintLocked starts refreshHint, unless too many queries are pending.
func (l *Link) queryHintLocked(b *broadcast) {
	if b.isQueryPending || b.hint.publication == 0 || l.hintQueryCount >= maxHintQueryCount {
		return
	}
	b.isQueryPending, b.hintedAt = true, l.Table.GetTime()
	l.hintQueryCount++
	go func() {
		_, _, _ = l.refreshHint(l.ctx, b) // Without an answer the hint stays.
		l.runUnderLock(func() {
			b.isQueryPending = false
			l.hintQueryCount--
		})
	}()
}

// queryHintIfDueLocked is called at each sweep. The hint of an ended publication is always due, because it can hide a standby.
func (l *Link) queryHintIfDueLocked(b *broadcast) {
	if b.hint.publication == 0 || b.verifier != nil && !b.verifier.isFollowing {
		return
	}
	age, record := l.Table.GetTime()-b.hintedAt, l.findRecordLocked(b, b.hint.publication)
	interval := max(sweepInterval/2, time.Duration(l.hintCount)*hintQueryIntervalPerHint)
	if record != nil && record.IsEnded() || age >= interval && l.hintQueryCount < maxHintQueryCount/2 {
		l.queryHintLocked(b)
	}
}

// QueryPublication returns the publication from which the external relay serves a new subscription to name.
// Such a subscription excludes no hop.
func (l *Link) QueryPublication(ctx context.Context, name string) (publication uint64, err error) {
	route, q, err := l.queryRoute(ctx, name, 0)
	if err != nil {
		return 0, err
	}
	q.closeStream()
	err = errNoRoute
	l.runUnderLock(func() {
		if b := l.broadcasts[name]; b != nil && b.hint.publication != 0 {
			if publication, err = l.resolvePublicationLocked(b, route), nil; publication != b.hint.publication {
				l.queryHintLocked(b)
			}
		}
	})
	return publication, err
}
