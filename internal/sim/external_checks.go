package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalSessionFaultsLabel is the label of a mark for faults that an external relay does not outlast or route around: it closes a session after a short
// cut, delays a worse route after an Ended, and keeps using a link with heavy loss. Starts and restarts are then judged unless isWithinFaultWindow.
const externalSessionFaultsLabel = "external-session-faults"

// externalFaultWindow covers the end of a lease and a start.
const externalFaultWindow = check.StaleLimit + check.StartLimit

// maxCheckedGeneration bounds the restarts of one foreign name in a schedule.
const maxCheckedGeneration = 64

func (s *simulation) hasExternalRelay() bool {
	return slices.ContainsFunc(s.relays, (*relay).isExternal)
}

// findFirstGeneration returns the key under which a publication is registered. A border gives a foreign name that restarts a higher ID.
func (s *simulation) findFirstGeneration(key publicationKey) publicationKey {
	for generation := range uint64(maxCheckedGeneration) {
		if first := (publicationKey{key.name, key.id - generation*v1.GenerationStride}); s.publications[first] != nil {
			return first
		}
	}
	return key
}

// findPublication may return nil. Each generation is a publication of its own, with the publishers of the first.
func (s *simulation) findPublication(key publicationKey) *publication {
	firstKey := s.findFirstGeneration(key)
	first := s.publications[firstKey]
	if firstKey == key {
		return first
	}
	if first.generations == nil {
		first.generations = map[uint64]*publication{}
	}
	if first.generations[key.id] == nil {
		first.generations[key.id] = &publication{first: first, lastEnds: map[*relay]observedEnd{}}
	}
	return first.generations[key.id]
}

// traverseExternalRelays accepts the external relays that end hops, if each is linked to its predecessor. They forward a
// subscription along the predecessor's current chain, although they have been sent only the first one.
func (s *simulation) traverseExternalRelays(key publicationKey, hops []uint64) {
	for index := 1; index < len(hops); index++ {
		r := s.relayByID[hops[index]]
		if r == nil || !r.isExternal() || !s.traversals[traversal{key, hashPath(0, hops[:index]...)}] {
			continue
		}
		if slices.ContainsFunc(r.peerings, func(p *peering) bool { return p.relays[1-p.getSide(r.index)].id == hops[index-1] }) {
			s.traversals[traversal{key, hashPath(0, hops[:index+1]...)}] = true
		}
	}
}

// checkExternalConvergence replaces checkConvergence in a mesh with external relays, which choose publishers and routes by their own rules.
// Each relay must show a name exactly if it can reach a publisher, and a subscription must reach one.
func (s *simulation) checkExternalConvergence() {
	for _, name := range s.schedule.Names {
		for _, r := range s.relays {
			if r.isExternal() {
				continue
			}
			isLive := slices.ContainsFunc(s.relays, func(origin *relay) bool {
				return origin.latest.publishers[name] != nil && s.computeHopRanges(origin)[r.index].fewest <= maxHopCount
			})
			isAnnounced := findAnnounced(r.latest.core.inspectName([]byte(name))).id != 0
			if path, hasPublisher := s.followSubscription(r, name); isAnnounced != isLive || isLive && !hasPublisher {
				s.reportViolation(KindConvergence, "%s shows %q: %t, expected %t, and a subscription takes the path %v",
					r.name, name, isAnnounced, isLive, s.getRelayNames(path))
			}
		}
	}
}

// followSubscription returns the relays that a new subscription at r passes.
func (s *simulation) followSubscription(r *relay, name string) (path []uint64, hasPublisher bool) {
	for previousID := uint64(0); !slices.Contains(path, r.id); {
		path = append(path, r.id)
		hops, isRouted := findAnnounced(r.latest.core.inspectName([]byte(name))).getRoute()
		if c, isExternal := r.latest.core.(*externalCore); isExternal {
			best := c.findBestRoute(name, func(route *externalRoute) bool { return route.hops[len(route.hops)-1] != previousID })
			if isRouted = best != nil; isRouted && best.link != nil {
				hops = best.hops
			}
		}
		if len(hops) == 0 {
			return path, isRouted && r.latest.publishers[name] != nil
		}
		previousID, r = r.id, s.relayByID[hops[len(hops)-1]]
	}
	return append(path, r.id), false
}

