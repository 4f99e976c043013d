package v1

// Goaway is GOAWAY, the only message on a goaway stream.
type Goaway struct {
	URL string // Empty if the receiver chooses its next relay.
}

// AppendGoaway appends a GOAWAY.
func AppendGoaway(buffer []byte, message Goaway) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(appendString(buffer, message.URL), bodyOffset)
}

// ParseGoaway decodes a GOAWAY.
func ParseGoaway(buffer []byte, message *Goaway) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	message.URL = d.readString("URL")
	return d.getResult()
}
