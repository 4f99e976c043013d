package check

import (
	"maps"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// moveLimit bounds the time without a session plus the round trip of the path, for a move that excuses no end.
// The rest of a lease covers the age of the last evidence, and the ticks that it has waited for on its way.
const moveLimit = 3 * time.Second

// applyMove continues the publisher that is at the event's relay, or that a stop or kill has removed there.
func (b *timelineBuilder) applyMove(eventIndex int, result *Result) {
	event := b.events[eventIndex]
	moved := &b.broadcasts[event.Broadcast]
	if _, isLive := b.livePublications[event.Relay][event.Broadcast]; isLive {
		b.endPublication(event.Broadcast, eventIndex)
	}
	predecessor := len(moved.publications) - 1
	for predecessor >= 0 && moved.publications[predecessor].origin != event.Relay {
		predecessor--
	}
	_, isOccupied := b.livePublications[event.To][event.Broadcast]
	if predecessor < 0 || isOccupied || moved.publications[predecessor].successor > 0 ||
		b.events[moved.publications[predecessor].endEvent].Type == trace.Unpublish {
		result.recordViolation(Violation{Kind: InvalidRun, Time: event.time, Name: b.workload.Names[event.Broadcast]},
			"a move needs a publisher at %q and none at %q", b.workload.Relays[event.Relay].Name, b.workload.Relays[event.To].Name)
		return
	}
	moved.changeEvents = append(moved.changeEvents, eventIndex)
	moved.publications[predecessor].successor = len(moved.publications)
	b.startPublication(event.To, eventIndex)
}

// startService records that the Go publishers of a stopped relay keep their sessions, and their leases, until they move or it exits.
func (b *timelineBuilder) startService(stop issuedEvent) {
	b.servedPublications[stop.Relay] = maps.Clone(b.livePublications[stop.Relay])
	exitTime := stop.time + DrainLimit
	for _, observation := range b.observations[stop.Relay] { // The observer's session also lasts until the exit.
		if observation.Type == history.Disconnected && observation.Time >= stop.time {
			exitTime = min(exitTime, observation.Time)
		}
	}
	for broadcast, index := range b.servedPublications[stop.Relay] {
		b.broadcasts[broadcast].publications[index].servedUntil = exitTime
	}
}

// endService applies any event to servedPublications.
func (b *timelineBuilder) endService(event issuedEvent) {
	served := b.servedPublications[event.Relay]
	endName := func(broadcast int) {
		if index, isServed := served[broadcast]; isServed {
			ended := &b.broadcasts[broadcast].publications[index]
			ended.servedUntil = min(ended.servedUntil, event.time)
			delete(served, broadcast)
		}
	}
	switch event.Type {
	case trace.Unpublish, trace.Move:
		endName(event.Broadcast)
	case trace.Kill, trace.Start:
		for broadcast := range served {
			endName(broadcast)
		}
	default:
	}
}

// extendPastDrain returns the deadline that follows from the Go publishers that have stayed at a draining relay.
func (c *relayChecker) extendPastDrain(deadline time.Duration) time.Duration {
	extended := deadline
	for _, candidate := range c.broadcast.iteratePublications(deadline-StaleLimit-DrainLimit, deadline) {
		extended = max(extended, candidate.servedUntil+StaleLimit)
	}
	return extended
}

func (b *timelineBuilder) findOldBuildTimes() {
	oldRelays := map[int]bool{}
	setBuild := func(relay int, build trace.Build, at time.Duration) {
		hadOld := len(oldRelays) > 0
		if delete(oldRelays, relay); build == trace.OldBuild {
			oldRelays[relay] = true
		}
		if hasOld := len(oldRelays) > 0; hasOld && !hadOld {
			b.oldBuildTimes = append(b.oldBuildTimes, [2]time.Duration{at, infinity})
		} else if hadOld && !hasOld {
			b.oldBuildTimes[len(b.oldBuildTimes)-1][1] = at
		}
	}
	for index, relay := range b.workload.Relays {
		setBuild(index, relay.Build, -infinity)
	}
	for _, event := range b.events {
		if event.Type == trace.Start && event.Build != "" {
			setBuild(event.Relay, event.Build, event.time)
		}
	}
}

// findMovedPublication returns the publication with which the name's only publisher has continued
// before at, if that move gave the relay no reason for an end at that time. It counts the other moves.
func (c *relayChecker) findMovedPublication(at time.Duration) *publication {
	var previous, moved *publication
	from := at - restartWindow
	for _, candidate := range c.broadcast.iteratePublications(from, at) {
		if moved != nil && c.broadcast.getSuccessor(moved) != candidate {
			return nil
		}
		previous, moved = moved, candidate
	}
	if previous == nil || moved.endEvent >= 0 && c.events[moved.endEvent].earliest <= at {
		return nil
	}
	switch {
	case slices.ContainsFunc(c.oldBuildTimes, func(period [2]time.Duration) bool { return period[0] <= at && period[1] >= from }):
		c.result.countExcused(EndOfMoveWithOldBuild, 1)
	case !c.isTimelyMove(previous, moved, at):
		c.result.countExcused(EndOfSlowMove, 1)
	default:
		return moved
	}
	return nil
}

// isTimelyMove reports whether previous was established and reachable until its end, and moved has been since, within moveLimit.
func (c *relayChecker) isTimelyMove(previous, moved *publication, at time.Duration) bool {
	maxDelay := (moveLimit - (moved.start - previous.end)) / 2
	establishedAt := previous.end - StartLimit
	return previous.start <= establishedAt && c.hasStablePath(previous.origin, establishedAt, previous.end-1) && c.hasStablePath(moved.origin, previous.end, at) &&
		c.findStableDelay(previous.origin, establishedAt, previous.end-1) <= maxDelay && c.findStableDelay(moved.origin, previous.end, at) <= maxDelay
}

// getSuccessor returns the publication with which the publisher of previous continued after a move, or nil.
func (b *broadcast) getSuccessor(previous *publication) *publication {
	if previous.successor == 0 {
		return nil
	}
	return &b.publications[previous.successor]
}

// findLastSuccessor returns the last publication of the publisher of first.
func (b *broadcast) findLastSuccessor(first *publication) *publication {
	for first.successor > 0 {
		first = b.getSuccessor(first)
	}
	return first
}

// listSolePublisherStays returns the publications within [from, to] if all are those of one publisher,
// which stayed until to and moved only in good order. Otherwise it returns nil.
func (c *relayChecker) listSolePublisherStays(from, to time.Duration) (stays []*publication) {
	for _, candidate := range c.broadcast.iteratePublications(from, to) {
		if len(stays) > 0 && c.broadcast.getSuccessor(stays[len(stays)-1]) != candidate ||
			candidate.end < to && (candidate.successor == 0 || c.events[candidate.endEvent].Type == trace.Kill) {
			return nil
		}
		stays = append(stays, candidate)
	}
	return stays
}

// isUndisturbed reports whether the broadcast had exactly one publisher within [from, to], which
// stayed until to and was reachable at each of its relays, and whether the observer's relay stayed up.
func (c *relayChecker) isUndisturbed(from, to time.Duration) bool {
	stays := c.listSolePublisherStays(from, to)
	return len(stays) > 0 && c.isObservedThroughout(c.relay, max(from, stays[0].start), to) &&
		!slices.ContainsFunc(stays, func(stay *publication) bool {
			return !c.isObservedThroughout(stay.origin, max(from, stay.start), min(to, stay.end))
		})
}
