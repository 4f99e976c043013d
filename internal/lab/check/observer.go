package check

import (
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

// closeCause says why an observer stopped showing a broadcast.
type closeCause uint8

const (
	closedByHorizon closeCause = iota
	closedByEnd
	closedByDisconnect
	closedByRelayExit
)

// showing is a period in which an observer showed a broadcast.
type showing struct {
	start, end time.Duration
	cause      closeCause
	previous   int32          // index of the broadcast's previous showing, or noShowing
	route      *history.Route // nil if the history does not have it
}

const noShowing = -1

// relayChecker judges one relay at a time, and reuses its buffers for the next.
type relayChecker struct {
	reachability
	result         Result
	isExcused      func(violation Violation) bool
	collectSamples bool
	samples        []Sample

	connectTimes []time.Duration
	allShowings  []showing
	// lastShowings and isShown are indexed by broadcast.
	lastShowings []int32
	isShown      []bool

	// The broadcast being judged, its showings in order, and which of its publications the observer saw end.
	broadcastIndex    int
	broadcast         *broadcast
	showings          []showing
	wasSeenEnding     []bool
	isMissingRecorded bool
}

func newRelayChecker(timeline *timeline, options Options) *relayChecker {
	return &relayChecker{
		reachability:   reachability{timeline: timeline, periods: make([][]reachPeriod, len(timeline.neighbors))},
		isExcused:      options.IsExcused,
		collectSamples: options.HandleSamples != nil,
		lastShowings:   make([]int32, len(timeline.broadcasts)),
		isShown:        make([]bool, len(timeline.broadcasts)),
	}
}

func (c *relayChecker) checkRelay(relay int, observations []history.Observation) {
	c.relay, c.result, c.samples = relay, Result{}, c.samples[:0]
	c.collectShowings(observations)
	c.computePeriods(relay, c.connectTimes)
	for index := range c.broadcasts {
		c.broadcastIndex, c.broadcast, c.showings = index, &c.broadcasts[index], c.showings[:0]
		c.appendShowings(c.lastShowings[index])
		c.checkStaleness()
		c.checkRoutes()
		c.checkPresence()
		c.checkFalseEnds()
		if len(c.showings) > 1 {
			c.checkReappearances()
			c.checkRestarts()
		}
		if c.collectSamples {
			c.sampleStarts()
			c.sampleEnds()
		}
	}
}

// appendShowings appends the list of showings that ends at index, oldest first.
func (c *relayChecker) appendShowings(index int32) {
	if index != noShowing {
		c.appendShowings(c.allShowings[index].previous)
		c.showings = append(c.showings, c.allShowings[index])
	}
}

// recordViolation records a violation of the current relay and broadcast.
func (c *relayChecker) recordViolation(kind Kind, at time.Duration, format string, arguments ...any) {
	c.recordUnlessExcused(Violation{Kind: kind, Time: at}, format, arguments...)
}

// recordUnlessExcused sets the relay and the name of violation.
func (c *relayChecker) recordUnlessExcused(violation Violation, format string, arguments ...any) (isRecorded bool) {
	if violation.Relay = c.workload.Relays[c.relay].Name; violation.Kind != InvalidRun {
		violation.Name = c.workload.Names[c.broadcastIndex]
	}
	if c.isExcused != nil && c.isExcused(violation) {
		c.result.countExcused(Excuse(violation.Kind), 1)
		return false
	}
	c.result.recordViolation(violation, format, arguments...)
	return true
}

// collectShowings turns the observations into showings. A session's showings
// close when its relay exits, however long the observer takes to notice.
func (c *relayChecker) collectShowings(observations []history.Observation) {
	c.connectTimes, c.allShowings = c.connectTimes[:0], c.allShowings[:0]
	for index := range c.lastShowings {
		c.lastShowings[index] = noShowing
	}
	clear(c.isShown)
	isConnected, previousTime := false, -infinity
	sessionLimit, limitCause := c.horizon, closedByHorizon
	for _, observation := range observations {
		if observation.Time > c.horizon {
			break
		}
		if observation.Time < previousTime {
			c.recordViolation(InvalidRun, observation.Time, "%s line follows a line of the later time %v", observation.Type, previousTime)
		}
		if isConnected == (observation.Type == history.Connected) {
			c.recordViolation(InvalidRun, observation.Time, "%s line while the observer's connected state is %t", observation.Type, isConnected)
		}
		previousTime, isConnected = max(previousTime, observation.Time), observation.Type != history.Disconnected
		switch observation.Type {
		case history.Connected:
			c.connectTimes = append(c.connectTimes, previousTime)
			sessionLimit, limitCause = c.findSessionLimit(previousTime)
		case history.Disconnected:
			cause := closedByDisconnect
			if c.epochs[c.findEpoch(previousTime)].relays[c.relay] >= draining {
				cause = closedByRelayExit
			}
			for index, isShown := range c.isShown {
				if isShown {
					c.closeShowing(int32(index), previousTime, cause)
				}
			}
		default:
			routes := observation.Routes
			for _, index := range observation.Broadcasts {
				c.broadcastIndex = int(index)
				var route *history.Route
				if len(routes) > 0 && routes[0].Broadcast == index {
					route, routes = &routes[0], routes[1:]
				}
				switch isActive := observation.Type == history.Active; {
				case isActive && c.isShown[index]:
					c.recordViolation(DoubleActive, previousTime, "announced while already shown")
				case !isActive && !c.isShown[index]:
					c.recordViolation(UnmatchedEnd, previousTime, "ended while not shown")
				case !isActive:
					c.closeShowing(index, previousTime, closedByEnd)
				case previousTime <= sessionLimit:
					c.allShowings = append(c.allShowings, showing{previousTime, sessionLimit, limitCause, c.lastShowings[index], route})
					c.lastShowings[index] = int32(len(c.allShowings) - 1)
					fallthrough
				default:
					c.isShown[index] = true
				}
			}
			if len(routes) > 0 {
				c.recordViolation(InvalidRun, previousTime, "the route of broadcast %d matches no entry of its line's broadcasts", routes[0].Broadcast)
			}
		}
	}
	if len(c.connectTimes) == 0 {
		c.recordViolation(InvalidRun, 0, "the observer never connected")
	}
}

func (c *relayChecker) closeShowing(broadcast int32, at time.Duration, cause closeCause) {
	c.isShown[broadcast] = false
	if last := c.lastShowings[broadcast]; last != noShowing && at <= c.allShowings[last].end {
		c.allShowings[last].end, c.allShowings[last].cause = at, cause
	}
}

// findSessionLimit returns the time by which the process that accepted a session at connectTime, or else the run, has ended.
func (c *relayChecker) findSessionLimit(connectTime time.Duration) (time.Duration, closeCause) {
	for index := 0; index < len(c.epochs); index++ {
		if c.epochs[index].relays[c.relay] < draining {
			continue
		}
		outageStart, exitTime := c.epochs[index].start, c.epochs[index].start
		for ; index < len(c.epochs) && c.epochs[index].relays[c.relay] >= draining; index++ {
			if c.epochs[index].relays[c.relay] == draining {
				exitTime = min(c.epochs[index].end, outageStart+DrainLimit)
			}
		}
		// A connection recorded during an outage raced with one of its two boundaries.
		isOldProcess := connectTime < outageStart+(c.epochs[index-1].end-outageStart)/2 || connectTime < exitTime
		if isOldProcess && exitTime < c.horizon {
			return exitTime, closedByRelayExit
		} else if isOldProcess {
			break
		}
	}
	return c.horizon, closedByHorizon
}
