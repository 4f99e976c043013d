package lite

import (
	"bytes"
	"cmp"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// clockTimescale is that of a track without timestamps, whose frames get the time at which they are sent.
const clockTimescale = uint64(time.Second / time.Millisecond)

// copyObject drops timestamp unless the session asks for its timescale.
func (s *Session) copyObject(payload []byte, timestamp int64) *media.Object {
	if !s.sendsTrackRequests() {
		return &media.Object{Payload: bytes.Clone(payload)}
	}
	return &media.Object{Payload: bytes.Clone(payload), Timestamp: timestamp, HasTimestamp: true}
}

// frameEncoder writes what precedes each payload of one subscription or fetch.
type frameEncoder struct {
	timescale uint64 // As the subscriber knows it. 0 before the first log, and in a version without timestamps.
	usesClock bool   // The current log has another timescale, or none.
	hasLog    bool   // Only in moq-lite-07, where a timescale can be 0.
}

func (e *frameEncoder) switchLog(s *Session, key feedKey, properties media.TrackProperties) {
	switch {
	case s.hasRanges() && !e.hasLog:
		e.timescale, e.hasLog = s.stateTimescale(key, properties), true
	case s.config.Version != v1.Lite04 && !s.hasRanges():
		e.timescale = cmp.Or(e.timescale, s.statedTimescales[key], properties.Timescale, clockTimescale)
		e.usesClock = e.timescale != properties.Timescale
	}
}

// encodePrefix updates timestamp, which is that of the stream's previous frame or 0. In a timed log, a MoQT object without one
// repeats that. Any other has lost its timestamp on a hop of moq-lite-04, and gets the clock's.
func (e *frameEncoder) encodePrefix(s *Session, object *media.Object, timestamp *int64) []byte {
	prefix := s.adapter.scratch[:0]
	if e.timescale != 0 {
		previous := *timestamp
		if e.usesClock || !object.HasTimestamp && len(object.Extensions) == 0 {
			*timestamp = int64(min((s.config.ClockOffset+s.host.GetTime()).Seconds()*float64(e.timescale), v1.MaxTimestamp))
		} else if object.HasTimestamp {
			*timestamp = object.Timestamp
		}
		*timestamp = min(max(*timestamp, 0), v1.MaxTimestamp)
		prefix = v1.AppendTimestampDelta(prefix, *timestamp-previous)
	}
	return v1.AppendVarint(prefix, uint64(len(object.Payload)))
}
