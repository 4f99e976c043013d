package moqt

import (
	"errors"
	"fmt"
)

// The types of unidirectional streams beside TypeSetup and those of subgroups.
const (
	StreamFetch   = 0x05
	StreamPadding = 0x132b3e28
)

const datagramPadding = 0x132b3e29

// Limits of a received object. MoQT itself has none.
const (
	MaxPayloadBytes    = 32 << 20
	MaxPropertiesBytes = 15 << 10
)

// ErrObjectTooLarge is wrapped by the error for an object above one of those limits.
var ErrObjectTooLarge = errors.New("object is too large")

// Status is that of an object. One with another than StatusNormal has neither a payload nor properties.
type Status uint8

// The statuses.
const (
	StatusNormal     Status = 0
	StatusEndOfGroup Status = 3
	StatusEndOfTrack Status = 4
)

// Object is one object in any of its three encodings.
type Object struct {
	Location
	Subgroup   uint64
	Properties Pairs
	Payload    []byte
	Priority   uint8
	// HasPriority is false if the track's default applies.
	HasPriority bool
	Status      Status
	IsDatagram  bool
	// IsGroupEnd says that the datagram, or the last object of the subgroup, is the last of its group.
	IsGroupEnd bool
}

func (r *reader) readLimited(name string, maxBytes uint64) []byte {
	byteCount := r.readVarint()
	if byteCount > maxBytes {
		r.adoptError(fmt.Errorf("%w: the length of its %s is %d bytes, the limit is %d", ErrObjectTooLarge, name, byteCount, maxBytes))
	}
	return r.readBytes(byteCount)
}

func (r *reader) readProperties() Pairs {
	return r.checkPairs(r.readLimited("properties", MaxPropertiesBytes))
}

func (r *reader) readStatus(object *Object) {
	object.Status = Status(r.readBounded("object status", uint64(StatusEndOfTrack)))
	if object.Status != StatusNormal && (object.Status < StatusEndOfGroup || len(object.Properties) > 0) {
		r.fail("object status %d is unknown, or has properties", object.Status)
	}
}

// The flags in the type of a subgroup's stream.
const (
	subgroupProperties      = 0x01
	subgroupIDOfFirstObject = 0x02
	subgroupIDPresent       = 0x04
	subgroupEndOfGroup      = 0x08
	subgroupType            = 0x10
	subgroupDefaultPriority = 0x20
	subgroupFirstObject     = 0x40
)

// Subgroup is the header of a subgroup's stream, and the state of its encoder or decoder.
type Subgroup struct {
	TrackAlias, Group, ID uint64
	Priority              uint8
	HasPriority           bool
	HasProperties         bool
	IsGroupEnd            bool // Its last object before FIN is the last of the group.
	HasFirstObject        bool // The stream begins with the first object of the subgroup.

	isIDOfFirstObject, hasObject bool
	lastObjectID                 uint64
}

// ParseSubgroup decodes the type and the header of a stream.
func ParseSubgroup(data []byte) (s Subgroup, byteCount int, err error) {
	r := reader{rest: data}
	flags := r.readVarint()
	const idMode = subgroupIDOfFirstObject | subgroupIDPresent
	if flags >= 0x80 || flags&subgroupType == 0 || flags&idMode == idMode {
		r.fail("stream type %#x is unknown", flags)
	}
	s = Subgroup{
		TrackAlias: r.readVarint(), Group: r.readVarint(), HasPriority: flags&subgroupDefaultPriority == 0, HasProperties: flags&subgroupProperties != 0,
		IsGroupEnd: flags&subgroupEndOfGroup != 0, HasFirstObject: flags&subgroupFirstObject != 0, isIDOfFirstObject: flags&subgroupIDOfFirstObject != 0,
	}
	if flags&subgroupIDPresent != 0 {
		s.ID = r.readVarint()
	}
	if s.HasPriority {
		s.Priority = r.readByte()
	}
	byteCount, err = r.getResult(data)
	return s, byteCount, err
}

// AppendHeader appends the type and the header of the stream.
func (s *Subgroup) AppendHeader(buffer []byte) []byte {
	flags := subgroupType | selectFlag(s.HasProperties, subgroupProperties) | selectFlag(s.ID != 0, subgroupIDPresent) |
		selectFlag(s.IsGroupEnd, subgroupEndOfGroup) | selectFlag(!s.HasPriority, subgroupDefaultPriority) | selectFlag(s.HasFirstObject, subgroupFirstObject)
	if buffer = appendVarints(buffer, flags, s.TrackAlias, s.Group); s.ID != 0 {
		buffer = AppendVarint(buffer, s.ID)
	}
	if s.HasPriority {
		buffer = append(buffer, s.Priority)
	}
	return buffer
}

