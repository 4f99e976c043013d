package ietf

import (
	"iter"
	"math"
	"math/bits"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/wire/moqt"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// This file has what the log carries for MoQT alone. docs/moqt.md specifies it, because relays of different builds exchange it.

// The flags in the first byte of media.Object.Extensions.
const (
	flagDatagram       = 1 << iota
	flagGroupEnd       // See moqt.Object.IsGroupEnd.
	flagFirstObject    // Of its subgroup.
	flagFollowsUnknown = media.FlagFollowsUnknown
)

// maxFinishedBytes keeps the metadata within what media allows beside moqt.MaxPropertiesBytes.
const maxFinishedBytes = 256

// logObject is an object of a log as MoQT sees it.
type logObject struct {
	moqt.Object
	flags byte
	// finished has the IDs of the subgroups that have had their FIN since the group's previous object, as varints.
	finished []byte
}

// invertPriority converts in both directions. In MoQT the lowest value is the most urgent, and in the log the highest.
func invertPriority(priority uint8) uint8 { return math.MaxUint8 - priority }

// encodeObject copies the bytes of o, which has its priority.
func encodeObject(o *logObject, timescale uint64) *media.Object {
	if o.IsDatagram {
		o.flags |= flagDatagram
	}
	if o.IsGroupEnd {
		o.flags |= flagGroupEnd
	}
	var header [20]byte
	fields := moqt.AppendVarint(moqt.AppendVarint(append(header[:0], o.flags), o.Object.Object), uint64(len(o.finished)))
	buffer := make([]byte, 0, len(o.Payload)+len(fields)+len(o.finished)+len(o.Properties))
	buffer = append(append(append(append(buffer, o.Payload...), fields...), o.finished...), o.Properties...)
	object := &media.Object{
		Payload: buffer[:len(o.Payload):len(o.Payload)], Extensions: buffer[len(o.Payload):], Subgroup: o.Subgroup, Priority: invertPriority(o.Priority),
	}
	if timescale > 0 {
		object.Timestamp, object.HasTimestamp = findTimestamp(o.Properties, timescale)
	}
	return object
}

// findTimestamp converts from the object's own timescale, if it has one.
func findTimestamp(properties moqt.Pairs, timescale uint64) (timestamp int64, isFound bool) {
	value, isFound := properties.FindNumber(moqt.PropertyTimestamp)
	if ownScale, hasScale := properties.FindNumber(moqt.PropertyTimescale); hasScale {
		high, low := bits.Mul64(value, timescale)
		if high >= ownScale {
			return 0, false
		}
		value, _ = bits.Div64(high, low, ownScale)
	}
	return int64(value), isFound && value <= math.MaxInt64
}

// decodeObject does not allocate if scratch holds a timestamp. A frame of another version is an object of the group's only subgroup.
func decodeObject(o *logObject, position media.Position, object *media.Object, scratch []byte) {
	*o = logObject{Object: moqt.Object{Location: moqt.Location{Group: position.Group, Object: position.Index}, Payload: object.Payload}}
	if len(object.Extensions) == 0 {
		if o.IsGroupEnd = true; position.Index == 0 {
			o.flags = flagFirstObject
		}
		if object.HasTimestamp && object.Timestamp >= 0 {
			o.Properties = moqt.AppendVarint(append(scratch[:0], moqt.PropertyTimestamp), uint64(object.Timestamp))
		}
		return
	}
	rest := object.Extensions[1:]
	id, idBytes := moqt.ParseVarint(rest)
	finishedBytes, lengthBytes := moqt.ParseVarint(rest[idBytes:])
	rest = rest[idBytes+lengthBytes:]
	finishedBytes = min(finishedBytes, uint64(len(rest)))
	o.flags, o.Object.Object, o.finished, o.Properties = object.Extensions[0], id, rest[:finishedBytes], rest[finishedBytes:]
	o.Subgroup, o.Priority, o.HasPriority = object.Subgroup, invertPriority(object.Priority), true
	o.IsDatagram, o.IsGroupEnd = o.flags&flagDatagram != 0, o.flags&flagGroupEnd != 0
	if !o.Properties.IsValid() { // A Go client can write any bytes, and they must not close the sessions of its viewers.
		o.Properties = nil
	}
}

// The bit fields of the Code of the RecordEmpty that ends a group with an End of Group or End of Track object. Bit 0 is set.
const (
	markerDatagram      = 2
	markerPriorityShift = 2
	markerSubgroupShift = 10
	markerIDShift       = 30
)

// encodeMarker returns 0 if the numbers do not fit. The end of the group then only shows in its FINs, which MoQT allows.
func encodeMarker(marker *moqt.Object) uint64 {
	if marker.Object > math.MaxUint32 || marker.Subgroup >= 1<<(markerIDShift-markerSubgroupShift) {
		return 0
	}
	code := 1 | uint64(marker.Priority)<<markerPriorityShift | marker.Subgroup<<markerSubgroupShift | marker.Object<<markerIDShift
	if marker.IsDatagram {
		code |= markerDatagram
	}
	return code
}

// decodeMarker takes the event of a RecordEmpty with a Code. Its Reason tells an End of Track, which version 0.4 passes as an End of Group.
func decodeMarker(event *media.Event) *logObject {
	group, code, status := event.Range.Start.Group, event.Code, moqt.StatusEndOfGroup
	if event.Reason == media.EndCompleted {
		status = moqt.StatusEndOfTrack
	}
	return &logObject{Object: moqt.Object{
		Location: moqt.Location{Group: group, Object: code >> markerIDShift}, Subgroup: code & (1<<markerIDShift - 1) >> markerSubgroupShift,
		Priority: uint8(code >> markerPriorityShift), HasPriority: true, IsDatagram: code&markerDatagram != 0, Status: status,
	}}
}

// maxMaskedSubgroups is the number of subgroup IDs that fit the Code of an abandoned group's RecordEmpty. Bit 0 is clear, unlike a marker's.
const maxMaskedSubgroups = 60

// encodeFinishedMask takes logObject.finished. A subgroup with a higher ID is reset with its group.
func encodeFinishedMask(finished []byte) (code uint64) {
	for id := range iterateSubgroupIDs(finished) {
		if id < maxMaskedSubgroups {
			code |= 2 << id
		}
	}
	return code
}

func isInFinishedMask(code, id uint64) bool {
	return code&1 == 0 && id < maxMaskedSubgroups && code&(2<<id) != 0
}

func iterateSubgroupIDs(finished []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for len(finished) > 0 {
			id, byteCount := moqt.ParseVarint(finished)
			if finished = finished[max(byteCount, 1):]; !yield(id) {
				return
			}
		}
	}
}

