package link

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/timing"
)

const (
	// quantumBytes is the announce input or output of one task.
	quantumBytes = 8 << 10
	// maxRoutineBytes of announce output fit into the packet of a heartbeat.
	maxRoutineBytes = 1 << 10
)

// announceState has offsets into the two announce streams.
type announceState struct {
	window
	producedOffset  uint64
	confirmedOffset uint64 // The peer has applied this much.
	blockedAt       timing.Time
	isBlocked       bool // The transport takes no output.

	consumedOffset uint64
	reportedOffset uint64 // The consumedOffset of the last control frame.
	expectedOffset uint64 // The peer says that it has produced this much.
}

func (l *Link) readAnnounce() (int, error) {
	data := l.config.Transport.PeekAnnounce()
	byteCount, err := l.translator.HandleMessages(data, quantumBytes)
	if err != nil {
		return 0, fmt.Errorf("announce stream: %w", err)
	}
	if (byteCount >= quantumBytes || l.table.HasSpentClaimBudget()) && byteCount < len(data) {
		l.HandleAnnounceReadable()
	}
	l.config.Transport.DiscardAnnounce(byteCount)
	l.consumedOffset += uint64(byteCount)
	l.applyProofs()
	if l.consumedOffset-l.reportedOffset >= baseWindowBytes/2 {
		l.requestFrame()
	}
	if l.translator.HasUpdates(claims.ClassStarts) {
		l.queueTask(TaskWriteAnnounce + Task(claims.ClassStarts))
	}
	return byteCount, nil
}

// HandleWritable is called when Transport.GetAnnounceCredit may have risen.
func (l *Link) HandleWritable() {
	if l.translator == nil {
		return
	}
	for class := range claims.ClassCount {
		if l.translator.HasUpdates(class) {
			l.queueTask(TaskWriteAnnounce + Task(class))
		}
	}
}

func (l *Link) writeAnnounce(class claims.Class) int {
	credit := l.config.Transport.GetAnnounceCredit()
	if !l.isBlocked {
		l.blockedAt = l.clock.Now
	}
	if l.isBlocked = credit <= 0; l.isBlocked || l.getWindowCredit(class) <= 0 {
		return 0
	}
	output := l.translator.AppendUpdates(l.buffers.output[:0], class, min(credit, quantumBytes))
	if l.buffers.output = output; len(output) > 0 {
		// The deferred ends of a tick only confirm what the live sets have said.
		l.config.Transport.SetRoutine(class == claims.ClassBulk && l.isHeartbeatDue && len(output) < maxRoutineBytes)
		l.config.Transport.SendAnnounce(output)
		l.config.Transport.SetRoutine(false)
	}
	l.producedOffset += uint64(len(output))
	if l.translator.HasUpdates(class) {
		l.queueTask(TaskWriteAnnounce + Task(class))
	}
	return len(output)
}

// HasOutput reports whether updates are waiting to be sent to a peer that responds.
func (l *Link) HasOutput() bool {
	if l.isClosed || l.isSuspended || l.translator == nil {
		return false
	}
	for class := range claims.ClassCount {
		if l.translator.HasUpdates(class) {
			return true
		}
	}
	return false
}

// IsPeerBusy reports whether the peer is overloaded, or has sent over half of baseWindowBytes that have not been applied.
// The last report of a peer that has fallen silent does not count, since it would keep this relay from seeking another route.
func (l *Link) IsPeerBusy() bool {
	return !l.isSuspended && l.clock.Now-l.heartbeatAt-l.getExtension() < timing.AcknowledgementTimeout-timing.Tick &&
		(l.isPeerOverloaded || l.expectedOffset > l.consumedOffset+baseWindowBytes/2)
}
