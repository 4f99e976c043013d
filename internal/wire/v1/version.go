package v1

import "fmt"

// Version is a draft of moq-lite. Its methods encode the messages that differ between drafts, from and to the types of moq-lite-04.
type Version uint8

// The versions. The functions of this package that have no Version are those of Lite04.
const (
	Lite04 Version = iota
	Lite05
	Lite06
	Lite07 // Its own messages are in the files lite07*.go.
)

// Stream types from Lite05 on.
const (
	StreamSetup = 1 // Unidirectional.
	StreamTrack = 6
)

// Types of a response on a subscribe stream from Lite05 on. ResponseOK is that of Lite04.
const (
	// ResponseEnd is the SubscribeResponse.Type of SUBSCRIBE_END, and not its number on the wire.
	ResponseEnd = 2

	responseEnd05  = 1
	responseDrop05 = 2
)

// MaxTimestamp is the largest timestamp whose difference from any other can be encoded.
const MaxTimestamp = MaxVarint >> 1

// AppendAnnounceRequest omits the excluded hop in Lite06, which has it in SETUP.
func (v Version) AppendAnnounceRequest(buffer []byte, message AnnounceRequest) []byte {
	if v < Lite06 {
		return AppendAnnounceRequest(buffer, message)
	}
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(appendString(buffer, message.Prefix), bodyOffset)
}

// ParseAnnounceRequest is the inverse of AppendAnnounceRequest.
func (v Version) ParseAnnounceRequest(buffer []byte, message *AnnounceRequest) (byteCount int, err error) {
	if v < Lite06 {
		return ParseAnnounceRequest(buffer, message)
	}
	var d decoder
	d.startMessage(buffer)
	*message = AnnounceRequest{Prefix: d.readPathString("prefix")}
	return d.getResult()
}

func (v Version) appendOptions(buffer []byte, options Options) []byte {
	if v < Lite06 {
		return appendOptions(buffer, options)
	}
	return appendVarints(append(buffer, options.Priority),
		options.MaxLatencyMilliseconds, max(options.StartGroup, 1)-1, options.EndGroup, options.StartFrame, options.EndFrame)
}

func (v Version) readOptions(d *decoder) Options {
	if v < Lite06 {
		return d.readOptions()
	}
	options := Options{
		Priority: d.readByte("priority"), MaxLatencyMilliseconds: d.readVarint("max age"),
		StartGroup: d.readVarint("group start"), EndGroup: d.readVarint("group end"),
		StartFrame: d.readVarint("frame start"), EndFrame: d.readVarint("frame end"),
	}
	if options.StartGroup > 0 || options.StartFrame > 0 {
		options.StartGroup++
	}
	if options.EndGroup == 0 && options.EndFrame > 0 {
		d.setMalformed("frame end", "is set without a group end")
	}
	return options
}

// AppendSubscribe appends a SUBSCRIBE, without the stream type.
func (v Version) AppendSubscribe(buffer []byte, message Subscribe) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	buffer = appendString(AppendVarint(buffer, message.ID), message.Broadcast)
	buffer = appendString(buffer, message.Track)
	return finishMessage(v.appendOptions(buffer, message.Options), bodyOffset)
}

// ParseSubscribe decodes a SUBSCRIBE and normalizes its broadcast path.
func (v Version) ParseSubscribe(buffer []byte, message *Subscribe) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Subscribe{
		ID:        d.readVarint("subscribe ID"),
		Broadcast: d.readPathString("broadcast"),
		Track:     d.readTrackName(),
		Options:   v.readOptions(&d),
	}
	return d.getResult()
}

// AppendSubscribeUpdate appends a SUBSCRIBE_UPDATE.
func (v Version) AppendSubscribeUpdate(buffer []byte, options Options) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(v.appendOptions(buffer, options), bodyOffset)
}

// ParseSubscribeUpdate decodes a SUBSCRIBE_UPDATE.
func (v Version) ParseSubscribeUpdate(buffer []byte, options *Options) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*options = v.readOptions(&d)
	return d.getResult()
}

// AppendSubscribeOK states only options.StartGroup from Lite05 on, where that must not be 0.
func (v Version) AppendSubscribeOK(buffer []byte, options Options) []byte {
	if v == Lite04 {
		return AppendSubscribeOK(buffer, options)
	}
	return appendIntegerMessage(append(buffer, ResponseOK), options.StartGroup-1)
}

