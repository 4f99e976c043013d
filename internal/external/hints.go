package external

import (
	"context"
	"errors"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// readAnnouncements excludes no hop. moq-relay applies an exclusion once per broadcast,
// so it would withhold for good a name that it first learned through this relay.
func (l *Link) readAnnouncements() error {
	stream, err := l.openRequest(l.ctx, v1.AppendAnnounceRequest([]byte{v1.StreamAnnounce}, v1.AnnounceRequest{}))
	if err != nil {
		return err
	}
	reader := v1.NewBatchReader(v1.SkipOversizedMessages(stream, maxBatchBytes), maxBatchBytes)
	for consumedBytes := 0; err == nil && l.ctx.Err() == nil; {
		var data []byte
		if data, err = reader.ReadBatch(consumedBytes); err == nil {
			l.runUnderLock(func() { consumedBytes, err = l.handleAnnounceBytesLocked(data) })
		}
	}
	return errors.Join(err, context.Cause(l.ctx))
}

func (l *Link) handleAnnounceBytesLocked(data []byte) (consumedBytes int, err error) {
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
			l.handleAnnounceLocked(message)
		}
		consumedBytes += byteCount
		l.statistics.ReceivedMessageCount++
		l.statistics.ReceivedBytes += uint64(byteCount)
	}
}

func (l *Link) handleAnnounceLocked(message v1.Announce) {
	b := l.getBroadcastLocked(string(message.Suffix))
	if b.hint.publication != 0 {
		b.hint = announcement{}
		l.hintCount--
	}
	if hint, isValid := parseHops(message.Hops); message.Active && isValid && l.hintCount < l.MaxAnnouncements {
		b.hint = hint
		l.hintCount++
	}
	l.refreshBroadcastLocked(b)
}