// CanAppend reports whether an object with id can be the next one of the stream.
func (s *Subgroup) CanAppend(id uint64) bool { return !s.hasObject || id > s.lastObjectID }

func (s *Subgroup) getNextID() uint64 { return selectFlag(s.hasObject, s.lastObjectID+1) }

// ParseObject decodes the stream's next object. It changes s only if it succeeds.
func (s *Subgroup) ParseObject(data []byte) (object Object, byteCount int, err error) {
	r := reader{rest: data}
	object = Object{
		Location: Location{s.Group, r.readSum("object ID delta", s.getNextID())}, Subgroup: s.ID,
		Priority: s.Priority, HasPriority: s.HasPriority, IsGroupEnd: s.IsGroupEnd,
	}
	if !s.CanAppend(object.Object) {
		r.fail("an object follows the highest object ID")
	}
	if s.HasProperties {
		object.Properties = r.readProperties()
	}
	if object.Payload = r.readLimited("payload", MaxPayloadBytes); len(object.Payload) == 0 {
		r.readStatus(&object)
	}
	if byteCount, err = r.getResult(data); err != nil {
		return Object{}, 0, err
	}
	if s.isIDOfFirstObject && !s.hasObject {
		s.ID, object.Subgroup = object.Object, object.Object
	}
	s.hasObject, s.lastObjectID = true, object.Object
	return object, byteCount, nil
}

// AppendObjectPrefix appends what precedes the payload. It requires CanAppend.
func (s *Subgroup) AppendObjectPrefix(buffer []byte, object *Object) []byte {
	if buffer = AppendVarint(buffer, object.Object-s.getNextID()); s.HasProperties {
		buffer = appendPrefixed(buffer, []byte(object.Properties))
	}
	s.hasObject, s.lastObjectID = true, object.Object
	if len(object.Payload) == 0 {
		return append(buffer, 0, byte(object.Status))
	}
	return AppendVarint(buffer, uint64(len(object.Payload)))
}

// The flags in the type of a datagram.
const (
	datagramProperties      = 0x01
	datagramEndOfGroup      = 0x02
	datagramZeroObjectID    = 0x04
	datagramDefaultPriority = 0x08
	datagramStatus          = 0x20
)

// ParseDatagram returns an object without IsDatagram for padding.
func ParseDatagram(data []byte) (trackAlias uint64, object Object, err error) {
	r := reader{rest: data, isWhole: true}
	flags := r.readVarint()
	if flags == datagramPadding {
		return 0, Object{}, nil
	} else if flags&^0x2f != 0 || flags&datagramStatus != 0 && flags&datagramEndOfGroup != 0 {
		r.fail("datagram type %#x is unknown", flags)
	}
	object = Object{IsDatagram: true, IsGroupEnd: flags&datagramEndOfGroup != 0, HasPriority: flags&datagramDefaultPriority == 0}
	if trackAlias, object.Group = r.readVarint(), r.readVarint(); flags&datagramZeroObjectID == 0 {
		object.Object = r.readVarint()
	}
	if object.HasPriority {
		object.Priority = r.readByte()
	}
	if flags&datagramProperties != 0 {
		if object.Properties = r.readProperties(); len(object.Properties) == 0 {
			r.fail("the properties of a datagram are present and empty")
		}
	}
	if flags&datagramStatus != 0 {
		r.readStatus(&object)
	} else {
		object.Payload, r.rest = r.rest, nil
	}
	return trackAlias, object, r.checkEnd()
}

// AppendDatagramPrefix appends what precedes the payload.
func AppendDatagramPrefix(buffer []byte, trackAlias uint64, object *Object) []byte {
	hasStatus := object.Status != StatusNormal
	flags := selectFlag(len(object.Properties) > 0, datagramProperties) | selectFlag(object.IsGroupEnd && !hasStatus, datagramEndOfGroup) |
		selectFlag(!object.HasPriority, datagramDefaultPriority) | selectFlag(hasStatus, datagramStatus)
	if buffer = appendVarints(buffer, flags, trackAlias, object.Group, object.Object); object.HasPriority {
		buffer = append(buffer, object.Priority)
	}
	if len(object.Properties) > 0 {
		buffer = appendPrefixed(buffer, []byte(object.Properties))
	}
	if hasStatus {
		buffer = append(buffer, byte(object.Status))
	}
	return buffer
}
