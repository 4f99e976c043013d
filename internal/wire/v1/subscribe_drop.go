package v1

// AppendSubscribeDrop appends a SUBSCRIBE_DROP, with its response type.
func AppendSubscribeDrop(buffer []byte, drop SubscribeDrop) []byte {
	buffer, bodyOffset := beginMessage(append(buffer, ResponseDrop))
	buffer = AppendVarint(AppendVarint(buffer, drop.FirstGroup), drop.LastGroup)
	return finishMessage(AppendVarint(buffer, drop.ErrorCode), bodyOffset)
}
