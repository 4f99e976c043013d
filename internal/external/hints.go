package external

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// readAnnouncements excludes no hop. moq-relay applies an exclusion once per broadcast,
// so it would withhold for good a name that it first learned through this relay.
func (l *Link) readAnnouncements() error {
	requestTime := time.Now()
	stream, err := l.openRequest(l.ctx, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
	if err != nil {
		return err
	}
	go l.elicitReset()
	l.announceInput = newAnnounceInput(stream, requestTime)
	return l.readAnnounceStream(l.announceInput, &l.statistics, l.handleAnnounceLocked)
}

// readAnnounceStream counts each message in statistics, and calls handleMessage under the lock if its name is valid.
func (l *Link) readAnnounceStream(stream io.Reader, statistics *Statistics, handleMessage func(v1.Announce)) (err error) {
	reader := v1.NewBatchReader(v1.SkipOversizedMessages(stream, maxBatchBytes), maxBatchBytes)
	for consumedBytes := 0; err == nil && l.ctx.Err() == nil; {
		var data []byte
		if data, err = reader.ReadBatch(consumedBytes); err == nil {
			l.runUnderLock(func() { consumedBytes, err = parseAnnouncements(data, statistics, handleMessage) })
		}
	}
	return errors.Join(err, context.Cause(l.ctx))
}

// elicitReset resets an empty stream, which the external relay answers with a reset. The transport
// learns from it how that relay encodes error codes, before this one has to refuse a subscription.
func (l *Link) elicitReset() {
	if stream, err := l.Session.OpenStream(l.ctx); err == nil {
		stream.CancelWrite(transport.CodeCancelled)
		_ = stream.SetReadDeadline(time.Now().Add(l.StallTimeout)) // It fails only on a stream whose reads fail too.
		_, _ = stream.Read(make([]byte, 1))
		stream.CancelRead(transport.CodeCancelled)
	}
}

func parseAnnouncements(data []byte, statistics *Statistics, handleMessage func(v1.Announce)) (consumedBytes int, err error) {
	var message v1.Announce
	for {
		byteCount, err := v1.ParseAnnounce(data[consumedBytes:], &message)
		switch {
		case errors.Is(err, v1.ErrIncomplete):
			return consumedBytes, nil
		case errors.Is(err, v1.ErrNameLimit):
		case err != nil:
			return consumedBytes, err
		case v1.CheckName(message.Suffix) == nil:
			handleMessage(message)
		}
		consumedBytes += byteCount
		statistics.ReceivedMessageCount++
		statistics.ReceivedBytes += uint64(byteCount)
	}
}

func (l *Link) handleAnnounceLocked(message v1.Announce) {
	b := l.getBroadcastLocked(string(message.Suffix))
	b.announcedAt = l.Table.GetTime()
	if b.announceCount++; b.hint.publication != 0 {
		if !message.Active && !b.hint.isFromMesh() {
			// The answer to a query can overtake the Ended of the route that it replaces.
			if b.endedHint = b.hint; b.formerRelays != nil && l.Table.GetTime()-b.reroutedAt < queryTimeout {
				b.endedHint.relays = b.formerRelays
			}
		}
		b.hint, b.formerRelays, b.hintedAt = announcement{}, nil, l.Table.GetTime()
		l.hintCount--
	}
	if hint, isValid := parseHops(message.Hops); message.Active && isValid && l.hintCount < l.MaxAnnouncements {
		l.setHintLocked(b, hint)
		l.hintCount++
	}
	l.refreshBroadcastLocked(b)
}
