package v1

// AppendSubscribeDrop appends a SUBSCRIBE_DROP, with its response type.
func AppendSubscribeDrop(buffer []byte, drop SubscribeDrop) []byte {
	return Lite04.AppendSubscribeDrop(buffer, drop)
}
