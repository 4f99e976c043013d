package v1

import "fmt"

// Target is the start of each request of Lite07, and the whole of its TRACK.
type Target struct {
	TrackRequest
	Identity Identity
	HasNode  bool // The request is for a routing node. It is never encoded.
}

func appendTarget(buffer []byte, target Target) []byte {
	return appendString07(append(appendIdentity(appendString07(buffer, target.Broadcast), target.Identity), 0), target.Track)
}

func (d *decoder) readTarget() (target Target) {
	target.Broadcast, target.Identity = d.readPathString("broadcast"), d.readIdentity(false)
	if target.HasNode = d.readVarint("node") != 0; target.HasNode {
		d.readBool("marked")
	}
	target.Track = d.readTrackName()
	return target
}

// AppendTarget appends a TRACK of Lite07, without the stream type.
func AppendTarget(buffer []byte, target Target) []byte {
	return finishMessage07(appendTarget(buffer, target), len(buffer))
}

// ParseTarget decodes a TRACK of Lite07.
func ParseTarget(buffer []byte, target *Target) (byteCount int, err error) {
	d := decoder{version: Lite07}
	d.startMessage(buffer)
	*target = d.readTarget()
	return d.getResult()
}

// appendTrackInfo07 states that the track is never refreshed on request.
func appendTrackInfo07(buffer []byte, message TrackInfo) []byte {
	body := appendVarints07(append(buffer, message.Priority), message.MaxAgeMilliseconds+1, message.Timescale, 0, 0)
	return finishMessage07(appendBool(body, message.IsCompressed), len(buffer))
}

func parseTrackInfo07(buffer []byte, message *TrackInfo) (byteCount int, err error) {
	d := decoder{version: Lite07}
	d.startMessage(buffer)
	*message = TrackInfo{Priority: d.readByte("priority"), MaxAgeMilliseconds: d.readOptional("max age"), Timescale: d.readNumber("timescale")}
	d.readVarint("refresh")
	d.readVarint("refresh interval")
	compression := d.readVarint("compression")
	if message.IsCompressed = compression == 1; compression > 1 {
		d.setMalformed("compression", fmt.Sprintf("is %d, expected 0 or 1", compression))
	}
	return d.getResult()
}

// The types of an Anchor.
const (
	AnchorNone = iota
	AnchorTime
	AnchorPosition
	AnchorLive
	AnchorJoined
)

// Anchor is the start or the end of a Range. The minimum age of AnchorLive is ignored, and written as 0.
type Anchor struct {
	Type, Group, Frame uint64
	MaxAgeMilliseconds uint64 // Only if IsLive.
}

// IsLive reports whether the groups from a on can expire.
func (a Anchor) IsLive() bool { return a.Type >= AnchorLive }

// Range is a part of a subscription. A retune has only ID, the preferences and Start.MaxAgeMilliseconds.
type Range struct {
	ID         uint64 // Only a retune encodes it.
	Priority   byte
	IsOrdered  bool
	Start, End Anchor
}

func appendRanges(buffer []byte, ranges []Range) []byte {
	buffer = appendVarints07(buffer, uint64(len(ranges)))
	for _, r := range ranges {
		buffer = appendAnchor(appendAnchor(appendBool(append(buffer, r.Priority), r.IsOrdered), r.Start), r.End)
	}
	return buffer
}

func appendAnchor(buffer []byte, a Anchor) []byte {
	switch buffer = append(buffer, byte(a.Type)); a.Type {
	case AnchorTime:
		return appendVarints07(buffer, a.Group)
	case AnchorPosition:
		return appendVarints07(buffer, a.Group, a.Frame)
	case AnchorLive:
		return appendVarints07(buffer, 1, a.MaxAgeMilliseconds+1)
	case AnchorJoined:
		return appendVarints07(buffer, a.Group, a.Frame, a.MaxAgeMilliseconds+1)
	}
	return buffer
}

func (d *decoder) readRange() Range {
	return Range{Priority: d.readByte("priority"), IsOrdered: d.readBool("order"), Start: d.readAnchor(AnchorJoined), End: d.readAnchor(AnchorPosition)}
}

