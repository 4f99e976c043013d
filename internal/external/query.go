package external

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/timing"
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

// queryRoute returns the external relay's current route of name that avoids excludedHop, or errNoRoute.
func (l *Link) queryRoute(ctx context.Context, name string, excludedHop uint64) (announcement, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	stream, err := l.openRequest(ctx, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{Prefix: name, ExcludeHop: excludedHop}))
	for messages := v1.SkipOversizedMessages(stream, queryBufferBytes); err == nil; {
		var message v1.Announce
		if message, err = v1.ReadMessage(messages, v1.ParseAnnounce); errors.Is(err, v1.ErrNameLimit) {
			err = nil // It concerns another name under this one.
		} else if err == nil && len(message.Suffix) == 0 {
			if route, isValid := parseHops(message.Hops); message.Active && isValid {
				return route, nil
			}
			err = errNoRoute
		}
	}
	return announcement{}, errNoRoute
}

// refreshHint replaces the hint with the current route that avoids this relay. It returns that, and when the query was sent.
func (l *Link) refreshHint(ctx context.Context, b *broadcast) (route announcement, sentAt timing.Time, err error) {
	var announceCount uint64
	l.runUnderLock(func() { sentAt, announceCount = l.Table.GetTime(), b.announceCount })
	if route, err = l.queryRoute(ctx, string(b.name), l.Table.GetRelayID()); err != nil {
		return route, sentAt, err
	}
	err = errNoRoute
	l.runUnderLock(func() {
		if previous := b.hint; b.announceCount == announceCount && previous.publication != 0 {
			if l.setHintLocked(b, route); b.hint.publication == previous.publication && !slices.Equal(route.relays, previous.relays) {
				b.formerRelays, b.reroutedAt = previous.relays, l.Table.GetTime()
			}
			if route, err = b.hint, nil; route.publication != previous.publication || len(route.relays) != len(previous.relays) {
				l.refreshBroadcastLocked(b)
			}
		}
	})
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
	route, err := l.queryRoute(ctx, name, 0)
	if err != nil {
		return 0, err
	}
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
