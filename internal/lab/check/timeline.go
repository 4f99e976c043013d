package check

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// timeline is the ground truth of a run: who published when, and which links
// and relays worked. It is read-only once built.
type timeline struct {
	workload *trace.Trace
	horizon  time.Duration
	// events is in order of issue. Other fields refer to an event by its index here.
	events []issuedEvent
	epochs []epoch
	// neighbors is indexed by relay, and broadcasts like workload.Names.
	neighbors  [][]neighbor
	broadcasts []broadcast
	// maxLinkDelays holds each link's greatest delay plus jitter of the run.
	maxLinkDelays []time.Duration
	lastFaultTime time.Duration
	// oldBuildTimes holds the periods in which some relay ran the old build.
	oldBuildTimes [][2]time.Duration
}

type relayState uint8

const (
	running relayState = iota
	paused
	draining
	lost // on a lost host, between the last line of its history and its assumed exit
	down
)

// arcState says how well one direction of a link carries announcements. Greater is better.
type arcState uint8

const (
	blocked arcState = iota
	// leaking: a packet may pass, but the link is cut in the other direction or its sender is draining.
	leaking
	// passable: a session may be healthy, but the link is too lossy to count as working, or its receiver is not running.
	passable
	working
)

// epoch is a period in which no link or relay changes state.
type epoch struct {
	start, end time.Duration
	event      int // that started the epoch, or -1 for the first
	relays     []relayState
	// arcs holds the direction from A to B of link i at index 2i, and its reverse at 2i+1.
	arcs []arcState
}

type neighbor struct {
	relay      int32
	inboundArc int32 // from the neighbor
}

type broadcast struct {
	// publications is in order of start.
	publications []publication
	// changeEvents lists the publish and unpublish events that are real route changes.
	changeEvents []int
}

// publication is one publisher's stay at its origin relay.
type publication struct {
	origin               int
	startEvent, endEvent int
	earliest, start, end time.Duration
	// knownEnd is the time by which the origin knows of the departure.
	knownEnd time.Duration
	// maxEnd is the greatest end among this and the earlier publications of the name.
	maxEnd time.Duration
	// servedUntil bounds the time for which a Go publisher has stayed at its draining relay after end. It is -infinity for any other.
	servedUntil time.Duration
	// successor is the index of the publisher's next publication after a move, or 0.
	successor int
}

// iteratePublications yields, with its index, each publication that may be live within [from, to].
func (b *broadcast) iteratePublications(from, to time.Duration) iter.Seq2[int, *publication] {
	return func(yield func(int, *publication) bool) {
		index := sort.Search(len(b.publications), func(index int) bool { return b.publications[index].maxEnd >= from })
		for ; index < len(b.publications) && b.publications[index].earliest <= to; index++ {
			if b.publications[index].end >= from && !yield(index, &b.publications[index]) {
				return
			}
		}
	}
}

// findEpoch returns the index of the last epoch that starts at or before at.
func (t *timeline) findEpoch(at time.Duration) int {
	return sort.Search(len(t.epochs)-1, func(index int) bool { return t.epochs[index+1].start > at })
}

type linkCondition struct {
	isCut [2]bool // indexed by direction, as epoch.arcs
	trace.LinkProperties
}

type timelineBuilder struct {
	*timeline
	observations [][]history.Observation
	relays       []relayState
	links        []linkCondition
	// livePublications maps a relay and a broadcast to an index into its publications.
	livePublications []map[int]int
	liveCounts       []int
	// servedPublications is livePublications for the Go publishers that have stayed at a draining relay.
	servedPublications map[int]map[int]int
}

