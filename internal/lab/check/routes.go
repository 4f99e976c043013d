package check

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// checkRoutes judges the showings whose hop lists the history has. A hop list identifies the
// publication, so a live publisher of the name does not excuse a departed one.
func (c *relayChecker) checkRoutes() {
	for index, shown := range c.showings {
		if shown.route == nil {
			continue
		}
		if err := c.validateChain(shown.route.Chain); err != nil {
			c.recordViolation(WrongChain, shown.start, "the chain %v %v", shown.route.Chain, err)
			continue
		}
		origin, firstStart, lastEnd := shown.route.Chain[0], shown.start, -infinity
		for _, earlier := range c.showings[:index] {
			if route := earlier.route; route != nil && route.PublicationID == shown.route.PublicationID && slices.Index(route.Chain, origin) == 0 {
				if firstStart = min(firstStart, earlier.start); earlier.cause == closedByEnd {
					lastEnd = earlier.end
				}
			}
		}
		if source := c.findLatestPublication(origin, firstStart); source == nil {
			c.recordViolation(WrongChain, shown.start, "the chain %v begins at %q, where no publisher had started the name", shown.route.Chain, c.workload.Relays[origin].Name)
		} else if len(c.broadcast.publications) > 1 { // The checks by name cover a sole publication.
			c.checkPublication(shown, c.broadcast.findLastSuccessor(source), lastEnd)
		}
	}
}

// validateChain returns nil if chain is a path of the topology that a claim may take to c.relay.
func (c *relayChecker) validateChain(chain []int) error {
	if len(chain) == 0 || chain[len(chain)-1] != c.relay {
		return errors.New("does not end at the observer's relay")
	}
	if len(chain)-1 > MaxHops {
		return fmt.Errorf("has more than %d links", MaxHops)
	}
	for index, relay := range chain {
		if relay < 0 || relay >= len(c.neighbors) {
			return errors.New("has a relay that is not in the trace")
		}
		switch name := c.workload.Relays[relay].Name; {
		case index == 0:
		case slices.Contains(chain[:index], relay):
			return fmt.Errorf("passes %q twice", name)
		case !slices.ContainsFunc(c.neighbors[relay], func(sender neighbor) bool { return int(sender.relay) == chain[index-1] }):
			return fmt.Errorf("enters %q over a link that is not in the trace", name)
		case !c.canForward(relay):
			return fmt.Errorf("passes %q, which carries no transit", name)
		}
	}
	return nil
}

// findLatestPublication returns the last publication that began at origin by at, or nil. All earlier ones there have ended before it.
func (c *relayChecker) findLatestPublication(origin int, at time.Duration) (latest *publication) {
	for _, candidate := range c.broadcast.iteratePublications(-infinity, at) {
		if candidate.origin == origin {
			latest = candidate
		}
	}
	return latest
}

// checkPublication applies promise 1 to source, the publication that shown displayed. lastEnd is its previous end at this observer, or -infinity.
func (c *relayChecker) checkPublication(shown showing, source *publication, lastEnd time.Duration) {
	if source.knownEnd < c.findEarliestWrite(lastEnd) && !c.hasAllDepartedBy(lastEnd, shown.start) {
		c.recordViolation(Reappearance, shown.start, "publication %d was announced again, although its publisher left at %v and it ended at %v", shown.route.PublicationID, source.end, lastEnd)
	}
	deadline := source.end + StaleLimit
	for deadline < shown.end && c.extendPastPause(deadline) > deadline {
		deadline = c.extendPastPause(deadline)
	}
	if deadline < shown.end {
		c.recordViolation(StalePublication, max(deadline, shown.start), "publication %d was shown until %v, although its publisher left at %v", shown.route.PublicationID, shown.end, source.end)
	}
}
