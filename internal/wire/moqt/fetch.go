package moqt

// The serialization flags of an object of a fetch stream.
const (
	fetchSubgroupMode = 0x03
	fetchObjectDelta  = 0x04
	fetchGroupDelta   = 0x08
	fetchPriority     = 0x10
	fetchProperties   = 0x20
	fetchDatagram     = 0x40

	flagsAbsentRange   = 0x8c
	flagsUnknownRange  = 0x10c
	flagsTimedOutRange = 0x20c
)

// RangeKind says what an entry of a fetch stream states about the range that it ends. It is 0 for an object.
type RangeKind uint8

// The kinds of ranges.
const (
	RangeAbsent  RangeKind = iota + 1
	RangeUnknown           // Also one that has timed out.
)

// FetchStream is the state of the encoder or decoder of a fetch stream.
type FetchStream struct {
	IsDescending bool

	prior                  Location
	priorSubgroup          uint64
	priorPriority          uint8
	hasLocation, hasObject bool
}

// AppendFetchHeader appends the type and the header of a fetch stream.
func AppendFetchHeader(buffer []byte, requestID uint64) []byte {
	return appendVarints(buffer, StreamFetch, requestID)
}

// ParseFetchHeader requires that data begins with StreamFetch.
func ParseFetchHeader(data []byte) (requestID uint64, byteCount int, err error) {
	r := reader{rest: data}
	r.readVarint()
	requestID = r.readVarint()
	byteCount, err = r.getResult(data)
	return requestID, byteCount, err
}

// AppendUnknownRange states that the objects after the last one, up to and including end, are unknown.
func (f *FetchStream) AppendUnknownRange(buffer []byte, end Location) []byte {
	f.prior, f.hasLocation = end, true
	return appendVarints(buffer, flagsUnknownRange, end.Group, end.Object)
}

// AppendObjectPrefix appends what precedes the payload. object must follow the last one in the stream's order, and have its priority.
func (f *FetchStream) AppendObjectPrefix(buffer []byte, object *Object) []byte {
	hasGroup, hasSubgroup := !f.hasLocation || object.Group != f.prior.Group, object.Subgroup != 0 && !object.IsDatagram
	buffer = AppendVarint(buffer, fetchObjectDelta|fetchPriority|selectFlag(hasGroup, fetchGroupDelta)|selectFlag(hasSubgroup, fetchSubgroupMode)|
		selectFlag(len(object.Properties) > 0, fetchProperties)|selectFlag(object.IsDatagram, fetchDatagram))
	if hasGroup {
		buffer = AppendVarint(buffer, selectFlag(!f.hasLocation, object.Group)|
			selectFlag(f.hasLocation, max(object.Group, f.prior.Group)-min(object.Group, f.prior.Group)-1))
	}
	if hasSubgroup {
		buffer = AppendVarint(buffer, object.Subgroup)
	}
	buffer = append(AppendVarint(buffer, object.Object-selectFlag(!hasGroup, f.prior.Object)), object.Priority)
	if len(object.Properties) > 0 {
		buffer = appendPrefixed(buffer, []byte(object.Properties))
	}
	f.prior, f.hasLocation = object.Location, true
	return AppendVarint(buffer, uint64(len(object.Payload)))
}

// ParseObject decodes the stream's next entry. If that is the end of a range without objects, only its Location is set.
// It changes f only if it succeeds.
func (f *FetchStream) ParseObject(draft *Draft, data []byte) (object Object, rangeKind RangeKind, byteCount int, err error) {
	r := reader{rest: data}
	switch flags := r.readBounded("serialization flags", draft.maxRangeEnd); {
	case flags < 0x80:
		object = f.readObject(&r, flags)
	case flags == flagsAbsentRange:
		object.Location, rangeKind = r.readLocation(), RangeAbsent
	case flags == flagsUnknownRange || flags == flagsTimedOutRange:
		object.Location, rangeKind = r.readLocation(), RangeUnknown
	default:
		r.fail("serialization flags %#x are unknown", flags)
	}
	if byteCount, err = r.getResult(data); err != nil {
		return Object{}, 0, 0, err
	}
	if f.prior, f.hasLocation = object.Location, true; rangeKind == 0 {
		f.priorSubgroup, f.priorPriority, f.hasObject = object.Subgroup, object.Priority, true
	}
	return object, rangeKind, byteCount, nil
}

func (f *FetchStream) readObject(r *reader, flags uint64) Object {
	object := Object{Location: f.prior, Priority: f.priorPriority, HasPriority: true, IsDatagram: flags&fetchDatagram != 0}
	hasGroup, hasID, subgroupMode := flags&fetchGroupDelta != 0, flags&fetchObjectDelta != 0, selectFlag(!object.IsDatagram, flags&fetchSubgroupMode)
	if !f.hasLocation && (!hasGroup || !hasID) || !f.hasObject && (flags&fetchPriority == 0 || subgroupMode == 1 || subgroupMode == 2) {
		r.fail("serialization flags %#x refer to a prior object, and there is none", flags)
	}
	if hasGroup {
		object.Group = f.readGroup(r)
	}
	if subgroupMode == fetchSubgroupMode {
		object.Subgroup = r.readVarint()
	} else if subgroupMode != 0 {
		object.Subgroup = f.priorSubgroup + subgroupMode - 1
	}
	if hasID {
		object.Object = r.readSum("object ID delta", selectFlag(!hasGroup, f.prior.Object))
	} else if object.Object++; object.Object == 0 {
		r.fail("an object follows the highest object ID")
	}
	if flags&fetchPriority != 0 {
		object.Priority = r.readByte()
	}
	if flags&fetchProperties != 0 {
		object.Properties = r.readProperties()
	}
	object.Payload = r.readLimited("payload", MaxPayloadBytes)
	return object
}

func (f *FetchStream) readGroup(r *reader) uint64 {
	switch {
	case !f.hasLocation:
		return r.readVarint()
	case f.IsDescending && f.prior.Group > 0:
		return f.prior.Group - 1 - r.readBounded("group ID delta", f.prior.Group-1)
	case !f.IsDescending && f.prior.Group < Unbounded.Group:
		return r.readSum("group ID delta", f.prior.Group+1)
	}
	r.fail("no group can follow group %d", f.prior.Group)
	return 0
}
