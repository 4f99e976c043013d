package v1

import "fmt"

// Options are a subscription's delivery options, and the whole of SUBSCRIBE_UPDATE.
// The zero value asks for the newest group and all later ones.
type Options struct {
	Priority               byte // Higher values are sent first.
	Ordered                bool // Older groups are sent first.
	MaxLatencyMilliseconds uint64
	StartGroup             uint64 // The first sequence number plus 1, or 0 for the newest group.
	EndGroup               uint64 // The last sequence number plus 1, or 0 for no limit.
}

func appendOptions(buffer []byte, options Options) []byte {
	buffer = appendBool(append(buffer, options.Priority), options.Ordered)
	buffer = AppendVarint(buffer, options.MaxLatencyMilliseconds)
	return AppendVarint(AppendVarint(buffer, options.StartGroup), options.EndGroup)
}

func (d *decoder) readOptions() Options {
	return Options{
		Priority:               d.readByte("priority"),
		Ordered:                d.readBool("ordered"),
		MaxLatencyMilliseconds: d.readVarint("max latency"),
		StartGroup:             d.readVarint("start group"),
		EndGroup:               d.readVarint("end group"),
	}
}

// Subscribe is SUBSCRIBE, the first message on a subscribe stream.
type Subscribe struct {
	ID        uint64
	Broadcast string
	Track     string
	Options   Options
}

// AppendSubscribe appends a SUBSCRIBE, without the stream type.
func AppendSubscribe(buffer []byte, message Subscribe) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	buffer = appendString(AppendVarint(buffer, message.ID), message.Broadcast)
	buffer = appendString(buffer, message.Track)
	return finishMessage(appendOptions(buffer, message.Options), bodyOffset)
}

// ParseSubscribe decodes a SUBSCRIBE and normalizes its broadcast path.
func ParseSubscribe(buffer []byte, message *Subscribe) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Subscribe{
		ID:        d.readVarint("subscribe ID"),
		Broadcast: d.readPathString("broadcast"),
		Track:     d.readTrackName(),
		Options:   d.readOptions(),
	}
	return d.getResult()
}

// AppendSubscribeUpdate appends a SUBSCRIBE_UPDATE.
func AppendSubscribeUpdate(buffer []byte, options Options) []byte {
	buffer, bodyOffset := beginMessage(buffer)
	return finishMessage(appendOptions(buffer, options), bodyOffset)
}

// ParseSubscribeUpdate decodes a SUBSCRIBE_UPDATE.
func ParseSubscribeUpdate(buffer []byte, options *Options) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*options = d.readOptions()
	return d.getResult()
}

// Types of a response on a subscribe stream. The type precedes the length prefix.
const (
	ResponseOK   = 0
	ResponseDrop = 1
)

// SubscribeDrop is SUBSCRIBE_DROP: the groups from FirstGroup to LastGroup, inclusive, will not be sent.
type SubscribeDrop struct {
	FirstGroup uint64
	LastGroup  uint64
	ErrorCode  uint64
}

// SubscribeResponse is SUBSCRIBE_OK or SUBSCRIBE_DROP.
type SubscribeResponse struct {
	Type    uint64
	Options Options       // If Type is ResponseOK.
	Drop    SubscribeDrop // If Type is ResponseDrop.
}

// AppendSubscribeOK appends a SUBSCRIBE_OK, with its response type.
func AppendSubscribeOK(buffer []byte, options Options) []byte {
	return AppendSubscribeUpdate(append(buffer, ResponseOK), options)
}

// ParseSubscribeResponse decodes a SUBSCRIBE_OK or SUBSCRIBE_DROP, with its response type.
func ParseSubscribeResponse(buffer []byte, message *SubscribeResponse) (byteCount int, err error) {
	responseType, typeBytes, err := ParseVarint(buffer)
	if err != nil {
		return 0, err
	}
	*message = SubscribeResponse{Type: responseType}
	var d decoder
	d.startMessage(buffer[typeBytes:])
	switch responseType {
	case ResponseOK:
		message.Options = d.readOptions()
	case ResponseDrop:
		message.Drop = SubscribeDrop{
			FirstGroup: d.readVarint("first group"),
			LastGroup:  d.readVarint("last group"),
			ErrorCode:  d.readVarint("error code"),
		}
	default:
		return 0, fmt.Errorf("%w: subscribe response type is %d, expected 0 or 1", ErrMalformed, responseType)
	}
	if byteCount, err = d.getResult(); err != nil {
		return 0, err
	}
	return typeBytes + byteCount, nil
}
