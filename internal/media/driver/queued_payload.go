package driver

import (
	"math"
	"slices"
	"sync"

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

// SharedEvictions finds the evicted payloads that several loops of a process count. It is safe for concurrent use.
type SharedEvictions struct {
	mutex                         sync.Mutex
	loopCounts                    map[*byte]int // By first byte.
	distinctBytes, duplicateBytes int
}

// GetDuplicateBytes returns by how much the sum of all Loop.GetHeldBytes exceeds the memory.
func (e *SharedEvictions) GetDuplicateBytes() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.duplicateBytes
}

// addEvicted adds p to the evicted payloads if sign is 1, and removes it if that is -1.
func (m *memoryState) addEvicted(p *queuedPayload, sign int) {
	m.evictedBytes += sign * p.byteCount
	e := m.Evictions
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.loopCounts == nil {
		e.loopCounts = map[*byte]int{}
	}
	previousCount := e.loopCounts[p.firstByte]
	switch e.loopCounts[p.firstByte] += sign; {
	case previousCount+sign == 0:
		delete(e.loopCounts, p.firstByte)
		e.distinctBytes -= p.byteCount
	case previousCount == 0:
		e.distinctBytes += p.byteCount
	default:
		e.duplicateBytes += sign * p.byteCount
	}
}

// hasExcessEvictions reports whether evicted payloads can be shed. Until then they only displace the cache, since their subscribers need not be slow.
func (m *memoryState) hasExcessEvictions() bool {
	if m.evictedBytes == 0 {
		return false
	}
	m.Evictions.mutex.Lock()
	defer m.Evictions.mutex.Unlock()
	return m.Evictions.distinctBytes > m.MaxEvictedBytes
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
		p.isEvicted = true
		l.memory.addEvicted(p, 1)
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
	q := &s.loop.memory
	if p.chunkCount--; p.chunkCount == 0 {
		if delete(q.payloads, p.firstByte); p.isEvicted {
			q.addEvicted(p, -1)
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

// lacksPayloadSpace applies the limit to an owner that cannot foresee the size of its next frame. A track of small frames never waits.
func (f *Flow) lacksPayloadSpace() bool {
	hasSmallFrames := f.largestPayloadBytes > 0 && f.largestPayloadBytes <= turnBytes
	return f.session.payloadBytes > maxSessionPayloadBytes && f.session.config.IsClient && !hasSmallFrames
}

// AwaitPayloadSpace is RequestTurn once GetMaxPayloadBytes admits any frame.
func (f *Flow) AwaitPayloadSpace() {
	if !f.awaitsSpace {
		f.awaitsSpace = true
		f.session.waitingFlows.pushItems(f)
	}
}

func (f *Flow) stopAwaitingSpace() {
	if waiting := &f.session.waitingFlows; f.awaitsSpace {
		f.awaitsSpace = false
		*waiting = queue[*Flow]{items: slices.DeleteFunc(waiting.getItems(), func(other *Flow) bool { return other == f })}
	}
}

func (s *Session) resumeWaitingFlows() {
	for s.waitingFlows.getLength() > 0 {
		f := s.waitingFlows.popItem()
		f.awaitsSpace = false
		f.RequestTurn()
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
