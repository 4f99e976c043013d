package forward

import (
	"context"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// handlerProgress is the position of a local Subscription in a group. Frames wait for a slow handler in
// the cache. In their streams they would use up the connection's flow control credit, and block its other streams.
type handlerProgress struct {
	deliveredOffset int
	isPending       bool // The group is in Subscription.pendingGroups.
	pendingSince    time.Time

	// The fields below belong to the goroutine that runs deliverFrames.
	deliveredFrameCount int
	partialFrame        []byte
}

// queueGroupLocked adds g to the pending groups if it has new bytes, and reports whether it did.
func (s *Subscription) queueGroupLocked(g *group) bool {
	if g.isPending || g.deliveredOffset >= g.endOffset {
		return false
	}
	index, _ := searchGroups(s.pendingGroups, g.sequence)
	s.pendingGroups = slices.Insert(s.pendingGroups, index, g)
	g.isPending, g.pendingSince = true, g.activityTime
	if s.firstDataTime.IsZero() {
		s.firstDataTime = g.activityTime
	}
	s.recordStartLocked(g.sequence + 1)
	return true
}

func (s *Subscription) startDeliveryLocked() {
	if !s.isDelivering {
		s.isDelivering = true
		go s.deliverFrames()
	}
}

// deliverProducedGroup runs the handler on the goroutine of a Producer in this process.
func (s *Subscription) deliverProducedGroup(g *group) {
	s.track.broadcast.mutex.Lock()
	isFirst := s.queueGroupLocked(g) && !s.isDelivering
	s.isDelivering = s.isDelivering || isFirst
	s.track.broadcast.mutex.Unlock()
	if isFirst {
		s.deliverFrames()
	}
}

// dropExpiredGroupsLocked drops the superseded groups that have waited for maxClientLag. An ending track has no newer frames to reach.
func (s *Subscription) dropExpiredGroupsLocked(now time.Time) {
	for len(s.pendingGroups) > 0 && s.track.isLiveLocked() {
		g := s.pendingGroups[0]
		if !g.isLaterThan(maxClientLag, g.pendingSince, now) {
			return
		}
		s.removeFirstGroupLocked()
		s.track.abandonGroupLocked(g, transport.CodeGroupTooOld)
	}
}

func (s *Subscription) removeFirstGroupLocked() {
	s.pendingGroups[0].isPending = false
	if s.pendingGroups[0] = nil; len(s.pendingGroups) == 1 {
		s.pendingGroups = s.pendingGroups[:0] // A handler that keeps up causes no allocation.
	} else {
		s.pendingGroups = s.pendingGroups[1:]
	}
}

// deliverFrames passes the pending groups to the handler, oldest first, and then the result of a closed track.
func (s *Subscription) deliverFrames() {
	mutex := &s.track.broadcast.mutex
	mutex.Lock()
	for !s.isCancelled.Load() {
		if !s.hasReportedLoss && !s.track.lostGroups.isEmpty() && s.handler.OnLoss != nil {
			s.hasReportedLoss = true
			mutex.Unlock()
			s.handler.OnLoss()
			mutex.Lock()
		}
		if s.dropExpiredGroupsLocked(time.Now()); len(s.pendingGroups) == 0 {
			break
		}
		g := s.pendingGroups[0]
		data := g.getBytes(g.deliveredOffset)
		if g.deliveredOffset += len(data); len(data) == 0 || g.deliveredOffset == g.endOffset {
			s.removeFirstGroupLocked()
		}
		s.backlogTime, s.backlogSequence = g.pendingSince, g.sequence
		current := &s.track.production
		template := Frame{PublicationID: s.track.key.publicationID, ProductionID: current.id, IsResent: current.resentStartGroup != 0, Group: g.sequence}
		mutex.Unlock()
		s.deliverCompleteFrames(g, data, template)
		mutex.Lock()
	}
	s.backlogTime = time.Time{}
	isClosed := s.track.isClosed
	if s.isDelivering = isClosed; isClosed {
		s.pendingGroups = nil
	}
	mutex.Unlock()
	if isClosed && s.handler.OnEnd != nil {
		s.handler.OnEnd(s.getResult())
	}
}

// getResult returns the argument of OnEnd. Close may have discarded frames of a track that had ended.
func (s *Subscription) getResult() error {
	if s.isCancelled.Load() {
		return context.Canceled
	}
	return s.result
}

func (s *Subscription) deliverCompleteFrames(g *group, data []byte, template Frame) {
	if len(g.partialFrame) == 0 {
		g.partialFrame = data // It has no spare capacity, so an append copies it.
	} else {
		g.partialFrame = append(g.partialFrame, data...)
	}
	for len(g.partialFrame) > 0 && !s.isCancelled.Load() {
		frame := template
		frame.Index = g.deliveredFrameCount
		byteCount, err := v1.ParseFrame(g.partialFrame, &frame.Payload)
		if err != nil {
			return
		}
		g.partialFrame = g.partialFrame[byteCount:]
		g.deliveredFrameCount++
		s.handler.OnFrame(frame)
	}
	g.partialFrame = nil
}
