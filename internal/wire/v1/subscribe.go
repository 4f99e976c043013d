package v1

// Options are a subscription's delivery options, and the whole of SUBSCRIBE_UPDATE.
// The zero value asks for the newest group and all later ones.
type Options struct {
	Priority               byte // Higher values are sent first.
	Ordered                bool // Older groups are sent first.
	MaxLatencyMilliseconds uint64
	StartGroup             uint64 // The first sequence number plus 1, or 0 for the newest group.
	EndGroup               uint64 // The last sequence number plus 1, or 0 for no limit.
	// Only Lite06 has the index of the first frame in the start group, and that of the last one in the end group plus 1, or 0.
	StartFrame, EndFrame uint64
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
	return Lite04.AppendSubscribe(buffer, message)
}

// ParseSubscribe decodes a SUBSCRIBE and normalizes its broadcast path.
func ParseSubscribe(buffer []byte, message *Subscribe) (byteCount int, err error) {
	return Lite04.ParseSubscribe(buffer, message)
}

// AppendSubscribeUpdate appends a SUBSCRIBE_UPDATE.
func AppendSubscribeUpdate(buffer []byte, options Options) []byte {
	return Lite04.AppendSubscribeUpdate(buffer, options)
}

// ParseSubscribeUpdate decodes a SUBSCRIBE_UPDATE.
func ParseSubscribeUpdate(buffer []byte, options *Options) (byteCount int, err error) {
	return Lite04.ParseSubscribeUpdate(buffer, options)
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
	return Lite04.ParseSubscribeResponse(buffer, message)
}