// encodeProperties keeps properties whole, after a byte that marks the log as one of MoQT.
func encodeProperties(properties moqt.Pairs) media.TrackProperties {
	timescale, _ := properties.FindNumber(moqt.PropertyTimescale)
	order, _ := properties.FindNumber(moqt.PropertyGroupOrder)
	milliseconds, hasDuration := properties.FindNumber(moqt.PropertyCacheDuration)
	if hasDuration {
		milliseconds = max(milliseconds, 1) // A MaxAge of 0 is no limit.
	}
	return media.TrackProperties{
		Timescale: min(timescale, media.MaxNumber), MaxAge: convertMilliseconds(milliseconds, 24*time.Hour), IsOrdered: order == moqt.OrderAscending,
		Priority: invertPriority(getDefaultPriority(properties)), Extensions: append([]byte{0}, properties...),
	}
}

// findStatedLargest returns the largest object that the publisher has stated at the start of a log, which may lack it.
// An origin of version 0.4 passes on only its group, or the head of its previous log, which is no higher.
func findStatedLargest(info *media.LogInfo) (largest moqt.Location, isStated bool) {
	if largest.Group = info.FirstGroup; info.PreviousHead.Group == info.FirstGroup {
		largest.Object = max(info.PreviousHead.Index, 1) - 1
	}
	return largest, info.IsPartial && info.IsFromMoQT()
}

func decodeProperties(properties *media.TrackProperties) moqt.Pairs {
	if extensions := properties.Extensions; len(extensions) > 0 && moqt.Pairs(extensions[1:]).IsValid() {
		return extensions[1:]
	}
	pairs := []moqt.Pair{{Type: moqt.PropertyPriority, Number: uint64(invertPriority(properties.Priority))}}
	if !properties.IsOrdered {
		pairs = append(pairs, moqt.Pair{Type: moqt.PropertyGroupOrder, Number: moqt.OrderDescending})
	}
	if properties.Timescale > 0 {
		pairs = append(pairs, moqt.Pair{Type: moqt.PropertyTimescale, Number: properties.Timescale})
	}
	return moqt.MakePairs(pairs...)
}

func getDefaultPriority(properties moqt.Pairs) uint8 {
	if priority, isStated := properties.FindNumber(moqt.PropertyPriority); isStated {
		return uint8(min(priority, math.MaxUint8))
	}
	return moqt.DefaultPriority
}

func convertMilliseconds(milliseconds uint64, limit time.Duration) time.Duration {
	return time.Duration(min(milliseconds, uint64(limit.Milliseconds()))) * time.Millisecond
}

// CheckTrackName returns an error if the mesh cannot carry name.
func CheckTrackName(name string) error { return v1.CheckTrackName(media.NestTrackName("", name)) }
