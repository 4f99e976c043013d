package check

import (
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// subscription is a subscribe event and its frames.
type subscription struct {
	event *trace.Event
	*history.FrameSummary
}

func groupFrames(workload *trace.Trace, summaries []history.FrameSummary, result *Result) map[int][]subscription {
	var byRelay map[int][]subscription
	for index := range summaries {
		summary := &summaries[index]
		eventIndex, exists := workload.FindEvent(summary.Line)
		if !exists || workload.Events[eventIndex].Type != trace.Subscribe {
			result.recordViolation(Violation{Kind: InvalidRun}, "trace line %d has a frame summary, but holds no subscribe event", summary.Line)
			continue
		}
		if event := &workload.Events[eventIndex]; event.Broadcast >= 0 {
			if byRelay == nil {
				byRelay = map[int][]subscription{}
			}
			byRelay[event.Relay] = append(byRelay[event.Relay], subscription{event, summary})
		}
	}
	return byRelay
}

// checkFrames totals the losses and duplicates that no change of publisher, partition or relay
// outage explains. Those that no gap locates in time are explained by one at any time of the run.
func (c *relayChecker) checkFrames(subscriptions []subscription, frameInterval time.Duration) {
	for _, subscription := range subscriptions {
		c.broadcastIndex, c.broadcast = subscription.event.Broadcast, &c.broadcasts[subscription.event.Broadcast]
		c.checkFrameSources(subscription)
		c.checkResults(subscription)
		unlocated := history.FrameGap{EndMicroseconds: c.horizon.Microseconds(), Lost: subscription.Lost, Duplicated: subscription.Duplicated}
		for _, gap := range subscription.Gaps {
			c.countFrameGap(gap)
			unlocated.Lost, unlocated.Duplicated = unlocated.Lost-gap.Lost, unlocated.Duplicated-gap.Duplicated
		}
		c.countFrameGap(unlocated)
		if frameInterval > 0 {
			c.checkStalls(subscription, StartLimit+frameInterval)
		}
	}
}

// checkFrameSources requires every frame to be intact and from a publisher of the subscribed broadcast.
func (c *relayChecker) checkFrameSources(checked subscription) {
	if checked.Corrupted > 0 {
		c.recordViolation(WrongFrames, checked.event.Time, "the subscribers of trace line %d received %d corrupted frames", checked.Line, checked.Corrupted)
	}
	for _, line := range checked.PublisherLines {
		index, exists := c.workload.FindEvent(line)
		if !exists || c.workload.Events[index].Type != trace.Publish || c.workload.Events[index].Broadcast != c.broadcastIndex {
			c.recordViolation(WrongFrames, checked.event.Time, "the subscribers of trace line %d received frames of line %d, which does not publish this name", checked.Line, line)
		}
	}
}

func (c *relayChecker) checkResults(checked subscription) {
	if count := checked.Results.FalselyComplete; count > 0 {
		c.recordViolation(WrongResult, checked.event.Time, "the subscribers of trace line %d got the result complete %d times despite lost frames", checked.Line, count)
	}
	if count := checked.Results.NilReturns; count > 0 {
		c.recordViolation(WrongResult, checked.event.Time, "Subscribe returned nil %d times for trace line %d, although no track is completed", count, checked.Line)
	}
}

// checkStalls counts the subscription if it stalled, and records a violation if no frame followed the stall.
func (c *relayChecker) checkStalls(checked subscription, limit time.Duration) {
	lastFrameTime := max(checked.event.Time, 0)
	var silences []history.FrameGap
	if first, last := checked.FirstFrameMicroseconds, checked.LastFrameMicroseconds; first != nil && last != nil {
		silences = append([]history.FrameGap{{StartMicroseconds: lastFrameTime.Microseconds(), EndMicroseconds: *first}}, checked.Gaps...)
		lastFrameTime = time.Duration(*last) * time.Microsecond
	}
	endTime := c.horizon
	if leaveTime, isLeaving := checked.event.GetLeaveTime(); isLeaving {
		endTime = min(endTime, leaveTime)
	}
	stallEnd := c.findStallEnd(lastFrameTime, endTime, limit)
	if stallEnd != -infinity && c.isWithinRecovery(stallEnd) {
		c.result.countExcused(StoppedFramesInRecovery, 1)
	} else if stallEnd != -infinity {
		c.recordViolation(StoppedFrames, lastFrameTime, "a subscriber of trace line %d received no further frame, with a live and reachable publisher at %v", checked.Line, stallEnd)
	}
	if stallEnd != -infinity || slices.ContainsFunc(silences, func(silence history.FrameGap) bool {
		return c.findStallEnd(time.Duration(silence.StartMicroseconds)*time.Microsecond, time.Duration(silence.EndMicroseconds)*time.Microsecond, limit) != -infinity
	}) {
		c.result.StalledSubscriptions++
	}
}

// findStallEnd returns the latest time within the silence [from, to] at which one publisher had been live and reachable
// for longer than limit, or -infinity. After a real route change, the old route may be followed for StaleLimit before limit starts.
func (c *relayChecker) findStallEnd(from, to, limit time.Duration) time.Duration {
	latest := -infinity
	for _, live := range c.broadcast.iteratePublications(from, to) {
		for _, period := range c.periods[live.origin] {
			for start, end := max(from, live.start, period.observedStart), min(to, live.end, period.end); start+limit < end; {
				change := c.findRouteChange(0, end-limit-StaleLimit, end-1)
				if change == len(c.events) {
					latest = max(latest, end)
					break
				}
				end = c.events[change].earliest
			}
		}
	}
	return latest
}

func (c *relayChecker) countFrameGap(gap history.FrameGap) {
	// Frames in flight at a fault arrive after it, so the gap that it causes may start later.
	from := time.Duration(gap.StartMicroseconds)*time.Microsecond - StartLimit
	to := time.Duration(gap.EndMicroseconds) * time.Microsecond
	// A Go viewer moves, so the state of its first relay explains nothing.
	if c.isUndisturbed(from, to) || c.workload.Clients == trace.GoClients && c.listSolePublisherStays(from, to) != nil {
		c.result.UndisturbedRestarts += int(gap.Restarts)
		c.result.UndisturbedLostFrames += int(max(gap.Lost, 0))
		c.result.UndisturbedDuplicatedFrames += int(max(gap.Duplicated, 0))
	}
}
