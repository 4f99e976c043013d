package driver

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/blocklist"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// turnBytes is the most data that a flow has in the transport at a time.
	turnBytes = 16 << 10
	// On a slow link, a turn shrinks to what that carries in turnDuration, so that the choice of the next group is recent.
	turnDuration = 100 * time.Millisecond
	minTurnBytes = 1 << 10
	// writeOverheadBytes is charged for each write, so that the number of small groups in the transport is bounded too.
	writeOverheadBytes = 128
	// holdTimeout is how long one blocked write holds back others. A stream that its subscriber does not read stops no other.
	holdTimeout = 500 * time.Millisecond
	// firstFrameTimeout replaces holdTimeout and the maximum latency once a group's first frame has begun. On a link
	// that is slower than the track, every group would otherwise be given up before its first frame is complete.
	firstFrameTimeout = 5 * time.Second
	// congestionDelay is the wait from which FlowOptions.Order applies. A burst of small groups thus stays in order.
	congestionDelay = 50 * time.Millisecond
)

// StallTimeout bounds the time for which a subscriber that reads nothing can keep a frame in memory.
const StallTimeout = 30 * time.Second

// ErrExpired means that a group stream was reset because of FlowOptions.MaxLatency.
var ErrExpired = errors.New("the group exceeded the subscription's maximum latency")

// GroupOrder says which group of a flow goes first on a congested session.
type GroupOrder uint8

// The group orders.
const (
	OrderNewestFirst GroupOrder = iota
	OrderOldestFirst
	// OrderNewestThenOldest suits a relay: after the newest group it gets the one that expires first.
	OrderNewestThenOldest
)

// FlowOptions may change during a subscription.
type FlowOptions struct {
	Priority uint8 // Higher values go first within the PriorityScope.
	Order    GroupOrder
	// MaxLatency, unless it is 0, is how long a group may have unsent data and a successor before it is reset.
	MaxLatency time.Duration
}

// FlowConfig describes a Flow.
type FlowConfig struct {
	FlowOptions
	// Broadcast is the absolute name for SessionConfig.GetByteCounter. Namespace, which is that name or lies under it, is for Loop.SetBlocklist.
	Broadcast, Namespace string
	// OnBlock, if set, is called after the flow was closed because Namespace is blocked.
	OnBlock func()
	// Scope is that of the whole session if it is nil.
	Scope *PriorityScope
	// OnTurn, if set, is called after RequestTurn once the transport can take about turnBytes of the flow.
	OnTurn func(maxBytes int)
	// WaitsForBlockedStreams postpones OnTurn while any stream is blocked. It suits a subscriber that reads all streams alike.
	WaitsForBlockedStreams bool
	// OnShed, if set, is called after the flow of a client was closed for lack of CPU time, or that of a relay for Loop.LimitHeldBytes.
	OnShed func()
	// OnStall, if set, is called when a write has been blocked for StallTimeout. It must close the flow or the session.
	OnStall func()
}

// Flow schedules the outgoing group streams of one subscription.
type Flow struct {
	session        *Session
	config         FlowConfig
	number         uint64    // In the order of creation.
	streams        []*Stream // Those whose output has not ended, by sequence.
	initialStreams [2]*Stream
	newestSequence uint64 // Of all streams so far.

	turnNumber    uint64
	turnBytes     int
	turnTime      time.Duration
	begunStream   *Stream       // The last one that was left within its first frame, or nil.
	busyCount     int           // The busy streams of the last turn.
	holdDeadline  time.Duration // Until then the busy streams hold back the others.
	openingStream *Stream       // The last one of a turn that may be waiting for stream credit, or nil.
	// unconfirmedBytes were passed to a transport.EventSession since it last had to report their transmission.
	unconfirmedBytes    int
	largestPayloadBytes int // Of those that were queued within maxSharedBacklogBytes.

	isTurnRequested, wasTurnFull, hasEnded, isClosed bool
	flowSchedule

	payloadBytes     *atomic.Uint64 // Nil without SessionConfig.GetByteCounter.
	checkedBlocklist *blocklist.List
}

// NewFlow returns a flow without streams. It needs no closing while it has none.
func (s *Session) NewFlow(config FlowConfig) *Flow {
	if config.Scope == nil {
		config.Scope = &s.priorities
	}
	s.loop.scheduler.flowCount++
	f := &Flow{session: s, config: config, turnBytes: turnBytes, number: s.loop.scheduler.flowCount}
	if f.streams = f.initialStreams[:0]; s.config.GetByteCounter != nil {
		f.payloadBytes = s.config.GetByteCounter(config.Broadcast)
	}
	return f
}

