package media

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
)

// Delivery is a record to send.
type Delivery struct {
	Subscription SubscriptionID
	Record       Record
	Priority     uint8 // The subscription's.
	// IsLastOfGroup means that nothing else of the group of Record.Range.Start is requested now, so its stream can be finished.
	IsLastOfGroup bool
}

// maxRequestedRanges limits the time and memory that requests can cost. Beyond it, a subscriber also gets the records between its ranges.
const maxRequestedRanges = 32

// Subscription is a neighbor's reader.
type Subscription struct {
	reader
	session *Session
	id      SubscriptionID
	onReady func()
	// busyTime is the Node.getTimelyTime since which it has had records to take and a congested link.
	busyTime timing.Time
}

func (s *Session) addSubscription(id SubscriptionID, r *replica) *Subscription {
	b := &Subscription{session: s, id: id}
	b.owner, s.subscriptions[id], s.lastSubscriptionID = b, b, max(s.lastSubscriptionID, id)
	b.attachTo(r)
	return b
}

func (s *Session) handleRequest(message Request) error {
	b := s.subscriptions[message.Subscription]
	switch {
	case b == nil && message.Subscription <= s.lastSubscriptionID:
		return nil // The request has crossed a Reset.
	case b == nil:
		b = s.addSubscription(message.Subscription, s.node.openTrack(message.Track).openReplica(message.Log))
		if w := b.replica.writer; w != nil && len(message.Ranges) == 0 {
			w.handleReturn()
		}
	case b.replica.header.ID != message.Log || b.replica.track.key != message.Track:
		return fmt.Errorf("request changes the track or the log of subscription %d", b.id)
	}
	b.hasReported = b.hasReported || b.replica.hasEnded() && (len(message.Ranges) > 0 || message.Preferences == b.preferences)
	b.publication, b.preferences = message.Publication, message.Preferences
	b.replica.track.requestReview()
	b.replica.reportLateLoss(message)
	if !s.node.isRelay() && b.replica.writer == nil {
		b.handleUnavailable(Unavailable{Ranges: message.Ranges})
		return nil
	}
	if len(message.Ranges) == 0 {
		b.progressTime = s.node.now
	}
	maxCount := max(len(b.pending), maxRequestedRanges)
	if b.addRanges(message.Ranges...); len(b.pending) > maxCount {
		b.pending.limitByMerging(maxCount)
		b.pending = slices.Clone(b.pending)
	}
	return nil
}

// TakeDelivery returns a subscription's next record. Call it only when the transport can send. It does not allocate.
// The records of a group follow each other without a gap, unless the neighbor has requested it in parts.
func (s *Session) TakeDelivery(id SubscriptionID) (delivery Delivery, isFound bool) {
	return s.subscriptions[id].TakeDelivery()
}

// AttachSubscription returns an open subscription of the neighbor, or nil. It spares a lookup per record:
// onReady replaces SessionConfig.OnDeliveryReady for it, and is called at once if records may be waiting.
func (s *Session) AttachSubscription(id SubscriptionID, onReady func()) *Subscription {
	b := s.subscriptions[id]
	if b != nil {
		if b.onReady = onReady; b.isReady {
			onReady()
		}
	}
	return b
}

// TakeDelivery is Session.TakeDelivery. b may be nil or have ended.
func (b *Subscription) TakeDelivery() (delivery Delivery, isFound bool) {
	return b.TakeDeliveryUpTo(MaxObjectBytes)
}

// IsReady reports whether b, which may be nil, still has a record after TakeDeliveryUpTo has found none. No callback follows for that.
func (b *Subscription) IsReady() bool { return b != nil && b.replica != nil && b.isReady }

// TakeDeliveryUpTo leaves a record whose payload exceeds maxPayloadBytes in the cache.
func (b *Subscription) TakeDeliveryUpTo(maxPayloadBytes int) (delivery Delivery, isFound bool) {
	if b == nil || b.replica == nil {
		return Delivery{}, false
	}
	record, isFound := b.takeRecordUpTo(maxPayloadBytes)
	if !isFound {
		return Delivery{}, false
	}
	return Delivery{b.id, record, b.preferences.Priority, !b.isGroupPending(record.Range.Start.Group)}, true
}

// IsGroupPending reports whether a subscription of the neighbor awaits any position of group. That can become false without
// Delivery.IsLastOfGroup when this side sends a RecordEnd, an Unavailable or a Reset, or receives a Cancel.
func (s *Session) IsGroupPending(id SubscriptionID, group uint64) bool {
	return s.HasSubscription(id) && s.subscriptions[id].isGroupPending(group)
}

// HasSubscription reports whether id is an open subscription of the neighbor.
func (s *Session) HasSubscription(id SubscriptionID) bool { return s.subscriptions[id] != nil }

// ResetSubscription ends one of the neighbor's subscriptions with code.
func (s *Session) ResetSubscription(id SubscriptionID, code uint64) {
	if b := s.subscriptions[id]; b != nil {
		b.handleReset(code)
	}
}

func (b *Subscription) isGroupPending(group uint64) bool {
	return b.pending.Overlaps(makeGroupRange(group))
}

func (b *Subscription) removeSubscription(cause departure) {
	b.detachFromReplica(cause)
	delete(b.session.subscriptions, b.id)
}

func (b *Subscription) handleReady() {
	if b.busyTime = b.replica.node.getTimelyTime(); b.onReady != nil {
		b.onReady()
	} else if b.session.config.OnDeliveryReady != nil {
		b.session.config.OnDeliveryReady(b.id)
	}
}

func (b *Subscription) getBusyDuration() time.Duration {
	now, isCongested := b.replica.node.getTimelyTime(), b.session.config.IsLinkCongested
	if !b.isReady || isCongested == nil || !isCongested(b.id) {
		b.busyTime = now
	}
	return now - b.busyTime
}

func (b *Subscription) handleUnavailable(message Unavailable) {
	message.Subscription = b.id
	for message.Ranges = range slices.Chunk(message.Ranges, MaxRanges) {
		b.session.sendMessage(message)
		message.HasObject = false
	}
}

func (b *Subscription) handleProgress() { b.session.sendMessage(Progress{b.id}) }

func (b *Subscription) handleReset(code uint64) {
	b.session.sendMessage(Reset{Subscription: b.id, Code: code})
	b.removeSubscription(departure{lingerEnd: b.session.node.now})
}
