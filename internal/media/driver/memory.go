package driver

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// readerBytes is the resident memory of an incoming group stream of a blocking transport, with its goroutine.
	readerBytes = 12 << 10
	// queuedStreamBytes is that of an outgoing group stream, and chunkBytes that of a queued write without its payload.
	queuedStreamBytes = 1 << 10
	chunkBytes        = 64
	// maxSharedBacklogBytes is the backlog of a stream behind which payloads count, since the cache may evict them first.
	maxSharedBacklogBytes = 256 << 10
	// minHeavyBytes is the memory from which a session can be closed for it.
	minHeavyBytes = 64 << 10
)

// memoryState counts the memory that the remote sides of a loop's sessions make it hold: incomplete input, unsent output and the state of protocols.
type memoryState struct {
	heldBytes, maxHeldBytes int
	onExcess                func(session *Session)
	heavySessions           map[*Session]struct{} // The open sessions of clients with at least minHeavyBytes.
}

// MemoryReleaser is a Protocol that can do without a part of its held bytes.
type MemoryReleaser interface {
	// ReleaseMemory is called before its session would be closed for its held bytes. Releasing half of them prevents that.
	ReleaseMemory()
}

// LimitHeldBytes makes the loop close sessions of clients while GetHeldBytes exceeds maxBytes: the largest one of the
// tenant that holds the most. It then calls onExcess. It must precede the first Post.
func (l *Loop) LimitHeldBytes(maxBytes int, onExcess func(session *Session)) {
	l.memory = memoryState{maxHeldBytes: maxBytes, onExcess: onExcess, heavySessions: map[*Session]struct{}{}}
}

// SetMaxHeldBytes replaces the maxBytes of LimitHeldBytes.
func (l *Loop) SetMaxHeldBytes(maxBytes int) { l.memory.maxHeldBytes = maxBytes }

// GetHeldBytes returns the sum of Session.AddHeldBytes, which includes incomplete input and unsent output.
func (l *Loop) GetHeldBytes() int { return l.memory.heldBytes }

// CountClientBytes returns how many bytes of group streams have been sent to clients.
func (l *Loop) CountClientBytes() uint64 { return l.scheduler.clientBytes }

// AddHeldBytes charges the session for memory that its remote side makes the Protocol hold. A negative byteCount releases it.
func (s *Session) AddHeldBytes(byteCount int) {
	if s.isClosed {
		return
	}
	m, wasHeavy := &s.loop.memory, s.heldBytes >= minHeavyBytes
	s.heldBytes, m.heldBytes = s.heldBytes+byteCount, m.heldBytes+byteCount
	switch isHeavy := s.heldBytes >= minHeavyBytes; {
	case isHeavy == wasHeavy || !s.config.IsClient || m.heavySessions == nil:
	case isHeavy:
		m.heavySessions[s] = struct{}{}
	default:
		delete(m.heavySessions, s)
	}
}

func (m *memoryState) enforceLimit() {
	for m.heldBytes > m.maxHeldBytes && len(m.heavySessions) > 0 {
		tenantBytes, totalBytes := map[string]int{}, 0
		for s := range m.heavySessions {
			tenantBytes[s.config.Tenant] += s.heldBytes
			totalBytes += s.heldBytes
		}
		if totalBytes < m.maxHeldBytes/2 { // Admitted subscriptions or peers hold the rest.
			return
		}
		var largest *Session
		for s := range m.heavySessions {
			if largest == nil || tenantBytes[s.config.Tenant]+s.heldBytes > tenantBytes[largest.config.Tenant]+largest.heldBytes {
				largest = s
			}
		}
		if releaser, canRelease := largest.protocol.(MemoryReleaser); canRelease {
			previousBytes := largest.heldBytes
			if releaser.ReleaseMemory(); largest.heldBytes <= previousBytes/2 {
				continue
			}
		}
		reason := fmt.Sprintf("incomplete frames and unread output of the session hold %d KiB, and the relay's share for them is used up (max-cache-mib)",
			largest.heldBytes>>10)
		largest.Abort(transport.CodeLimitExceeded, reason)
		m.onExcess(largest)
	}
}

// updateHeldBytes follows each change of the stream's buffers or halves.
func (s *Stream) updateHeldBytes() {
	in, out := &s.input, &s.output
	out.pinnedBytes = min(out.pinnedBytes, out.unsentBytes)
	heldBytes := out.pinnedBytes + out.copied.getLength() + out.chunks.getLength()*chunkBytes
	if in.buffer != nil {
		heldBytes += cap(*in.buffer)
	}
	if s.isIncomingGroup && s.blocking != nil && !in.isClosed && in.err == nil {
		heldBytes += readerBytes
	}
	if out.flow != nil && !out.isClosed {
		heldBytes += queuedStreamBytes
	}
	s.session.AddHeldBytes(heldBytes - s.heldBytes)
	s.heldBytes = heldBytes
}
