package quic

// streamCacheSize holds the first two streams of each type, which carry a session's announcements and control frames.
const streamCacheSize = 8

// cachedStream saves the cache misses of a map lookup, which cost a connection that is served in short turns more than its decryption.
type cachedStream struct {
	id     int64
	stream *Stream // Nil in an empty entry.
}

// getStream returns the stream with id, or nil if that is not in the table.
func (t *streamTable) getStream(id int64) *Stream {
	entry := &t.cache[id&(streamCacheSize-1)]
	if entry.stream != nil && entry.id == id {
		return entry.stream
	}
	stream := t.streams[id]
	if stream != nil && !stream.isMessage { // A message is looked up once.
		*entry = cachedStream{id, stream}
	}
	return stream
}

func (t *streamTable) deleteStream(id int64) {
	delete(t.streams, id)
	if entry := &t.cache[id&(streamCacheSize-1)]; entry.id == id {
		entry.stream = nil
	}
}