// SetOptions applies to the queued data too.
func (f *Flow) SetOptions(options FlowOptions) {
	f.setActive(false)
	f.config.FlowOptions = options
	f.updateSchedule()
}

// OpenGroup returns a unidirectional stream, to which the caller writes the stream type and header. It is opened in its
// first turn, so one that ends earlier costs no packet. sequence orders it in the flow. observer may be nil.
func (f *Flow) OpenGroup(sequence uint64, observer WriteObserver) *Stream {
	stream := f.session.newOutgoingStream(transport.PriorityMedia)
	f.AdoptStream(stream, sequence, observer)
	return stream
}

// AdoptStream schedules the output of stream as that of a group. Nothing has been written to it yet.
func (f *Flow) AdoptStream(stream *Stream, sequence uint64, observer WriteObserver) {
	out, now := &stream.output, f.session.loop.now
	if f.isClosed {
		stream.CancelWrite(transport.CodeCancelled)
		return
	}
	out.flow, out.sequence, out.observer, out.successorTime = f, sequence, observer, now
	out.copied.items, out.chunks.items = out.initialCopied[:0], out.initialChunks[:0]
	index := f.findStreamsAfter(sequence)
	if sequence >= f.newestSequence {
		for _, previous := range slices.Backward(f.streams) {
			if previous.output.sequence == sequence || previous.output.successorTime != Never {
				break
			}
			previous.output.successorTime = now
		}
		f.newestSequence, out.successorTime = sequence, Never
	}
	f.streams = slices.Insert(f.streams, index, stream)
}

func (f *Flow) findStreamsAfter(sequence uint64) (index int) {
	return sort.Search(len(f.streams), func(index int) bool { return f.streams[index].output.sequence > sequence })
}

// RequestTurn asks for one call of FlowConfig.OnTurn.
func (f *Flow) RequestTurn() {
	if !f.isTurnRequested && !f.isClosed {
		f.isTurnRequested = true
		f.updateSchedule()
	}
}

// Close resets all streams of the flow. No handler is called afterwards.
func (f *Flow) Close(code transport.ErrorCode) {
	f.isClosed, f.isTurnRequested = true, false
	f.stopAwaitingSpace()
	for len(f.streams) > 0 {
		f.streams[len(f.streams)-1].CancelWrite(code)
	}
	f.updateSchedule()
}

func (f *Flow) removeStream(stream *Stream) {
	index := f.findStreamsAfter(stream.output.sequence) - 1
	for f.streams[index] != stream {
		index--
	}
	f.streams = slices.Delete(f.streams, index, index+1)
	f.updateSchedule()
}

func (f *Flow) countBusyStream(stream *Stream, isBusy bool) {
	now := f.session.loop.now
	if !isBusy {
		if f.openingStream == stream {
			f.openingStream = nil
		}
		if stream.output.turnNumber == f.turnNumber {
			if f.busyCount--; f.busyCount == 0 {
				f.creditQueueWait(now - f.turnTime)
				f.resizeTurn(now - f.turnTime)
			}
		}
		return
	}
	f.busyCount, stream.output.turnNumber = f.busyCount+1, f.turnNumber
	if f.holdDeadline = now + holdTimeout; stream.output.isInFirstFrame() {
		f.holdDeadline = now + firstFrameTimeout
	}
}

// resizeTurn follows a turn that took duration. Smaller turns would make a shortage of CPU time worse.
func (f *Flow) resizeTurn(duration time.Duration) {
	switch {
	case duration <= turnDuration/2:
		f.turnBytes = min(f.turnBytes+minTurnBytes/4, turnBytes)
	case duration > turnDuration && !f.session.loop.isShortOfCPU():
		f.turnBytes = max(int(time.Duration(f.turnBytes)*turnDuration/duration), minTurnBytes)
	}
}

func (out *streamOutput) isInFirstFrame() bool {
	return out.sentBytes > 0 && (out.sentBytes < out.firstFrameEnd || out.isBusy && out.writeOffset < out.firstFrameEnd)
}

// isWriting reports whether the transport is still sending the flow's last turn.
func (f *Flow) isWriting() bool { return f.busyCount > 0 && f.session.loop.now < f.holdDeadline }

func (f *Flow) canSend(stream *Stream) bool {
	return stream.output.canSend() && (stream.isOpened || f.openingStream == nil)
}

