package ietf

import (
	"errors"
	"io"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/media/driver"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
)

// backfill is the relay's FETCH of groups that a viewer waits for: those from before the subscription, or evicted ones.
type backfill struct {
	upstream           *upstream
	requestID          uint64
	stream, dataStream *driver.Stream // dataStream is nil until it has arrived.
	decoder            moqt.FetchStream
	rest               media.Range // It begins at the position of the next object.
	first              media.Position
	inputTime          time.Duration
}

// reviewBackfill runs one backfill at a time. That continues after the completion of the track, for the groups before the log.
func (u *upstream) reviewBackfill() {
	if u.backfill == nil && (u.writer == nil || !u.writer.CanRefetch() || u.broadcast.hasEnded) {
		return
	}
	missing := u.writer.ListMissingRanges()
	if b := u.backfill; b != nil {
		if !missing.Overlaps(b.rest) {
			b.closeBackfill()
		} else if u.isDue(b.inputTime + drainTimeout) {
			b.abandonRest()
		}
		if u.backfill != nil || u.broadcast.hasEnded {
			return
		}
		missing = u.writer.ListMissingRanges()
	}
	for _, r := range missing {
		r.Start = r.Start.GetGroupStart()
		if r.End.Index > 0 {
			r.End = r.End.GetNextGroup()
		}
		// A FETCH has the order of the IDs. That must be the order in which the log has had the objects.
		if first := (media.Position{Group: u.firstGroup}); r.Start.IsBefore(first) {
			r = r.Intersect(media.Range{End: first})
		} else if u.isClosed || u.hasSubgroups || u.hasDatagram || u.isFirstGroupPartial && r.Start == first {
			u.writer.ReportMissing(r)
			continue
		}
		u.startBackfill(r)
		return
	}
}

func (u *upstream) startBackfill(r media.Range) {
	if u.fetchesSingleGroups {
		r.End = r.Start.GetNextGroup()
	}
	s := u.session
	b := &backfill{upstream: u, requestID: s.config.TakeRequestID(), first: r.Start, rest: r, inputTime: u.getTime()}
	b.stream, u.backfill, s.fills[b.requestID] = s.driver.OpenStream(transport.PriorityDefault, driver.ReaderFunc(b.readResponse)), b, u
	message := u.describeTrack(moqt.TypeFetch, b.requestID)
	message.Parameters.Filter = &moqt.Filter{
		Kind: moqt.FilterAbsolute, Start: moqt.Location{Group: r.Start.Group}, End: moqt.Location{Group: r.End.Group - 1, Object: moqt.Unbounded.Object},
	}
	s.sendMessage(b.stream, message)
	u.scheduleReview(b.inputTime + drainTimeout)
}

func (b *backfill) readResponse(stream *driver.Stream) {
	u := b.upstream
	_ = u.session.readMessages(stream, new(StreamState), func(message *moqt.Message) (isOpen bool) { // drainTimeout covers a stream that ends without a message.
		switch stream.SetReader(driver.ReaderFunc(discardInput)); {
		case message.Type == moqt.TypeFetchOK && message.Properties.FindMandatory() == 0:
		case b.rest.End.Group > b.rest.Start.Group+1: // Some publishers serve one group per FETCH.
			u.fetchesSingleGroups = true
			b.closeBackfill()
		default:
			b.abandonRest()
		}
		return false
	})
	u.reviewTrack()
}

// HandleReadable implements driver.Reader for the data stream.
func (b *backfill) HandleReadable(stream *driver.Stream) {
	u := b.upstream
	data, readErr := stream.Peek()
	rest := data
	var err error
	for b.inputTime = u.getTime(); len(rest) > 0 && err == nil; {
		object, rangeKind, byteCount, parseErr := b.decoder.ParseObject(u.session.config.Draft, rest)
		if rest, err = rest[byteCount:], parseErr; err == nil {
			err = b.addEntry(&logObject{Object: object}, rangeKind)
		}
	}
	switch stream.Discard(len(data) - len(rest)); {
	case errors.Is(err, moqt.ErrMalformed):
		u.session.failSession(moqt.CloseProtocolViolation, err)
	case errors.Is(readErr, io.EOF) && err == nil:
		b.skipTo(b.rest.End)
		b.abandonRest()
	case readErr != nil || err != nil && !errors.Is(err, moqt.ErrIncomplete):
		b.abandonRest()
	}
	u.reviewTrack()
}

var errOutsideRange = errors.New("an entry of a fetch stream is outside its range")

func (b *backfill) addEntry(o *logObject, rangeKind moqt.RangeKind) error {
	u, next := b.upstream, &b.rest.Start
	switch {
	case o.Group < next.Group || o.Group >= b.rest.End.Group:
		return errOutsideRange
	case rangeKind == moqt.RangeUnknown:
		unknown := media.Range{Start: *next, End: media.Position{Group: o.Group + 1}}
		u.writer.ReportMissing(unknown)
		*next = unknown.End
	case rangeKind == 0:
		if b.skipTo(media.Position{Group: o.Group}); o.Object.Object == 0 {
			o.flags = flagFirstObject
		}
		u.writeRecord(media.MakeObjectRecord(*next, encodeObject(o, u.timescale)))
		next.Index++
	}
	return nil
}

// skipTo records that a gap of the fetch stream has no objects. The subscription decides that for the groups that it has open.
func (b *backfill) skipTo(end media.Position) {
	if !b.rest.Start.IsBefore(end) {
		return
	}
	gaps := media.RangeSet{{Start: b.rest.Start, End: end}}
	for _, empty := range gaps.Intersect(b.upstream.writer.ListEvictedRanges()) {
		_ = b.upstream.writer.WriteRecord(media.MakeEmptyRecord(empty.Start, empty.End)) // It is valid.
	}
	b.rest.Start = end
}

// abandonRest also gives up what viewers still lack of the adjoining groups, so that a refusal is not repeated for each.
func (b *backfill) abandonRest() {
	u := b.upstream
	for _, missing := range u.writer.ListMissingRanges() {
		if !missing.Intersect(b.rest).IsEmpty() {
			u.writer.ReportMissing(missing)
		}
	}
	u.writer.ReportMissing(media.Range{Start: b.first, End: b.rest.Start}) // It has exceeded the cache, or the publisher has had less of it.
	b.closeBackfill()
}

func (b *backfill) closeBackfill() {
	if b.stream.Reset(transport.CodeCancelled); b.dataStream != nil {
		b.dataStream.Reset(transport.CodeCancelled)
	}
	delete(b.upstream.session.fills, b.requestID)
	b.upstream.backfill = nil
}
