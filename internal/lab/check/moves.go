package check

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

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