// readAnchor lowers a position that no log can have to the last one.
func (d *decoder) readAnchor(maxType uint64) Anchor {
	a := Anchor{Type: d.readVarint("anchor type")}
	switch {
	case a.Type > maxType:
		d.setMalformed("anchor type", fmt.Sprintf("is %d, the limit is %d", a.Type, maxType))
	case a.Type == AnchorLive:
		d.readVarint("min age")
	case a.Type != AnchorNone:
		if a.Group = min(d.readVarint("timestamp"), MaxVarint-1); a.Type != AnchorTime {
			a.Frame = min(d.readVarint("frame"), MaxVarint)
		}
	}
	if a.IsLive() {
		a.MaxAgeMilliseconds = d.readOptional("max age")
	}
	return a
}

// RangeSubscribe is the SUBSCRIBE of Lite07.
type RangeSubscribe struct {
	ID uint64
	Target
	Ranges       []Range
	OmitsPayload bool
}

// AppendRangeSubscribe appends message without the stream type.
func AppendRangeSubscribe(buffer []byte, message RangeSubscribe) []byte {
	body := appendRanges(appendTarget(appendVarints07(buffer, message.ID), message.Target), message.Ranges)
	return finishMessage07(appendBool(body, message.OmitsPayload), len(buffer))
}

// ParseRangeSubscribe is the inverse of AppendRangeSubscribe.
func ParseRangeSubscribe(buffer []byte, message *RangeSubscribe) (byteCount int, err error) {
	d := decoder{version: Lite07}
	d.startMessage(buffer)
	*message = RangeSubscribe{ID: d.readVarint("subscribe ID"), Target: d.readTarget(), Ranges: readList(&d, "range count", d.readRange), OmitsPayload: d.readBool("meta")}
	if len(message.Ranges) == 0 {
		d.setMalformed("range count", "is 0")
	}
	return d.getResult()
}

// RangeUpdate is the SUBSCRIBE_UPDATE of Lite07, without its request for a new group.
type RangeUpdate struct {
	RemovedIDs     []uint64
	Added, Retuned []Range
}

// AppendRangeUpdate appends message.
func AppendRangeUpdate(buffer []byte, message RangeUpdate) []byte {
	body := appendVarints07(appendVarints07(buffer, uint64(len(message.RemovedIDs))), message.RemovedIDs...)
	body = appendVarints07(appendRanges(body, message.Added), uint64(len(message.Retuned)))
	for _, r := range message.Retuned {
		body = appendVarints07(appendBool(append(appendVarints07(body, r.ID), r.Priority), r.IsOrdered), r.Start.MaxAgeMilliseconds+1)
	}
	return finishMessage07(append(body, 0), len(buffer))
}

// ParseRangeUpdate is the inverse of AppendRangeUpdate.
func ParseRangeUpdate(buffer []byte, message *RangeUpdate) (byteCount int, err error) {
	d := decoder{version: Lite07}
	d.startMessage(buffer)
	message.RemovedIDs = readList(&d, "remove count", func() uint64 { return d.readVarint("range ID") })
	message.Added = readList(&d, "range count", d.readRange)
	message.Retuned = readList(&d, "retune count", func() Range {
		return Range{ID: d.readVarint("range ID"), Priority: d.readByte("priority"), IsOrdered: d.readBool("order"), Start: Anchor{MaxAgeMilliseconds: d.readOptional("max age")}}
	})
	d.readVarint("wanted start")
	return d.getResult()
}

// The types of a RangeResponse.
const (
	RangeEnd   = 1 // No group exists from End on.
	RangeDrop  = 2 // The groups from Start up to End are not sent.
	RangeSkip  = 3 // They do not exist.
	RangeStart = 4 // The range RangeID begins at Start, which is Unlimited if it has no group.
	RangeOld   = 5 // They have exceeded MaxAgeMilliseconds.
)

// RangeResponse is a response on a subscribe stream of Lite07.
type RangeResponse struct {
	Type, RangeID, Start, End uint64
	MaxAgeMilliseconds        uint64
	// In RangeStart, the newest group and its number of frames, which is 0 for an empty track and if that is unknown.
	NewestGroup, NewestFrameCount uint64
}

const largestEmpty, largestKnown = 1, 2