func buildTimeline(workload *trace.Trace, recorded *history.History, clockError time.Duration, result *Result) *timeline {
	builder := timelineBuilder{
		timeline: &timeline{
			workload:   workload,
			neighbors:  make([][]neighbor, len(workload.Relays)),
			broadcasts: make([]broadcast, len(workload.Names)),
		},
		relays:             make([]relayState, len(workload.Relays)),
		links:              make([]linkCondition, len(workload.Links)),
		livePublications:   make([]map[int]int, len(workload.Relays)),
		liveCounts:         make([]int, len(workload.Names)),
		observations:       recorded.Observations,
		servedPublications: map[int]map[int]int{},
	}
	for index, link := range workload.Links {
		builder.links[index].LinkProperties = link.LinkProperties
		builder.maxLinkDelays = append(builder.maxLinkDelays, link.Delay+link.Jitter)
		builder.neighbors[link.B] = append(builder.neighbors[link.B], neighbor{int32(link.A), int32(2 * index)})
		builder.neighbors[link.A] = append(builder.neighbors[link.A], neighbor{int32(link.B), int32(2*index + 1)})
	}
	builder.events, builder.horizon = orderEvents(workload, recorded, clockError, result)
	builder.appendEpoch(-infinity, -1)
	builder.findOldBuildTimes()
	for index, event := range builder.events {
		if event.Storm || !event.Type.HasName() && event.Type != trace.Move {
			builder.lastFaultTime = max(event.time, 0)
		}
		builder.endService(event)
		switch {
		case event.Type == trace.Move:
			builder.applyMove(index, result)
		case event.Type.HasName():
			builder.applyPublisherEvent(index)
		case event.Type.HasLink() && builder.applyLinkEvent(event), !event.Type.HasLink() && builder.applyRelayEvent(index):
			builder.appendEpoch(event.time, index)
		}
	}
	for _, broadcast := range builder.broadcasts {
		// iteratePublications needs both bounds to be monotonic.
		maxEnd, minEarliest := -infinity, infinity
		for index := range broadcast.publications {
			forward, backward := &broadcast.publications[index], &broadcast.publications[len(broadcast.publications)-1-index]
			maxEnd, minEarliest = max(maxEnd, forward.end), min(minEarliest, backward.earliest)
			forward.maxEnd, backward.earliest = maxEnd, minEarliest
		}
	}
	return builder.timeline
}

func (b *timelineBuilder) applyPublisherEvent(eventIndex int) {
	event := b.events[eventIndex]
	if event.Broadcast < 0 || !b.acceptsPublishers(event.Relay) && b.workload.Clients != trace.GoClients {
		return
	}
	broadcast := &b.broadcasts[event.Broadcast]
	_, isLiveHere := b.livePublications[event.Relay][event.Broadcast]
	if isLiveHere || event.Type == trace.Publish && b.liveCounts[event.Broadcast] > 0 {
		broadcast.changeEvents = append(broadcast.changeEvents, eventIndex)
	}
	if isLiveHere {
		b.endPublication(event.Broadcast, eventIndex)
	}
	if event.Type == trace.Publish {
		b.startPublication(event.Relay, eventIndex)
	}
}

func (b *timelineBuilder) acceptsPublishers(relay int) bool {
	return b.relays[relay] != down && b.relays[relay] != draining
}

// startPublication adds a publication at origin. If origin accepts no publishers, it ends at once, and a move may continue it.
func (b *timelineBuilder) startPublication(origin, eventIndex int) {
	event := b.events[eventIndex]
	publications := &b.broadcasts[event.Broadcast].publications
	started := publication{
		origin: origin, startEvent: eventIndex, endEvent: eventIndex,
		earliest: event.earliest, start: event.time, end: event.time, knownEnd: event.time, servedUntil: -infinity,
	}
	if b.acceptsPublishers(origin) {
		if b.livePublications[origin] == nil {
			b.livePublications[origin] = map[int]int{}
		}
		b.livePublications[origin][event.Broadcast] = len(*publications)
		b.liveCounts[event.Broadcast]++
		started.endEvent, started.end, started.knownEnd = -1, infinity, infinity
	}
	*publications = append(*publications, started)
}

