package driver

import (
	"math"

	"github.com/relaymesh/relaymesh/internal/media"
)

// maxSessionPayloadBytes limits the queuedPayloads of a client. It leaves space beside the largest frame.
const maxSessionPayloadBytes = media.MaxObjectBytes * 5 / 4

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
func (s *Session) acquirePayload(payload []byte) *queuedPayload {
	q := &s.loop.memory.queuedPayloads
	if len(payload) <= turnBytes || q.payloads == nil {
		return nil
	}
	p := q.payloads[&payload[0]]
	if p == nil {
		p = &queuedPayload{firstByte: &payload[0], byteCount: len(payload)}
		q.payloads[p.firstByte] = p
	}
	p.chunkCount++
	s.payloadBytes += p.byteCount
	return p
}

// releasePayload accepts nil.
func (s *Session) releasePayload(p *queuedPayload) {
	if p == nil {
		return
	}
	if s.payloadBytes -= p.byteCount; s.payloadBytes+media.MaxObjectBytes <= maxSessionPayloadBytes {
		s.resumeWaitingFlows()
	}
	q := &s.loop.memory.queuedPayloads
	if p.chunkCount--; p.chunkCount == 0 {
		if delete(q.payloads, p.firstByte); p.isEvicted {
			q.evictedBytes -= p.byteCount
		}
	}
}

// GetMaxPayloadBytes returns the largest payload that the flow may queue now. The rest should stay in the cache, which can evict it.
func (f *Flow) GetMaxPayloadBytes() int {
	if !f.session.config.IsClient { // The subscriptions of one tenant must not wait for those of another.
		return math.MaxInt
	}
	return max(maxSessionPayloadBytes-f.session.payloadBytes, turnBytes)
}

// AwaitPayloadSpace is RequestTurn once GetMaxPayloadBytes admits any frame.
func (f *Flow) AwaitPayloadSpace() {
	if !f.awaitsSpace {
		f.awaitsSpace = true
		f.session.waitingFlows.pushItems(f)
	}
}

func (s *Session) resumeWaitingFlows() {
	for s.waitingFlows.getLength() > 0 {
		f := s.waitingFlows.popItem()
		if f.awaitsSpace = false; !f.isClosed {
			f.RequestTurn()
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
