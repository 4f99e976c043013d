package v1

// Group is GROUP, the first message on a group stream. FRAME messages follow it.
type Group struct {
	SubscribeID uint64
	Sequence    uint64
}

// AppendGroup appends a GROUP, without the stream type.
func AppendGroup(buffer []byte, message Group) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(AppendVarint(AppendVarint(buffer, message.SubscribeID), message.Sequence), bodyOffset)
}

// ParseGroup decodes a GROUP.
func ParseGroup(buffer []byte, message *Group) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Group{SubscribeID: d.readVarint("subscribe ID"), Sequence: d.readVarint("group sequence")}
	return d.getResult()
}

// AppendFrame appends a FRAME.
func AppendFrame(buffer, payload []byte) []byte {
	return appendString(buffer, payload)
}

// ParseFrame decodes a FRAME of any size. *payload aliases buffer.
func ParseFrame(buffer []byte, payload *[]byte) (byteCount int, err error) {
	payloadBytes, prefixBytes, err := ParseVarint(buffer)
	if err != nil || payloadBytes > uint64(len(buffer)-prefixBytes) {
		return 0, ErrIncomplete
	}
	byteCount = prefixBytes + int(payloadBytes)
	*payload = buffer[prefixBytes:byteCount:byteCount]
	return byteCount, nil
}
