package v1

import "fmt"

const (
	parameterProbe = 1
	parameterPath  = 2
	parameterHop   = 5 // Lite07 has a relay's node ID there.
	parameterToken = 7 // Only in Lite07.
	// ProbeLevelReport says that the sender answers a probe stream, and does not pad.
	ProbeLevelReport = 1
)

// Setup is SETUP, without the parameters that a relay ignores: the role and the cost.
type Setup struct {
	ProbeLevel uint64
	Target     string // The path and the query of the URL, on raw QUIC.
	HopID      uint64 // 0 for none. Lite07 has none.
	Token      string // Only in Lite07.
}

// AppendSetup appends a SETUP, without the stream type.
func (v Version) AppendSetup(buffer []byte, message Setup) []byte {
	if v == Lite07 {
		return appendSetup07(buffer, message)
	}
	buffer, bodyOffset := beginMessage(buffer)
	buffer = appendIntegerMessage(append(buffer, 2, parameterProbe), message.ProbeLevel)
	if buffer = appendIntegerMessage(append(buffer, parameterHop), message.HopID); message.Target != "" {
		buffer[bodyOffset]++
		buffer = appendString(append(buffer, parameterPath), message.Target)
	}
	return finishMessage(buffer, bodyOffset)
}

// ErrSecondSetup closes a session whose remote side has opened a further stream of StreamSetup.
var ErrSecondSetup = fmt.Errorf("%w: the session has a second SETUP", ErrMalformed)

// ParseSetup decodes a SETUP.
func (v Version) ParseSetup(buffer []byte, message *Setup) (byteCount int, err error) {
	d := decoder{version: v}
	d.startMessage(buffer)
	*message = Setup{}
	seenIDs := map[uint64]bool{}
	for count := d.readVarint("parameter count"); count > 0 && d.err == nil; count-- {
		id := d.readVarint("parameter ID")
		if seenIDs[id] {
			d.setMalformed(fmt.Sprintf("parameter %d", id), "is repeated")
		}
		switch seenIDs[id] = true; {
		case id == parameterProbe:
			message.ProbeLevel = d.readIntegerParameter("probe level")
		case id == parameterHop && v < Lite07:
			message.HopID = d.readIntegerParameter("hop ID")
		case id == parameterToken && v == Lite07:
			if message.Token = string(d.readBytes("token")); message.Token == "" {
				d.setMalformed("token", "is empty")
			}
		case id == parameterPath:
			message.Target = d.readString("path")
		default:
			d.readBytes("parameter value")
		}
	}
	return d.getResult()
}

func (d *decoder) readIntegerParameter(field string) uint64 {
	encoded := d.readBytes(field)
	value, byteCount, err := d.version.ParseVarint(encoded)
	if err != nil || byteCount != len(encoded) {
		d.setMalformed(field, "is not one varint")
	}
	return value
}