// selectStream returns the stream to send next, or nil.
func (f *Flow) selectStream() *Stream {
	if begun := f.begunStream; begun != nil && begun.output.isInFirstFrame() && f.canSend(begun) {
		return begun
	}
	oldestIndex := slices.IndexFunc(f.streams, f.canSend)
	if oldestIndex < 0 {
		return nil
	}
	oldest := f.streams[oldestIndex]
	if f.config.Order == OrderOldestFirst || f.session.loop.now-oldest.output.pendingSince < congestionDelay {
		return oldest
	}
	for _, stream := range slices.Backward(f.streams) {
		if f.config.Order == OrderNewestThenOldest && stream.output.successorTime != Never {
			break
		} else if f.canSend(stream) {
			return stream
		}
	}
	return oldest
}

// runTurn passes about turnBytes to the transport.
func (f *Flow) runTurn() (cost int) {
	l := f.session.loop
	f.expireGroups()
	if freeBytes := f.getFreeBytes(); f.isTurnRequested && freeBytes > 0 {
		f.isTurnRequested = false
		if f.lacksPayloadSpace() {
			f.AwaitPayloadSpace()
		} else {
			f.config.OnTurn(freeBytes)
		}
	}
	f.turnNumber, f.busyCount, f.turnTime = f.turnNumber+1, 0, l.now
	var lastCall *blockingStream
	var openingStream *Stream
	remainingBytes := f.turnBytes
	for remainingBytes > 0 {
		stream := f.selectStream()
		if stream == nil {
			break
		}
		wasOpened, byteCount := stream.isOpened, min(stream.output.unsentBytes, remainingBytes)
		remainingBytes, cost = remainingBytes-byteCount-writeOverheadBytes, cost+1+byteCount/bytesPerCost
		if f.session.config.IsClient {
			l.scheduler.clientBytes += uint64(byteCount)
		}
		call := stream.sendData(byteCount, f.addUnconfirmedBytes(byteCount+writeOverheadBytes))
		if stream.output.isInFirstFrame() {
			f.begunStream = stream
		}
		if call == nil {
			continue
		}
		if !wasOpened {
			openingStream = stream
		}
		if lastCall == nil {
			l.executor.addCall(call)
		} else {
			lastCall.write.next = call // One worker opens the streams in order.
		}
		lastCall = call
	}
	if openingStream != nil && openingStream.output.isBusy {
		f.openingStream = openingStream
	}
	if f.wasTurnFull = remainingBytes <= 0; f.wasTurnFull && lastCall != nil {
		lastCall.write.signals |= signalUrgent
	}
	return cost
}

// getFreeBytes returns the part of a turn that the queued data leaves, or at most 0.
func (f *Flow) getFreeBytes() int {
	if f.openingStream != nil && !slices.ContainsFunc(f.streams, f.holdsStreamCredit) {
		return 0 // Further groups would only wait for stream credit too, each with its own memory.
	}
	freeBytes := f.turnBytes
	for index := 0; index < len(f.streams) && freeBytes > 0; index++ {
		if out := &f.streams[index].output; out.canSend() {
			freeBytes -= out.unsentBytes + writeOverheadBytes
		} else if out.isBusy && f.config.WaitsForBlockedStreams {
			return 0
		}
	}
	return freeBytes
}

// holdsStreamCredit reports whether stream keeps its credit until a further turn has finished it.
func (f *Flow) holdsStreamCredit(stream *Stream) bool {
	return stream.isOpened && stream != f.openingStream && !stream.output.isFinished
}

func (f *Flow) addUnconfirmedBytes(byteCount int) (needsNotification bool) {
	if f.unconfirmedBytes += byteCount; f.unconfirmedBytes < f.turnBytes {
		return false
	}
	f.unconfirmedBytes = 0
	return true
}

// hasWork reports whether a turn would have an effect.
func (f *Flow) hasWork() bool {
	return slices.ContainsFunc(f.streams, f.canSend) || f.isTurnRequested && f.getFreeBytes() > 0
}

func (f *Flow) isStalled(stream *Stream) bool {
	return stream.output.isBusy && f.session.loop.now-stream.output.writeTime >= StallTimeout
}

// expireGroups applies MaxLatency. The time counts from when the data was there to be sent, so the groups that a reroute has delayed still arrive.
func (f *Flow) expireGroups() {
	if f.config.MaxLatency == 0 {
		return
	}
	var expired []*Stream
	now := f.session.loop.now
	for _, stream := range f.streams {
		out := &stream.output
		isProtected := out.isInFirstFrame() && now-out.writeTime < firstFrameTimeout
		if out.isPending() && !isProtected && now-max(out.pendingSince, out.successorTime) >= f.config.MaxLatency {
			expired = append(expired, stream)
		}
	}
	for _, stream := range expired {
		if !stream.output.isClosed {
			stream.CancelWrite(transport.CodeGroupTooOld)
			stream.reportWriteEnd(ErrExpired)
		}
	}
}
