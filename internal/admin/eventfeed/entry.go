package eventfeed

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/publisher"
	"github.com/relaymesh/relaymesh/internal/events"
)

// maxDepartedIDs bounds the gate of a name that restarts without a pause. It exceeds the restarts by which a counted stream can lag.
const maxDepartedIDs = 64

type publication struct {
	id, originID uint64
	run          publisher.Run
	origin       string
}

func (p publication) equals(other publication) bool {
	return p.id == other.id && p.originID == other.originID
}

// claim is the latest event of a name in one stream.
type claim struct {
	publication
	stream *stream
	cause  string
	// time is events.Event.Time. receivedAt is zero for the start of a snapshot.
	time, receivedAt time.Time
}

func newClaim(s *stream, event events.Event, receivedAt time.Time) claim {
	return claim{publication{event.PublicationID, event.OriginID, event.Run, event.Origin}, s, event.Cause, event.Time, receivedAt}
}

func (c claim) createEvent(eventType, name string) events.Event {
	return events.Event{Type: eventType, Name: name, Cause: c.cause, Time: c.time, Origin: c.origin, OriginID: c.originID, PublicationID: c.id, Run: c.run}
}

// gate follows the end or the move of a name. It keeps a relay that lacks the change from undoing it, until that relay must have caught up.
type gate struct {
	setAt time.Time
	// reporter is the stream that had the change, or nil.
	reporter    *stream
	cause       string
	maxID       uint64
	departedIDs []uint64
	// endedRun is that of the latest departure or takeover.
	endedRun publisher.Run
}

// hasExpired takes the time up to which a stream is complete.
func (g *gate) hasExpired(completeUntil time.Time) bool {
	return g == nil || completeUntil.Sub(g.setAt) >= endPropagation
}

// admitsClaim reports whether c is evidence from after the change.
func (g *gate) admitsClaim(c *claim) bool {
	switch {
	case g == nil || g.hasExpired(c.stream.completeUntil) && !c.stream.isResuming:
		return true
	case slices.Contains(g.departedIDs, c.id):
		return false
	case c.stream == g.reporter && !c.receivedAt.Before(g.setAt):
		return true
	case (g.cause == events.CauseDeparture || g.cause == events.CauseTakeover) && (c.cause == events.CauseMove || c.cause == CauseResync) && c.run.Continues(g.endedRun):
		return false // The end of a publisher that moves applies to both of its publications.
	case g.cause == events.CauseDeparture && c.cause == events.CauseTakeover && c.stream.completeUntil.Before(g.setAt):
		return false // The stream has not reached the departure, and the successor may have left before that.
	}
	isRestart := c.cause == events.CauseRecovery || c.cause == events.CauseFailover || g.cause == events.CauseTimeout
	return c.id > g.maxID || isRestart && !c.receivedAt.Before(g.setAt)
}

// entry is the state of one name.
type entry struct {
	// live is the publication of the last start or move that was output. It is zero after an end.
	live      publication
	startedAt time.Time
	// claims has the publication of each stream in which the name is live.
	claims []claim
	// reportedEnd is a recent end of live in one stream, while another still has the publication.
	reportedEnd *claim
	// absentSince is zero unless live is in no counted stream.
	absentSince time.Time
	gate        *gate
	// minorityTakeovers has the streams whose latest end is a takeover that most of the others lacked.
	minorityTakeovers []minorityTakeover
}

// minorityTakeover may be that of a relay that is cut off, and has yet to report its isolation. It ends nothing.
// The evidence for its successor can precede the end that is output later, so that start must come from another stream.
type minorityTakeover struct {
	stream     *stream
	receivedAt time.Time
}

func (e *entry) isLive() bool { return e.live.id != 0 }

// isFollowedBy reports whether the stream of c has caught up with the last start of e.live. If not, its end of that publication is an earlier one.
func (e *entry) isFollowedBy(c *claim) bool {
	return c.stream != nil && e.gate.admitsClaim(c) && !c.stream.completeUntil.Before(e.startedAt)
}

// takeClaim removes the claim of s. The result is zero if there is none.
func (e *entry) takeClaim(s *stream) (taken claim) {
	if index := slices.IndexFunc(e.claims, func(c claim) bool { return c.stream == s }); index >= 0 {
		taken = e.claims[index]
		e.claims = slices.Delete(e.claims, index, index+1)
	}
	return taken
}

// countLiveClaims returns the number of counted streams that have e.live. An overdue stream does not delay an end that another has reported.
func (e *entry) countLiveClaims() (count int) {
	for _, c := range e.claims {
		if c.stream.isCounted && c.equals(e.live) && (e.reportedEnd == nil || !c.stream.isOverdue()) {
			count++
		}
	}
	return count
}

func (e *entry) isClaimed() bool { return e.countLiveClaims() > 0 }

// hasMinorityTakeover is true until s has outlasted the lease of a successor that left before other relays had heard it.
func (e *entry) hasMinorityTakeover(s *stream) bool {
	return slices.ContainsFunc(e.minorityTakeovers, func(takeover minorityTakeover) bool {
		return takeover.stream == s && s.completeUntil.Sub(takeover.receivedAt) < endPropagation
	})
}

// recordDispute follows an end of e.live in one stream.
func (e *entry) recordDispute() {
	for _, c := range e.claims {
		if e.reportedEnd.cause == events.CauseTimeout && c.equals(e.live) {
			c.stream.disputedOriginID = c.originID
		}
	}
}

// selectClaim returns the newest publication that may start, or nil, and whether one is held back.
func (e *entry) selectClaim() (selected *claim, isGated bool) {
	for index := range e.claims {
		switch c := &e.claims[index]; {
		case !c.stream.isCounted || c.equals(e.live):
		case !e.gate.admitsClaim(c) || e.hasMinorityTakeover(c.stream):
			isGated = true
		case selected == nil || c.id > selected.id:
			selected = c
		}
	}
	return selected, isGated
}
