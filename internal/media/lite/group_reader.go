package lite

import (
	"errors"
	"io"
	"slices"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// groupReader is an incoming group stream, or the answer to a FETCH.
type groupReader struct {
	upstream *upstream
	stream   Stream
	next     media.Position // That of its next frame.
	// content is the first frame of a tunnel's group, or 0.
	content                   byte
	hasPartialFrame, isClosed bool
	isFetch                   bool
	timestamp                 int64 // That of its previous frame.
	// Only moq-lite-07 has GROUP_END, and the window of a compressed group.
	hasGroupEnd bool
	window      []byte
}

// confirmGroup lets the stream be read once it is known to belong to the publication.
func (r *groupReader) confirmGroup() {
	if r.upstream.tunnel != nil {
		r.stream.SetPaused(false)
		return
	}
	r.setPartialFrame(true) // The end of the track waits for its unread bytes.
	r.upstream.guard.ConfirmGroup(func() {
		r.setPartialFrame(false)
		r.upstream.feed.recordData()
		r.stream.SetPaused(false)
	})
}

func (r *groupReader) readGroup() {
	u, f := r.upstream, r.upstream.feed
	if f.session.takeMessages(); r.isClosed {
		return
	}
	data, readErr := r.stream.Peek()
	if f.recordData(); len(data) > 0 && r.next.Group+2 < u.endSequence {
		f.session.backlogTime = f.log.dataTime
	}
	parseFrame, remainingBytes := r.parseFrame, len(data)
	if u.tunnel != nil {
		parseFrame = r.parseTunnelFrame
	} else if f.session.hasRanges() {
		parseFrame = r.parseTimedFrame
	}
	for remainingBytes > 0 && !r.isClosed {
		byteCount := parseFrame(data[len(data)-remainingBytes:])
		if remainingBytes -= byteCount; byteCount == 0 {
			break
		}
	}
	r.stream.Discard(len(data) - remainingBytes)
	if r.setPartialFrame(remainingBytes > 0 && !r.isClosed); r.hasPartialFrame {
		f.session.neighbor.HandleProgress(f.request.id)
	}
	switch {
	case r.isClosed:
	case r.content == contentRecords && !u.isActive: // It has overtaken the tunnel's answer.
		r.stream.SetPaused(true)
		return
	case readErr == nil && r.content != contentMessages && r.content != contentReferral:
		return
	case readErr == nil:
	case errors.Is(readErr, io.EOF) && remainingBytes == 0:
		r.finishGroup()
	case errors.Is(readErr, io.EOF):
		r.failGroup(transport.CodeDecodingFailed)
	default:
		r.failGroup(getResetCode(readErr))
	}
	f.reviewFeed()
}

// parseFrame passes on the FRAME at the start of data, and returns its size, or 0 if it is incomplete.
func (r *groupReader) parseFrame(data []byte) (byteCount int) {
	f := r.upstream.feed
	delta, deltaBytes := int64(0), 0
	if f.session.config.Version != v1.Lite04 {
		if delta, deltaBytes, _ = v1.ParseTimestampDelta(data); deltaBytes == 0 {
			return 0
		}
		data = data[deltaBytes:]
	}
	if payloadBytes, _, _ := v1.ParseVarint(data); payloadBytes > media.MaxObjectBytes {
		r.refuseFrame(payloadBytes)
		return 0
	}
	var payload []byte
	byteCount, err := v1.ParseFrame(data, &payload)
	if err != nil {
		return 0
	}
	r.timestamp += delta
	f.emitObject(r.next, f.session.copyObject(payload, r.timestamp))
	if report := r.upstream.report; report != nil {
		report.recordFrame(f, r.next, byteCount)
	}
	r.next.Index++
	return deltaBytes + byteCount
}

func (r *groupReader) refuseFrame(payloadBytes uint64) {
	f := r.upstream.feed
	if notify := f.session.config.OnOversizedFrame; notify != nil {
		notify(f.track, payloadBytes, media.MaxObjectBytes)
	}
	r.setPartialFrame(true)
	r.failGroup(transport.CodeFrameTooLarge)
}

func (r *groupReader) setPartialFrame(hasPartialFrame bool) {
	switch s := r.upstream.feed.session; {
	case hasPartialFrame == r.hasPartialFrame:
	case hasPartialFrame:
		s.partialFrameCount++
	default:
		s.partialFrameCount--
	}
	r.hasPartialFrame = hasPartialFrame
}

func (r *groupReader) getRest() media.Range {
	return media.Range{Start: r.next, End: r.next.GetNextGroup()}
}

func (r *groupReader) finishGroup() {
	r.closeReader(transport.CodeCancelled)
	switch u := r.upstream; {
	case u.tunnel != nil:
	case u.report != nil:
		u.finishReportedGroup(r.getRest())
	default:
		u.feed.emitEmpty(r.getRest(), 0, u.feed.session.hasRanges()) // There only GROUP_END states that a group is whole.
	}
}

// failGroup ends a group that was reset with code, or that this side refuses with it. Unless
// code shows the cause, the rest is a gap: if the route has failed, the subscription ends too.
func (r *groupReader) failGroup(code transport.ErrorCode) {
	u, f, message := r.upstream, r.upstream.feed, media.Unavailable{HasObject: r.hasPartialFrame}
	r.closeReader(code)
	isLoss := code == transport.CodeReaderTooSlow || code == transport.CodeFrameTooLarge || code == transport.CodeDecodingFailed
	switch {
	case u.tunnel != nil:
		u.handleTunnelLoss()
	case r.isFetch:
		f.reportUnavailable(r.getRest(), message)
	case !u.isActive, f.isFromPublisher() && code == transport.CodeNoRoute: // After its session, a publisher can continue the group elsewhere.
	case f.isFromPublisher() && u.isPlain() && !isLoss:
		f.emitEmpty(r.getRest(), media.EndFailed, true)
	case isLoss || code == transport.CodeGroupTooOld:
		message.IsSkipped = !isLoss && f.session.config.Remote == RemoteRelay
		f.reportUnavailable(r.getRest(), message)
	case message.HasObject:
		u.cutFrameEnd = r.next.GetNextIndex()
	}
}

// cutGroup ends a group that is open at the end of its log.
func (r *groupReader) cutGroup() {
	if f := r.upstream.feed; r.hasPartialFrame && !r.upstream.isSuperseded {
		f.reportUnavailable(r.getRest(), media.Unavailable{HasObject: true})
	} else if f.log.info.IsUnverified && r.next.Group+1 < r.upstream.endSequence && r.next.Index > 0 {
		f.emitEmpty(r.getRest(), 0, true)
	}
	r.closeReader(transport.CodeCancelled)
}

func (r *groupReader) closeReader(code transport.ErrorCode) {
	u := r.upstream
	r.setPartialFrame(false)
	r.setWindow(nil)
	r.isClosed = true
	r.stream.CancelRead(u.feed.session.encodeCode(code))
	readers := &u.readers
	if r.isFetch {
		readers = &u.feed.fetches
		r.stream.Reset(code)
	}
	*readers = slices.DeleteFunc(*readers, func(other *groupReader) bool { return other == r })
}
