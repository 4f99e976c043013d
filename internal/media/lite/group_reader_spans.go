package lite

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	deflateWindowBytes = 32 << 10
	// maxInflatedBytesPerSecond limits the CPU time of a session, whose frames can be a thousand times their input.
	maxInflatedBytesPerSecond = media.MaxObjectBytes
	// inflationOverheadBytes is charged for the copies of the window at each frame.
	inflationOverheadBytes = 4 << 10
	// maxCompressedGroups of a track may be open when one begins. Each keeps a window.
	maxCompressedGroups = 256
)

var errInflationLimit = fmt.Errorf("compressed frames exceed %d MiB a second, or %d open groups of a track", maxInflatedBytesPerSecond>>20, maxCompressedGroups)

// deflateTail is the marker that a publisher strips from each frame, and then a final empty block.
var deflateTail = []byte{0, 0, 0xff, 0xff, 1, 0, 0, 0xff, 0xff}

// parseTimedFrame is parseFrame for moq-lite-07. It also takes GROUP_END.
func (r *groupReader) parseTimedFrame(data []byte) (byteCount int) {
	f, t := r.upstream.feed, r.upstream.track
	layout := v1.FrameLayout{HasDelta: t.properties.Timescale != 0 && r.next.Index > 0, IsCompressed: t.isCompressed}
	header, headerBytes := layout.ParseHeader(data)
	previous := max(uint64(r.timestamp), r.next.Group)
	switch payloadBytes := max(header.PayloadBytes, header.InflatedBytes); {
	case headerBytes == 0:
	case header.Delta > v1.MaxVarint-previous || header.IsGroupEnd && r.next.Index == 0 || r.hasGroupEnd:
		r.failGroup(transport.CodeDecodingFailed)
	case header.IsGroupEnd:
		r.endSpan(previous + header.Delta)
		return headerBytes
	case payloadBytes > media.MaxObjectBytes:
		r.refuseFrame(payloadBytes)
	case header.PayloadBytes <= uint64(len(data)-headerBytes):
		payload := data[headerBytes:][:header.PayloadBytes]
		object := &media.Object{HasTimestamp: t.properties.Timescale != 0}
		if r.timestamp = int64(previous + header.Delta); object.HasTimestamp {
			object.Timestamp = r.timestamp
		}
		if !t.isCompressed || payloadBytes == 0 {
			object.Payload = bytes.Clone(payload)
		} else if object.Payload = r.inflateFrame(payload, int(header.InflatedBytes)); r.isClosed {
			return 0
		}
		f.emitObject(r.next, object)
		r.next.Index++
		return headerBytes + len(payload)
	}
	return 0
}

// endSpan states that the rest of the group, and the numbers up to end, have no frames.
func (r *groupReader) endSpan(end uint64) {
	u, span := r.upstream, r.getRest()
	if inner := (media.Range{Start: span.End, End: media.Position{Group: end}}); !inner.IsEmpty() && !u.sequences.Overlaps(inner) {
		span.End = inner.End
	}
	r.hasGroupEnd, u.track.droppedEnd = true, max(u.track.droppedEnd, end)
	for _, empty := range (media.RangeSet{span}).Subtract(u.feed.log.covered) {
		u.feed.emitEmpty(empty, 0, false)
	}
}

// inflater belongs to a Session. Each group is one DEFLATE stream that is flushed after each frame, so its state is only its window.
type inflater struct {
	reader    io.ReadCloser
	spentTime timing.Time // The budget is spent up to it.
}

// inflateFrame fails the group unless payload has exactly inflatedBytes. Viewers of all versions get the result.
func (r *groupReader) inflateFrame(payload []byte, inflatedBytes int) []byte {
	i, now := &r.upstream.feed.session.inflater, r.upstream.feed.getTime()
	if i.spentTime > now+time.Second || r.window == nil && len(r.upstream.readers) > maxCompressedGroups {
		r.upstream.feed.session.config.OnUnsupported(errInflationLimit)
		r.setPartialFrame(true)
		r.failGroup(transport.CodeFrameTooLarge)
		return nil
	}
	i.spentTime = max(i.spentTime, now) + time.Duration(inflatedBytes+inflationOverheadBytes)*time.Second/maxInflatedBytesPerSecond
	if input := bytes.NewReader(slices.Concat(payload, deflateTail)); i.reader == nil {
		i.reader = flate.NewReaderDict(input, r.window)
	} else {
		_ = i.reader.(flate.Resetter).Reset(input, r.window) // It cannot fail.
	}
	inflated, err := io.ReadAll(io.LimitReader(i.reader, int64(inflatedBytes)+1))
	if err != nil || len(inflated) != inflatedBytes {
		r.setPartialFrame(true)
		r.failGroup(transport.CodeDecodingFailed)
		return nil
	}
	window := r.window
	window = append(window, inflated[max(len(inflated)-deflateWindowBytes, 0):]...)
	r.setWindow(window[max(len(window)-deflateWindowBytes, 0):])
	return inflated
}

func (r *groupReader) setWindow(window []byte) {
	if addHeldBytes := r.upstream.feed.session.config.AddHeldBytes; addHeldBytes != nil && len(window) != len(r.window) {
		addHeldBytes(len(window) - len(r.window))
	}
	r.window = window
}
