package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// The conditions in this file cover the outcomes that the frozen code of the release decides.
// Those that repeat the run for each violation accept nothing under a CPU limit, where a run can have thousands.

const (
	// detectionTime is the longest time in which a relay notices a silent failure of a link.
	detectionTime = 2750 * time.Millisecond
	// evidenceTransferTime is the time in which a relay must get the evidence that a relay of the release holds.
	evidenceTransferTime = 500 * time.Millisecond
)

// isReleaseDefect accepts two kinds of violation at relays of the release. It ends a broadcast after 2.5 s
// without a route, and starts a young publication without evidence from after the name's last end.
func (s *simulation) isReleaseDefect(violation check.Violation) bool {
	return (violation.Kind == check.FalseEnd || violation.Kind == check.NameReappearance) && s.wasAtRelease(violation)
}

func (s *simulation) wasAtRelease(violation check.Violation) bool {
	return s.relays[s.schedule.FindRelay(violation.Relay)].wasRelease(violation.Time)
}

// recordReleaseLinkChanges records when the release starts or stops using a link that does not work.
func (p *process) recordReleaseLinkChanges() {
	for _, peering := range p.peerings {
		if c := peering.connections[peering.getSide(p.index)]; c != nil && c.link != nil && c.wasUsable == c.link.IsSuspended() {
			if c.wasUsable = !c.wasUsable; peering.isDegraded() {
				s := p.simulation
				s.releaseLinkChanges = append(s.releaseLinkChanges, trace.Event{Type: trace.Impair, Time: s.now, Link: slices.Index(s.peerings, peering)})
			}
		}
	}
}

// addFailureDetections makes the 3 s of a path through the release begin again when a link or relay fails silently, and again
// when that is detected: until then the release waits for the route that it has selected. It also returns to a link that does not
// work whenever that delivers something. An instant in which the release's links do not work interrupts the checker's count.
// It applies only to links on a cycle with the failure, because no other can be part of a detour.
func (s *simulation) addFailureDetections(timeline *trace.Trace) {
	failures, original := slices.Clone(s.releaseLinkChanges), timeline.Events
	for _, event := range original {
		if detection := event; isSilentFailure(event) {
			detection.Time += detectionTime
			failures = append(failures, event, detection)
		}
	}
	labels := labelBiconnectedLinks(timeline)
	for _, failure := range failures {
		var failedLabels []string
		for index, link := range timeline.Links {
			if failure.Type.HasLink() && failure.Link == index || failure.Type.HasRelay() && (link.A == failure.Relay || link.B == failure.Relay) {
				failedLabels = append(failedLabels, labels[index])
			}
		}
		for index, link := range timeline.Links {
			if at := failure.Time; slices.Contains(failedLabels, labels[index]) && (s.relays[link.A].wasRelease(at) || s.relays[link.B].wasRelease(at)) &&
				slices.Contains(slices.Concat(labels[:index], labels[index+1:]), labels[index]) {
				appendInterruption(timeline, original, at, index)
			}
		}
	}
}

// labelBiconnectedLinks gives two links the same label if they lie on a common cycle, which means that no single relay separates them.
func labelBiconnectedLinks(topology *trace.Trace) []string {
	labels := make([]string, len(topology.Links))
	for removed := range topology.Relays {
		components := make([]int, len(topology.Relays))
		for relay := range components {
			components[relay] = relay
		}
		for hasChanged := true; hasChanged; {
			hasChanged = false
			for _, link := range topology.Links {
				if a, b := components[link.A], components[link.B]; a != b && link.A != removed && link.B != removed {
					components[link.A], components[link.B], hasChanged = min(a, b), min(a, b), true
				}
			}
		}
		components[removed] = -1
		for index, link := range topology.Links {
			labels[index] += strconv.Itoa(max(components[link.A], components[link.B])) + " "
		}
	}
	return labels
}

// isEvidenceLostInRelease reports whether relays of the release separate the relay of a false end from the publisher,
// and neither they nor any relay on this side had the evidence to renew its lease. It repeats the run to inspect them.
func (s *simulation) isEvidenceLostInRelease(falseEnd check.Violation) bool {
	if s.hasCPULimit {
		return false
	}
	inspectedAt := falseEnd.Time - evidenceTransferTime
	repeated := newSimulation(s.seed, s.schedule, Options{hasExactWallClocks: s.options.hasExactWallClocks})
	repeated.runSchedule(inspectedAt)
	region := []*process{repeated.relays[s.schedule.FindRelay(falseEnd.Relay)].latest}
	name := []byte(falseEnd.Name)
	endedID := findAnnounced(region[0].core.inspectName(name)).id
	for index := 0; index < len(region); index++ {
		p := region[index]
		if slices.ContainsFunc(p.core.inspectName(name), func(state publicationState) bool {
			_, isRouted := state.getRoute() // The release passes on evidence only with a claim.
			return state.id == endedID && (isRouted || !p.isRelease) && state.heardAt > p.convertToLocalTime(falseEnd.Time-timing.Lease+evidenceTransferTime)
		}) {
			return false
		}
		for _, peering := range p.peerings {
			if peer := peering.relays[1-peering.getSide(p.index)].latest; !p.isRelease && peering.isWorking() && !slices.Contains(region, peer) {
				region = append(region, peer)
			}
		}
	}
	return slices.ContainsFunc(region, func(p *process) bool { return p.isRelease })
}

// isReproducedByRelease reports whether a violation is at a relay of the release,
// which has one of the same kind and name, at about that time, when all relays of the schedule run the release.
func (s *simulation) isReproducedByRelease(violation check.Violation) bool {
	if s.hasCPULimit || !s.wasAtRelease(violation) {
		return false
	}
	schedule := cloneTrace(s.schedule)
	assignBuilds(schedule, func(int) trace.Build { return trace.OldBuild }, func() bool { return false })
	repeated := newSimulation(s.seed, normalizeTrace(schedule), Options{hasExactWallClocks: s.options.hasExactWallClocks})
	if repeated.runSchedule(never); repeated.isAborted() {
		return false
	}
	return judgeTimeline(repeated.timeline, repeated.History.Observations, check.Options{IsExcused: func(other check.Violation) bool {
		return other.Kind != violation.Kind || other.Relay != violation.Relay || other.Name != violation.Name || (other.Time-violation.Time).Abs() > check.StartLimit
	}}).ViolationCounts[violation.Kind] > 0
}
