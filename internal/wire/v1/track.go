package v1

// TrackRequest is the TRACK of Lite06.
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

// TrackInfo is the TRACK_INFO of Lite06.
type TrackInfo struct {
	Priority           byte
	MaxAgeMilliseconds uint64
	Timescale          uint64 // Timestamp units per second. It is not 0.
}

// AppendTrackInfo appends a TRACK_INFO.
func AppendTrackInfo(buffer []byte, message TrackInfo) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(appendVarints(append(buffer, message.Priority), message.MaxAgeMilliseconds, message.Timescale), bodyOffset)
}

// ParseTrackInfo decodes a TRACK_INFO.
func ParseTrackInfo(buffer []byte, message *TrackInfo) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = TrackInfo{Priority: d.readByte("priority"), MaxAgeMilliseconds: d.readVarint("max age"), Timescale: d.readVarint("timescale")}
	if message.Timescale == 0 {
		d.setMalformed("timescale", "is 0")
	}
	return d.getResult()
}

// Fetch is the FETCH of Lite06. FRAME messages answer it on the same stream.
type Fetch struct {
	TrackRequest
	Priority   byte
	Sequence   uint64
	StartFrame uint64
	EndFrame   uint64 // The last index plus 1, or 0 for the rest of the group.
}

// AppendFetch appends a FETCH, without the stream type.
func AppendFetch(buffer []byte, message Fetch) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	buffer = append(appendTrackRequest(buffer, message.TrackRequest), message.Priority)
	return finishMessage(appendVarints(buffer, message.Sequence, message.StartFrame, message.EndFrame), bodyOffset)
}

// ParseFetch decodes a FETCH and normalizes its broadcast path.
func ParseFetch(buffer []byte, message *Fetch) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Fetch{
		TrackRequest: d.readTrackRequest(), Priority: d.readByte("priority"),
		Sequence: d.readVarint("group sequence"), StartFrame: d.readVarint("frame start"), EndFrame: d.readVarint("frame end"),
	}
	if message.EndFrame > 0 && message.EndFrame <= message.StartFrame {
		d.setMalformed("frame end", "is below the frame start")
	}
	return d.getResult()
}

// maxDatagramBytes is the limit of a Datagram with its header.
const maxDatagramBytes = 1200

// Datagram is a group of one frame, in Lite06.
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
