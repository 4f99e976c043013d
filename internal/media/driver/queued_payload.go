package driver

// queuedPayloads are the payloads of more than one turn that streams have yet to send. Such a payload
// is memory of the cache until that evicts it. It then counts once, however many streams refer to it.
type queuedPayloads struct {
	payloads     map[*byte]*queuedPayload // By first byte. Nil without a limit.
	evictedBytes int
}

type queuedPayload struct {
	firstByte             *byte
	byteCount, chunkCount int
	isEvicted             bool
}

// HandleEviction says that the cache of the loop no longer counts payload.
func (l *Loop) HandleEviction(payload []byte) {
	if len(payload) <= turnBytes {
		return
	}
	if p := l.memory.payloads[&payload[0]]; p != nil && !p.isEvicted {
		p.isEvicted, l.memory.evictedBytes = true, l.memory.evictedBytes+p.byteCount
	}
}

// acquirePayload returns nil for a payload that is not tracked.
func (q *queuedPayloads) acquirePayload(payload []byte) *queuedPayload {
	if len(payload) <= turnBytes || q.payloads == nil {
		return nil
	}
	p := q.payloads[&payload[0]]
	if p == nil {
		p = &queuedPayload{firstByte: &payload[0], byteCount: len(payload)}
		q.payloads[p.firstByte] = p
	}
	p.chunkCount++
	return p
}

// releasePayload accepts nil.
func (q *queuedPayloads) releasePayload(p *queuedPayload) {
	if p == nil {
		return
	}
	if p.chunkCount--; p.chunkCount == 0 {
		if delete(q.payloads, p.firstByte); p.isEvicted {
			q.evictedBytes -= p.byteCount
		}
	}
}

// getEvictedBytes returns the flow's share of queuedPayloads.evictedBytes.
func (f *Flow) getEvictedBytes() (byteCount int) {
	for _, stream := range f.streams {
		for _, c := range stream.output.chunks.getItems() {
			if p := c.queued; p != nil && p.isEvicted {
				byteCount += (p.byteCount + p.chunkCount - 1) / p.chunkCount
			}
		}
	}
	return byteCount
}