// AppendRangeResponse appends message with its type.
func AppendRangeResponse(buffer []byte, message RangeResponse) []byte {
	switch buffer = append(buffer, byte(message.Type)); {
	case message.Type == RangeEnd:
		return Lite07.appendIntegerMessage(buffer, message.End)
	case message.Type == RangeOld:
		return Lite07.appendIntegerMessage(buffer, message.Start, message.End, message.MaxAgeMilliseconds)
	case message.Type != RangeStart:
		return Lite07.appendIntegerMessage(buffer, message.Start, message.End)
	case message.NewestFrameCount == 0:
		return Lite07.appendIntegerMessage(buffer, message.RangeID, message.Start+1, largestEmpty)
	}
	return Lite07.appendIntegerMessage(buffer, message.RangeID, message.Start+1, largestKnown, message.NewestGroup, message.NewestFrameCount-1, 0)
}

// ParseRangeResponse lowers the bounds of a span to MaxVarint.
func ParseRangeResponse(buffer []byte, message *RangeResponse) (byteCount int, err error) {
	d := decoder{version: Lite07}
	responseType := d.startTypedMessage(buffer)
	switch *message = (RangeResponse{Type: responseType}); {
	case d.err != nil:
	case responseType == RangeEnd:
		message.End = min(d.readVarint("group"), MaxVarint)
	case responseType == RangeStart:
		if message.RangeID, message.Start = d.readVarint("range ID"), d.readOptional("range start"); message.Start != Unlimited {
			message.Start = min(message.Start, MaxVarint-1)
		}
		if largestType := d.readByte("largest type"); largestType == largestKnown {
			message.NewestGroup, message.NewestFrameCount = d.readNumber("largest group"), min(d.readVarint("largest frame"), MaxVarint)+1
			d.readBool("largest ended")
		} else if largestType > largestKnown {
			d.setMalformed("largest type", fmt.Sprintf("is %d, the limit is %d", largestType, largestKnown))
		}
	case responseType == RangeDrop, responseType == RangeSkip, responseType == RangeOld:
		start, end := d.readVarint("group start"), d.readVarint("group end")
		if message.Start, message.End = min(start, MaxVarint-1), min(end, MaxVarint); end <= start {
			d.setMalformed("group end", "is not above the group start")
		}
		if responseType == RangeOld {
			message.MaxAgeMilliseconds = d.readVarint("max age")
		}
	default:
		return 0, fmt.Errorf("%w: subscribe response type %d is unknown", ErrMalformed, responseType)
	}
	return d.getResult()
}

// FrameHeader precedes a payload of Lite07, or is GROUP_END.
type FrameHeader struct {
	PayloadBytes, InflatedBytes uint64
	Delta                       uint64 // From the previous timestamp of the stream, or from its group's start.
	IsGroupEnd                  bool
}

// FrameLayout says which fields a FrameHeader has. Frame 0 and the frames of a track without timestamps have no delta.
type FrameLayout struct{ HasDelta, IsCompressed bool }

// AppendHeader appends header.
func (l FrameLayout) AppendHeader(buffer []byte, header FrameHeader) []byte {
	if header.IsGroupEnd {
		return appendVarints07(buffer, 0, header.Delta)
	}
	if buffer = appendVarints07(buffer, header.PayloadBytes+1); l.HasDelta {
		buffer = appendVarints07(buffer, header.Delta)
	}
	if l.IsCompressed {
		buffer = appendVarints07(buffer, header.InflatedBytes)
	}
	return buffer
}

// ParseHeader returns a byteCount of 0 if buffer is incomplete.
func (l FrameLayout) ParseHeader(buffer []byte) (header FrameHeader, byteCount int) {
	isComplete := true
	readField := func(isPresent bool) uint64 {
		if !isPresent || !isComplete {
			return 0
		}
		value, valueBytes, err := Lite07.ParseVarint(buffer[byteCount:])
		byteCount, isComplete = byteCount+valueBytes, err == nil
		return value
	}
	length := readField(true)
	header = FrameHeader{IsGroupEnd: length == 0, PayloadBytes: max(length, 1) - 1, Delta: readField(l.HasDelta || length == 0)}
	if header.InflatedBytes = readField(l.IsCompressed && length > 0); !isComplete {
		return FrameHeader{}, 0
	}
	return header, byteCount
}
