package v1

// Group is GROUP, the first message on a group stream. FRAME messages follow it.
type Group struct {
	SubscribeID uint64
	Sequence    uint64
	StartFrame  uint64 // From Lite06 on.
}

// AppendGroup appends a GROUP, without the stream type.
func AppendGroup(buffer []byte, message Group) []byte {
	return Lite04.AppendGroup(buffer, message)
}

// ParseGroup decodes a GROUP.
func ParseGroup(buffer []byte, message *Group) (byteCount int, err error) {
	return Lite04.ParseGroup(buffer, message)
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