func (b *timelineBuilder) endPublication(broadcast, eventIndex int) {
	event := b.events[eventIndex]
	ended := &b.broadcasts[broadcast].publications[b.livePublications[event.Relay][broadcast]]
	ended.endEvent, ended.end, ended.knownEnd = eventIndex, event.time, event.time
	if event.Type.HasName() && b.relays[event.Relay] == paused {
		// After a pause too short to notice, the silence is timed from the buffered packets.
		ended.knownEnd += 2 * silenceDetectionTime
	} else if event.Silent {
		ended.knownEnd += silenceDetectionTime
	}
	delete(b.livePublications[event.Relay], broadcast)
	b.liveCounts[broadcast]--
}

// applyRelayEvent reports whether the event changed the relay's state.
func (b *timelineBuilder) applyRelayEvent(eventIndex int) bool {
	event := b.events[eventIndex]
	state := &b.relays[event.Relay]
	previous := *state
	switch {
	case event.Type == trace.Kill:
		*state = down
	case event.Type == trace.Stop && (previous == running || previous == paused): // A stop resumes its relay.
		*state = draining
	case event.Type == trace.Pause && previous == running:
		*state = paused
	case event.Type == trace.Resume && previous == paused, event.Type == trace.Start && (previous == down || previous == draining):
		*state = running
	case event.Type == loseHost && previous == running:
		*state = lost
	}
	if *state == draining && previous != draining && b.workload.Clients == trace.GoClients {
		b.startService(event)
	}
	if *state == down || *state == draining {
		for broadcast := range b.livePublications[event.Relay] {
			b.endPublication(broadcast, eventIndex)
		}
	}
	return *state != previous
}

// applyLinkEvent reports whether the event changed the link's own state, whatever that of its relays.
func (b *timelineBuilder) applyLinkEvent(event issuedEvent) bool {
	condition := &b.links[event.Link]
	previous := [2]arcState{condition.classifyArc(0), condition.classifyArc(1)}
	if event.Type == trace.Impair {
		condition.LinkProperties = event.Impairment.ApplyTo(condition.LinkProperties)
		b.maxLinkDelays[event.Link] = max(b.maxLinkDelays[event.Link], condition.Delay+condition.Jitter)
	} else {
		for direction, sender := range [2]int{b.workload.Links[event.Link].A, b.workload.Links[event.Link].B} {
			if !event.OneWay || sender == event.A {
				condition.isCut[direction] = event.Type == trace.Cut
			}
		}
	}
	return previous != [2]arcState{condition.classifyArc(0), condition.classifyArc(1)}
}

func (c linkCondition) classifyArc(direction int) arcState {
	switch {
	case c.isCut[direction] || c.Loss >= 1:
		return blocked
	case c.isCut[1-direction]:
		return leaking
	case c.Loss > MaxWorkingLoss:
		return passable
	}
	return working
}

// The best state of an arc, given the state of its sender and of its receiver.
var (
	arcLimitBySender   = [...]arcState{running: working, paused: blocked, draining: leaking, lost: passable, down: blocked}
	arcLimitByReceiver = [...]arcState{running: working, paused: passable, draining: passable, lost: passable, down: blocked}
)

func (b *timelineBuilder) appendEpoch(start time.Duration, eventIndex int) {
	next := epoch{start: start, end: infinity, event: eventIndex, relays: slices.Clone(b.relays), arcs: make([]arcState, 2*len(b.links))}
	for index, condition := range b.links {
		stateA, stateB := b.relays[b.workload.Links[index].A], b.relays[b.workload.Links[index].B]
		next.arcs[2*index] = min(condition.classifyArc(0), arcLimitBySender[stateA], arcLimitByReceiver[stateB])
		next.arcs[2*index+1] = min(condition.classifyArc(1), arcLimitBySender[stateB], arcLimitByReceiver[stateA])
	}
	if len(b.epochs) > 0 {
		b.epochs[len(b.epochs)-1].end = start
	}
	b.epochs = append(b.epochs, next)
}
