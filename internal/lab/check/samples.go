package check

import (
	"sort"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// SampleKind says what a Sample measures.
type SampleKind uint8

// Sample kinds.
const (
	// StartSample: from a publish to its announcement, at a relay that stayed reachable and did not show the name.
	StartSample SampleKind = iota
	// CleanEndSample: from the last publisher's clean unpublish to the end.
	CleanEndSample
	// FaultEndSample: from a silent leave, the origin's exit or the loss of the last path, to the end.
	FaultEndSample
	// ResyncSample: from an observer's reconnection after its relay's restart or pause, to the announcement of an older broadcast.
	ResyncSample
	// RestartSample: Time is the announcement, and Latency the gap before it.
	RestartSample
	// ReappearanceSample: Time is the announcement.
	ReappearanceSample
	// FalseEndSample: Time is the end.
	FalseEndSample
)

// Sample is one measurement of one broadcast at one relay.
type Sample struct {
	Kind SampleKind
	// Cause is the event behind a start or an end, and otherwise nil.
	Cause *trace.Event
	// Origin is the publisher's relay, for a start or an end.
	Origin int
	// Time is the start of the measured interval, and Latency its length.
	Time, Latency time.Duration
}

func (c *relayChecker) appendSample(sample Sample) {
	if c.collectSamples {
		c.samples = append(c.samples, sample)
	}
}

func (c *relayChecker) sampleStarts() {
	for index := range c.broadcast.publications {
		started := &c.broadcast.publications[index]
		next := sort.Search(len(c.showings), func(index int) bool { return c.showings[index].end > started.start })
		// The first showing that ends after the publish is this publication's, unless it began earlier.
		if next == len(c.showings) || c.showings[next].start < started.earliest {
			continue
		}
		shownTime := c.showings[next].start
		isSuperseded := index+1 < len(c.broadcast.publications) && c.broadcast.publications[index+1].start <= shownTime && started.end < shownTime
		if !isSuperseded && c.isObservedThroughout(started.origin, started.start, shownTime) {
			c.appendSample(Sample{StartSample, c.events[started.startEvent].Event, started.origin, started.start, max(shownTime-started.start, 0)})
		}
	}
	for index, shown := range c.showings {
		connection := sort.Search(len(c.connectTimes), func(index int) bool { return c.connectTimes[index] > shown.start }) - 1
		if connection < 1 || index > 0 && c.showings[index-1].start >= c.connectTimes[connection] {
			continue
		}
		connectTime := c.connectTimes[connection]
		// A broadcast that became reachable only later, after a heal, is no part of the table at connectTime.
		for _, older := range c.broadcast.iteratePublications(shown.start, connectTime) {
			if c.isObservedThroughout(older.origin, connectTime, shown.start) {
				c.appendSample(Sample{Kind: ResyncSample, Time: connectTime, Latency: shown.start - connectTime})
				break
			}
		}
	}
}

func (c *relayChecker) sampleEnds() {
	for _, shown := range c.showings {
		if shown.cause != closedByEnd {
			continue
		}
		// A stale end is measured too, so the search goes back as far as the showing does.
		validUntil, endEvent, source := c.findLastValidity(shown.end)
		for at := shown.end - StaleLimit; source == nil && at >= shown.start-StaleLimit; at -= StaleLimit {
			validUntil, endEvent, source = c.findLastValidity(at)
		}
		if source == nil || validUntil > shown.end || !c.isObservedThroughout(c.relay, validUntil, shown.end) {
			continue
		}
		sample := Sample{FaultEndSample, c.events[endEvent].Event, source.origin, validUntil, shown.end - validUntil}
		if sample.Cause.Type == trace.Unpublish && source.knownEnd == source.end {
			sample.Kind = CleanEndSample
		}
		c.appendSample(sample)
	}
}