// AppendSubscribeEnd appends a SUBSCRIBE_END. No group from endGroup on exists. The draft
// of Lite05 has the last group instead, but its implementations do not.
func AppendSubscribeEnd(buffer []byte, endGroup uint64) []byte {
	return appendIntegerMessage(append(buffer, responseEnd05), endGroup)
}

// AppendSubscribeDrop appends a SUBSCRIBE_DROP, with its response type.
func (v Version) AppendSubscribeDrop(buffer []byte, drop SubscribeDrop) []byte {
	responseType := byte(ResponseDrop)
	if v > Lite04 {
		responseType = responseDrop05
	}
	return appendIntegerMessage(append(buffer, responseType), drop.FirstGroup, drop.LastGroup, drop.ErrorCode)
}

// ParseSubscribeResponse decodes a response with its type. SUBSCRIBE_END sets Options.EndGroup.
func (v Version) ParseSubscribeResponse(buffer []byte, message *SubscribeResponse) (byteCount int, err error) {
	var d decoder
	responseType := d.startTypedMessage(buffer)
	*message = SubscribeResponse{Type: responseType}
	switch {
	case v == Lite04 && responseType == ResponseOK:
		message.Options = d.readOptions()
	case responseType == ResponseOK:
		message.Options.StartGroup = d.readVarint("group") + 1
	case v > Lite04 && responseType == responseEnd05:
		message.Type, message.Options.EndGroup = ResponseEnd, d.readVarint("group")
	case v == Lite04 && responseType == ResponseDrop, v > Lite04 && responseType == responseDrop05:
		message.Type, message.Drop = ResponseDrop, SubscribeDrop{
			FirstGroup: d.readVarint("first group"),
			LastGroup:  d.readVarint("last group"),
			ErrorCode:  d.readVarint("error code"),
		}
	default:
		return 0, fmt.Errorf("%w: subscribe response type %d is unknown", ErrMalformed, responseType)
	}
	return d.getResult()
}

// AppendGroup appends a GROUP, without the stream type.
func (v Version) AppendGroup(buffer []byte, message Group) []byte {
	if v < Lite06 {
		return appendIntegerMessage(buffer, message.SubscribeID, message.Sequence)
	}
	return v.appendIntegerMessage(buffer, message.SubscribeID, message.Sequence, message.StartFrame)
}

// ParseGroup decodes a GROUP.
func (v Version) ParseGroup(buffer []byte, message *Group) (byteCount int, err error) {
	d := decoder{version: v}
	d.startMessage(buffer)
	if *message = (Group{SubscribeID: d.readVarint("subscribe ID"), Sequence: d.readNumber("group sequence")}); v >= Lite06 {
		message.StartFrame = d.readVarint("frame start")
	}
	return d.getResult()
}

// AppendTimestampDelta appends what precedes a FRAME from Lite05 on. The magnitude of delta is at most MaxTimestamp.
func AppendTimestampDelta(buffer []byte, delta int64) []byte {
	return AppendVarint(buffer, uint64(delta<<1^delta>>63))
}

// ParseTimestampDelta is the inverse of AppendTimestampDelta. Its only error is ErrIncomplete.
func ParseTimestampDelta(buffer []byte) (delta int64, byteCount int, err error) {
	encoded, byteCount, err := ParseVarint(buffer)
	return int64(encoded>>1) ^ -int64(encoded&1), byteCount, err
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = AppendVarint(buffer, value)
	}
	return buffer
}

// appendIntegerMessage appends a message whose fields are all varints.
func appendIntegerMessage(buffer []byte, values ...uint64) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(appendVarints(buffer, values...), bodyOffset)
}

// startTypedMessage is startMessage for a message whose type precedes its length. The type is 0 while it is incomplete.
func (d *decoder) startTypedMessage(buffer []byte) (messageType uint64) {
	messageType, typeBytes, err := d.version.ParseVarint(buffer)
	if d.err = err; err == nil {
		d.startMessage(buffer[typeBytes:])
		d.byteCount += typeBytes
	}
	return messageType
}
