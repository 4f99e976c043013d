package relay

import (
	"maps"
	"time"

	"github.com/relaymesh/relaymesh/internal/media"
	"github.com/relaymesh/relaymesh/internal/transport"
)

const (
	// MaxLinkSubscriptions limits the subscriptions in each direction of a link between relays.
	MaxLinkSubscriptions = 250_000
	// MaxDuplicateSubscriptions limits the subscriptions of one session to one track.
	MaxDuplicateSubscriptions = 1024
	// refusalDuration is how long a track refuses new clients after it has shed one.
	refusalDuration = 250 * time.Millisecond
)

// refusalReason is why a subscription is refused or shed.
type refusalReason int

const (
	refusalSessionLimit refusalReason = iota
	refusalDuplicateLimit
	refusalUpstreamLimit
	refusalMemory
	refusalCPU
	refusalShed
	refusalReasonCount
)

var refusalLabels = [refusalReasonCount]string{"session_limit", "duplicate_limit", "upstream_limit", "memory", "cpu", "cpu_shed"}

// recordRefusal returns the code for the subscriber.
func (h *mediaHub) recordRefusal(reason refusalReason, track media.Track) transport.ErrorCode {
	h.counts.refusalCounts[reason]++
	h.relay.logLimited("refused or shed a subscription", "reason", refusalLabels[reason], "name", track.Broadcast)
	if reason == refusalShed {
		h.recordShedTime(track)
	}
	if reason < refusalMemory {
		return transport.CodeLimitExceeded
	}
	return transport.CodeOverloaded
}

func (h *mediaHub) recordShedTime(track media.Track) {
	const cleanupInterval = 1024 // In sheddings.
	if h.counts.refusalCounts[refusalShed]%cleanupInterval == 0 {
		maps.DeleteFunc(h.shedTimes, func(track media.Track, _ time.Duration) bool { return !h.hasJustShed(track) })
	}
	h.shedTimes[track] = h.loop.GetTime()
}

func (h *mediaHub) hasJustShed(track media.Track) bool {
	shedTime, hasShed := h.shedTimes[track]
	return hasShed && h.loop.GetTime()-shedTime < refusalDuration
}

func (h *mediaHub) hasMemory(class admissionClass) bool {
	h.readOtherUsage(0)
	h.memory.countNewTracks(h.node.GetStatistics())
	return h.memory.getTotal().hasCapacityFor(class)
}

func (c mediaCounts) getRefusalsByLabel() map[string]uint64 {
	counts := map[string]uint64{}
	for reason, label := range refusalLabels {
		counts[label] = c.refusalCounts[reason]
	}
	return counts
}

// admitSubscription counts a subscription of the remote side until releaseSubscription, or returns the code of its refusal.
func (s *mediaSession) admitSubscription(track media.Track, class admissionClass) (code transport.ErrorCode, isAdmitted bool) {
	switch h := s.hub; {
	case h.relay.isBlocked(track.GetNamespace()):
		return transport.CodeUnauthorized, false
	case !h.hasMemory(class):
		return h.recordRefusal(refusalMemory, track), false
	case !s.isRelay && h.hasJustShed(track):
		return h.recordRefusal(refusalCPU, track), false
	case s.countSubscriptions() >= s.maxSubscriptions:
		return h.recordRefusal(refusalSessionLimit, track), false
	case s.duplicateCounts[track] >= MaxDuplicateSubscriptions:
		return h.recordRefusal(refusalDuplicateLimit, track), false
	}
	s.addSubscriptions(track, 1)
	return 0, true
}

// HandleShed counts a subscription of the remote side whose flow the loop has closed.
func (s *mediaSession) HandleShed(track media.Track) {
	if s.isRelay {
		s.hub.recordRefusal(refusalMemory, track)
	} else {
		s.hub.recordRefusal(refusalShed, track)
	}
}

func (s *mediaSession) releaseSubscription(track media.Track) { s.addSubscriptions(track, -1) }

func (s *mediaSession) addSubscriptions(track media.Track, count int) {
	if s.duplicateCounts[track] += count; s.duplicateCounts[track] == 0 {
		delete(s.duplicateCounts, track)
	}
	s.subscriptionCount.Add(int64(count))
	s.hub.memory.subscriptionBytes += count * (s.subscriptionBytes + 2*(len(track.Broadcast)+len(track.Name)))
	if s.isRelay {
		s.hub.counts.peerSubscriptionCount += count
	} else {
		s.activity.AddSubscriptions(track.Broadcast, count)
	}
}

// countSubscriptions returns how many the remote side holds. It is safe for concurrent use, and accepts nil.
func (s *mediaSession) countSubscriptions() int {
	if s == nil {
		return 0
	}
	return int(s.subscriptionCount.Load())
}
