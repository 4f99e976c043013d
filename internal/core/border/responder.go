package border

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A route from the mesh is verified by its responder, the last relaymesh relay on it. The link subscribes to one table track
// per responder, by way of a carrier: a name whose route leads there. When moq-relay changes the carrier's route, it continues the
// open group at the same frame index, so the track stalls. The link then subscribes again beside it, with one carrier after another.

const (
	// overdueDuration allows the next report of a chain to be retransmitted.
	overdueDuration = maxReportInterval + 7*PollInterval
	// A track dates its reports too early by the time that its SUBSCRIBE took. It is renewed
	// at intervals that double within these bounds, and all tracks share the least such error.
	minRenewalInterval = 2 * timing.Tick
	maxRenewalInterval = 2 * time.Minute
	// clockDriftDivisor allows two clocks to differ in rate by 500 ppm.
	clockDriftDivisor = 2000
	// clockEpochShift gives ranges of 13 days, which separate the random offsets of a responder's links and processes.
	clockEpochShift = 40
)

// responder is a relaymesh relay behind the external relay.
type responder struct {
	id     uint64
	claims orderedSet[*claim] // Those whose hint leads to it.
	usedAt timing.Time        // When it last had one.
	// track is the latest one that it has answered, or nil.
	track           *TableTrack
	carrierPosition int // In claims.
	// A subscription is due from renewAt, but follows the previous one no sooner than retryAt.
	renewAt, retryAt timing.Time
	renewalInterval  time.Duration

	// The responder's clock read referenceMicroseconds at referenceTime or later.
	referenceMicroseconds uint64
	referenceTime         timing.Time
}

type followerState struct {
	responders []*responder
	// pendingTracks have had no answer.
	pendingTracks []*TableTrack
}

func (l *Link) isOverdue(confirmedAt timing.Time) bool {
	return l.table.GetTime()-confirmedAt > overdueDuration
}

func (l *Link) getResponder(id uint64) *responder {
	index := slices.IndexFunc(l.responders, func(r *responder) bool { return r.id == id })
	if index < 0 {
		index = len(l.responders)
		l.responders = append(l.responders, &responder{id: id, usedAt: l.table.GetTime(), renewalInterval: minRenewalInterval})
	}
	return l.responders[index]
}

// setResponder accepts 0 for none.
func (l *Link) setResponder(c *claim, id uint64) {
	if c.responder != nil && c.responder.id != id {
		c.responder.claims.removeMember(c)
		c.responder = nil
	}
	if c.responder == nil && id != 0 {
		c.responder = l.getResponder(id)
		c.responder.claims.addMember(c)
		if t := c.responder.track; t != nil {
			t.renewEntry(t.entries[c.key])
		}
	}
}

func (l *Link) reviewResponders() {
	now := l.table.GetTime()
	l.pendingTracks = slices.DeleteFunc(l.pendingTracks, func(t *TableTrack) bool { return t.isClosed || t.responder != nil })
	l.responders = slices.DeleteFunc(l.responders, func(r *responder) bool {
		if len(r.claims.members) > 0 {
			if r.usedAt = now; now >= r.retryAt && (now >= r.renewAt || !l.hasWorkingTrack(r)) {
				l.subscribeTableTrack(r)
			}
			return false
		}
		if r.track == nil {
			return true
		}
		// The report of an end can follow the Ended. Once it has arrived, the responder waits for the track to close.
		if r.track.hasCarrierEnded && !r.track.awaitsEnds(nil) || l.isOverdue(r.usedAt) {
			r.track.closeStream()
		}
		return r.track.isClosed
	})
}

// hasWorkingTrack is false once the external relay may move or end the track with its carrier.
func (l *Link) hasWorkingTrack(r *responder) bool {
	t := r.track
	return t != nil && !t.isClosed && !l.isOverdue(t.reportedAt) && t.carrier.responder == r && !l.isOverdue(t.carrier.confirmedAt)
}

func (l *Link) subscribeTableTrack(r *responder) {
	carrier, id := l.selectCarrier(r), l.allocateSubscribeID()
	t := newTableTrack(l, carrier)
	t.Request = v1.Subscribe{
		ID: id, Broadcast: carrier.broadcast.name, Options: v1.Options{Priority: math.MaxUint8},
		Track: fmt.Sprintf(trackFormat, allPublications, l.table.GetRelayID(), l.config.Seed+id),
	}
	r.retryAt = getNextPoll(l.table.GetTime(), getRequestInterval(len(r.claims.members)/nameQueryCost))
	l.pendingTracks = append(l.pendingTracks, t)
	l.addRequest(&t.request, l.config.Transport.OpenTableTrack(t), evidenceTimeout)
}

// selectCarrier returns the next claim that the responder has just confirmed, or else the next one.
func (l *Link) selectCarrier(r *responder) *claim {
	claims := r.claims.members
	for range len(claims) + 1 {
		if r.carrierPosition = (r.carrierPosition + 1) % len(claims); !l.isOverdue(claims[r.carrierPosition].confirmedAt) {
			break
		}
	}
	return claims[r.carrierPosition]
}

// adoptTrack makes t the track of the relay that has answered it, which need not be the one that the carrier's hint names.
func (l *Link) adoptTrack(t *TableTrack, responderID uint64) {
	r := l.getResponder(responderID)
	t.responder, t.predecessor, r.track = r, r.track, t
	for _, other := range l.pendingTracks {
		if other.responder == nil && other.carrier.responder == r {
			other.closeStream()
		}
	}
	r.renewAt, r.renewalInterval = l.table.GetTime()+r.renewalInterval, min(2*r.renewalInterval, maxRenewalInterval)
	if t.carrier.responder != r && !t.carrier.isRemoved() {
		l.sendUrgentQuery(t.carrier.broadcast)
	}
}

// dateReport returns a time at or after which a live report was sent, given that its subscription was sent at subscribedAt.
func (r *responder) dateReport(live report, subscribedAt, now timing.Time) timing.Time {
	microseconds, sentAt := live.getClockMicroseconds(), timing.Never
	if microseconds>>clockEpochShift == r.referenceMicroseconds>>clockEpochShift && r.referenceMicroseconds != 0 {
		duration := time.Duration(microseconds-r.referenceMicroseconds) * time.Microsecond
		sentAt = r.referenceTime + duration - duration.Abs()/clockDriftDivisor
	}
	// A time in the future means that this relay's clock has stood still.
	if sampledAt := min(subscribedAt+live.elapsed-live.elapsed/clockDriftDivisor, now); sampledAt > sentAt || sentAt > now {
		sentAt, r.referenceTime, r.referenceMicroseconds = sampledAt, sampledAt, microseconds
	}
	return sentAt
}
