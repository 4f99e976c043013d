package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/check"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// externalSessionFaultsLabel is the label of a mark for faults that an external relay does not outlast or route around: it closes a session
// after a short cut, and keeps using a link with heavy loss. Starts and restarts are then judged only externalFaultWindow after each fault.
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
// Each relay must show a name exactly if it has a publisher, and a subscription must reach one.
func (s *simulation) checkExternalConvergence() {
	for _, name := range s.schedule.Names {
		isLive := slices.ContainsFunc(s.relays, func(origin *relay) bool { return origin.latest.publishers[name] != nil })
		for _, r := range s.relays {
			if r.isExternal() {
				continue
			}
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

// isNearFault reports whether a link or relay has changed within externalFaultWindow before at, or a link then had a one-way cut or heavy loss.
func isNearFault(timeline *trace.Trace, at time.Duration) bool {
	isCutOneWay, isLossy := map[int]bool{}, map[int]bool{}
	for _, event := range timeline.Events {
		_, isFault := parseFault(timeline, &event)
		switch {
		case event.Time > at || !isFault && !event.Type.HasLink() && (!event.Type.HasRelay() || event.Type.HasName()):
		case event.Time >= at-externalFaultWindow:
			return true
		case event.Type == trace.Impair:
			isLossy[event.Link] = isDegradation(event)
		case event.Type.HasLink():
			isCutOneWay[event.Link] = event.Type == trace.Cut && event.OneWay
		}
	}
	return slices.Contains(slices.Concat(slices.Collect(maps.Values(isCutOneWay)), slices.Collect(maps.Values(isLossy))), true)
}

// limitToExternalPromises extends isExcused, which may be nil, by what docs/external-relays.md does not promise.
// The model of an external relay announces nothing to its own observer.
func limitToExternalPromises(timeline *trace.Trace, isExcused func(check.Violation) bool) func(check.Violation) bool {
	var skippedKinds []check.Kind
	if hasMark(timeline, externalSessionFaultsLabel) {
		skippedKinds = []check.Kind{check.Missing, check.FalseEnd, check.ExcessRestart}
	}
	return func(violation check.Violation) bool {
		return strings.HasPrefix(violation.Relay, externalPrefix) || slices.Contains(skippedKinds, violation.Kind) && isNearFault(timeline, violation.Time) ||
			isExcused != nil && isExcused(violation)
	}
}
