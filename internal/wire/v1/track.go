package v1

// TrackRequest is TRACK. Lite04 has none of the messages of this file.
type TrackRequest struct{ Broadcast, Track string }

func appendTrackRequest(buffer []byte, message TrackRequest) []byte {
	return appendString(appendString(buffer, message.Broadcast), message.Track)
}

func (d *decoder) readTrackRequest() TrackRequest {
	return TrackRequest{Broadcast: d.readPathString("broadcast"), Track: d.readTrackName()}
}

// AppendTrackRequest appends a TRACK, without the stream type.
func AppendTrackRequest(buffer []byte, message TrackRequest) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(appendTrackRequest(buffer, message), bodyOffset)
}

// ParseTrackRequest decodes a TRACK and normalizes its broadcast path.
func ParseTrackRequest(buffer []byte, message *TrackRequest) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = d.readTrackRequest()
	return d.getResult()
}

// TrackInfo is TRACK_INFO.
type TrackInfo struct {
	Priority           byte
	IsOrdered          bool // Only in Lite05.
	MaxAgeMilliseconds uint64
	Timescale          uint64 // Timestamp units per second. Only in Lite07 can it be 0, for a track without timestamps.
	IsCompressed       bool   // Only in Lite07.
}

// AppendTrackInfo appends a TRACK_INFO.
func (v Version) AppendTrackInfo(buffer []byte, message TrackInfo) []byte {
	if v == Lite07 {
		return appendTrackInfo07(buffer, message)
	}
	buffer, bodyOffset := beginMessage(buffer)
	if buffer = append(buffer, message.Priority); v == Lite05 {
		buffer = appendBool(buffer, message.IsOrdered)
	}
	return finishMessage(appendVarints(buffer, message.MaxAgeMilliseconds, message.Timescale), bodyOffset)
}

// ParseTrackInfo decodes a TRACK_INFO.
func (v Version) ParseTrackInfo(buffer []byte, message *TrackInfo) (byteCount int, err error) {
	if v == Lite07 {
		return parseTrackInfo07(buffer, message)
	}
	var d decoder
	d.startMessage(buffer)
	*message = TrackInfo{
		Priority: d.readByte("priority"), IsOrdered: v == Lite05 && d.readBool("ordered"),
		MaxAgeMilliseconds: d.readVarint("max age"), Timescale: d.readVarint("timescale"),
	}
	if message.Timescale == 0 {
		d.setMalformed("timescale", "is 0")
	}
	return d.getResult()
}

// Fetch is FETCH. FRAME messages answer it on the same stream.
type Fetch struct {
	TrackRequest
	Priority   byte
	Sequence   uint64
	StartFrame uint64 // Only in Lite06, like EndFrame.
	EndFrame   uint64 // The last index plus 1, or 0 for the rest of the group.
}

// AppendFetch appends a FETCH, without the stream type.
func (v Version) AppendFetch(buffer []byte, message Fetch) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	buffer = append(appendTrackRequest(buffer, message.TrackRequest), message.Priority)
	if buffer = AppendVarint(buffer, message.Sequence); v == Lite06 {
		buffer = appendVarints(buffer, message.StartFrame, message.EndFrame)
	}
	return finishMessage(buffer, bodyOffset)
}

// ParseFetch decodes a FETCH and normalizes its broadcast path.
func (v Version) ParseFetch(buffer []byte, message *Fetch) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Fetch{TrackRequest: d.readTrackRequest(), Priority: d.readByte("priority"), Sequence: d.readVarint("group sequence")}
	if v == Lite06 {
		message.StartFrame, message.EndFrame = d.readVarint("frame start"), d.readVarint("frame end")
	}
	if message.EndFrame > 0 && message.EndFrame <= message.StartFrame {
		d.setMalformed("frame end", "is below the frame start")
	}
	return d.getResult()
}

// maxDatagramBytes is the limit of a Datagram with its header.
const maxDatagramBytes = 1200

// Datagram is a group of one frame.
type Datagram struct {
	SubscribeID, Sequence, Timestamp uint64
	Payload                          []byte
}

// ParseDatagram decodes all of buffer, which message.Payload aliases.
func ParseDatagram(buffer []byte, message *Datagram) error {
	d := decoder{body: buffer}
	if len(buffer) > maxDatagramBytes {
		d.setMalformed("datagram", "exceeds 1,200 bytes")
	}
	*message = Datagram{SubscribeID: d.readVarint("subscribe ID"), Sequence: d.readVarint("group sequence"), Timestamp: d.readVarint("timestamp")}
	message.Payload = buffer[d.offset:]
	return d.err
}