// countRecentFaults counts the faults and repairs within externalFaultWindow before at. A one-way cut, a stall or heavy loss counts as two.
func countRecentFaults(schedule *trace.Trace, at time.Duration) int {
	type impairment struct {
		link    int
		kind    trace.EventType
		isFromA bool
	}
	var faultTimes []time.Duration
	isImpaired := map[impairment]bool{}
	for _, event := range schedule.Events {
		parsed, isFault := parseFault(schedule, &event)
		if event.Time > at || !isFault && !event.Type.HasLink() && (!event.Type.HasRelay() || event.Type.HasName()) {
			continue
		}
		key, isActive := impairment{link: event.Link, kind: trace.Cut}, event.Type == trace.Cut && event.OneWay
		if isFault {
			key, isActive = impairment{parsed.link, trace.Mark, parsed.from == schedule.Links[parsed.link].A}, parsed.faultType != unstall
		} else if event.Type == trace.Impair {
			key.kind, isActive = trace.Impair, isDegradation(event)
		}
		isRecent := event.Time >= at-externalFaultWindow
		if isRecent {
			faultTimes = append(faultTimes, event.Time)
		}
		if isRecent && parsed.faultType == resetSession && strings.Count(event.Label, externalPrefix) == 2 { // It looks like a restart of each foreign name.
			return 2
		}
		if (isActive || !isRecent) && (event.Type.HasLink() || isFault && parsed.faultType != resetSession) {
			isImpaired[key] = isActive
		}
	}
	if slices.Contains(slices.Collect(maps.Values(isImpaired)), true) {
		return 2
	}
	return len(slices.Compact(faultTimes))
}

// hasSeveralOrigins reports whether name has publishers at more than one relay at a time.
func hasSeveralOrigins(schedule *trace.Trace, name string, at time.Duration) bool {
	origins := map[int]bool{}
	for _, event := range schedule.Events {
		switch {
		case event.Time > at || event.Type.HasName() && event.Name != name:
		case event.Type == trace.Publish:
			origins[event.Relay] = true
		case event.Type == trace.Unpublish, event.Type == trace.Kill, event.Type == trace.Stop:
			delete(origins, event.Relay)
		}
	}
	return len(origins) > 1
}

// isWithinFaultWindow reports whether two faults explain all of a violation. One explains a change between two live publishers, since an external relay offers only one.
func isWithinFaultWindow(schedule *trace.Trace, violation check.Violation) bool {
	if violation.Kind == check.FalseEnd && hasSeveralOrigins(schedule, violation.Name, violation.Time) {
		return countRecentFaults(schedule, violation.Time) > 0
	}
	for at := violation.Time; at <= max(violation.Time, violation.EndTime); at += timing.Tick {
		if countRecentFaults(schedule, at) < 2 {
			return false
		}
	}
	return true
}

// limitToExternalPromises extends isExcused, which may be nil, by what docs/external-relays.md does not promise.
// The model of an external relay announces nothing to its own observer.
func limitToExternalPromises(schedule *trace.Trace, isExcused func(check.Violation) bool) func(check.Violation) bool {
	var skippedKinds []check.Kind
	if hasMark(schedule, externalSessionFaultsLabel) {
		skippedKinds = []check.Kind{check.Missing, check.FalseEnd, check.ExcessRestart}
	}
	return func(violation check.Violation) bool {
		return strings.HasPrefix(violation.Relay, externalPrefix) || slices.Contains(skippedKinds, violation.Kind) && isWithinFaultWindow(schedule, violation) ||
			isExcused != nil && isExcused(violation)
	}
}
