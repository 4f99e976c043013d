package v1

// StreamRefusal is a private stream type. A relay opens it to a client at the first
// announcement that it refuses. Other implementations reset it, as any unknown type.
const StreamRefusal = 0x22

// Refusal is REFUSAL, the only message on a refusal stream.
type Refusal struct {
	Broadcast string // As announced, cut to MaxNameBytes.
	Code      uint64 // An error code, as in a stream reset.
	Reason    string
}

// AppendRefusal appends a REFUSAL.
func AppendRefusal(buffer []byte, message Refusal) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	buffer = AppendVarint(appendString(buffer, message.Broadcast), message.Code)
	return finishMessage(appendString(buffer, message.Reason), bodyOffset)
}

// ParseRefusal decodes a REFUSAL. Broadcast may be an invalid path.
func ParseRefusal(buffer []byte, message *Refusal) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Refusal{Broadcast: string(d.readBytes("broadcast")), Code: d.readVarint("error code"), Reason: d.readString("reason")}
	return d.getResult()
}
