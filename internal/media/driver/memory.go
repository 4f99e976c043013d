package driver

const (
	// readerBytes is the resident memory of an incoming group stream of a blocking transport, with its goroutine.
	readerBytes = 12 << 10
	// queuedStreamBytes is that of any other group stream, and chunkBytes that of a queued write without its payload.
	queuedStreamBytes = 1 << 10
	chunkBytes        = 64
	// maxSharedBacklogBytes is the backlog of a stream behind which payloads count, since the cache may evict them first.
	maxSharedBacklogBytes = 256 << 10
	// minHeavyBytes is the memory from which a session can be closed for it, and minHeavyInputBytes that of a stream with an InputTransfer.
	minHeavyBytes      = 64 << 10
	minHeavyInputBytes = 32 << 10
)

// memoryState counts the memory that the remote sides of a loop's sessions make it hold: incomplete input, unsent output and the state of protocols.
type memoryState struct {
	HeldLimit
	heldBytes     int
	heavySessions map[*Session]struct{} // The open sessions of clients with at least minHeavyBytes. Nil without a limit.
	heavyInputs   map[*Stream]struct{}  // Likewise, the streams that have an InputTransfer.
	queuedPayloads
}

// HeldLimit is the argument of Loop.LimitHeldBytes.
type HeldLimit struct {
	MaxBytes int
	// MaxEvictedBytes is what the payloads of HandleEviction may take in all loops together before any is shed.
	MaxEvictedBytes int
	Evictions       *SharedEvictions // The same for all loops whose caches share payloads.
	// GetTenant returns the owner of a broadcast. The transfers between relays belong to no credential, so they are grouped by that.
	GetTenant func(broadcast string) string
	// OnClose is called after a session was closed for the limit, and OnShedInput after an InputTransfer was shed.
	OnClose     func(session *Session)
	OnShedInput func(broadcast string)
}

// MemoryReleaser is a Protocol that can do without a part of its held bytes.
type MemoryReleaser interface {
	// ReleaseMemory is called before its session would be closed for its held bytes. Releasing half of them prevents that.
	ReleaseMemory()
}

// InputTransfer is the subscription for which the remote side sends a stream.
type InputTransfer interface {
	// GetBroadcast returns "" if the subscription has ended.
	GetBroadcast() string
	// Shed ends the subscription, and discards the input of the stream.
	Shed(stream *Stream)
}

// SetTransfer lets the loop shed transfer for the input of the stream, in place of the session. It must precede the first frame.
func (s *Stream) SetTransfer(transfer InputTransfer) { s.transfer = transfer }

// LimitHeldBytes makes the loop shed from the tenants that hold the most while GetHeldBytes exceeds limit.MaxBytes.
// It sheds an InputTransfer or the flow of a relay, or closes the session of a client. It must precede the first Post.
func (l *Loop) LimitHeldBytes(limit HeldLimit) {
	l.memory = memoryState{
		HeldLimit: limit, heavySessions: map[*Session]struct{}{}, heavyInputs: map[*Stream]struct{}{},
		queuedPayloads: queuedPayloads{payloads: map[*byte]*queuedPayload{}},
	}
}

// SetMaxHeldBytes replaces HeldLimit.MaxBytes.
func (l *Loop) SetMaxHeldBytes(maxBytes int) { l.memory.MaxBytes = maxBytes }

// GetHeldBytes returns the sum of Session.AddHeldBytes, which includes incomplete input and unsent output, and the payloads of HandleEviction.
func (l *Loop) GetHeldBytes() int { return l.memory.heldBytes + l.memory.evictedBytes }

// CountClientBytes returns how many bytes of group streams have been sent to clients.
func (l *Loop) CountClientBytes() uint64 { return l.scheduler.clientBytes }

// AddHeldBytes charges the session for memory that its remote side makes the Protocol hold. A negative byteCount releases it.
func (s *Session) AddHeldBytes(byteCount int) {
	if s.isClosed {
		return
	}
	m := &s.loop.memory
	if m.heldBytes += byteCount; s.config.IsClient {
		updateHeavySet(m.heavySessions, s, s.heldBytes >= minHeavyBytes, s.heldBytes+byteCount >= minHeavyBytes)
	}
	s.heldBytes += byteCount
}

// updateHeavySet keeps element in set while it is heavy. set may be nil.
func updateHeavySet[E comparable](set map[E]struct{}, element E, wasHeavy, isHeavy bool) {
	switch {
	case isHeavy == wasHeavy || set == nil:
	case isHeavy:
		set[element] = struct{}{}
	default:
		delete(set, element)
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
	isReceivingGroup := s.isIncomingGroup && !in.isClosed && in.err == nil
	if isReceivingGroup && s.blocking != nil {
		heldBytes += readerBytes
	} else if isReceivingGroup || out.flow != nil && !out.isClosed {
		heldBytes += queuedStreamBytes
	}
	if s.session.AddHeldBytes(heldBytes - s.heldBytes); s.transfer != nil {
		updateHeavySet(s.session.loop.memory.heavyInputs, s, s.heldBytes >= minHeavyInputBytes, heldBytes >= minHeavyInputBytes)
	}
	s.heldBytes = heldBytes
}
