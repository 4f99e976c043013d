package scenario

import (
	"math"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

func (g *generator) findRelay(key, name string) (int, error) {
	relay, exists := g.relayByName[name]
	if !exists {
		return 0, g.newKeyError(key, "relay %q is not in the topology, whose first relay is %q", name, g.relays[0].Name)
	}
	return relay, nil
}

// selectRelays returns the relays that event applies to.
func (g *generator) selectRelays(event Event) ([]int, error) {
	if event.Relay != "" && event.Select == "" && event.Region == "" {
		relay, err := g.findRelay(g.key+".relay", event.Relay)
		return []int{relay}, err
	}
	var matches func(relay int) bool
	switch {
	case event.Relay != "":
		return nil, g.newKeyError(g.key+".relay", "conflicts with select and region")
	case event.Select == "all" || event.Select == "" && event.Region != "":
		matches = func(int) bool { return true }
	case event.Select == "gateways" || event.Select == "edges":
		gateways := g.listGateways()
		matches = func(relay int) bool { return slices.Contains(gateways, relay) == (event.Select == "gateways") }
	case event.Select == "busiest_gateway":
		busiest, gateways := -1, g.listGateways()
		for index, relay := range g.relays {
			isCandidate := (len(gateways) == 0 || slices.Contains(gateways, index)) && (event.Region == "" || relay.Region == event.Region)
			if isCandidate && (busiest < 0 || g.compareLinkCounts(index, busiest) > 0) {
				busiest = index
			}
		}
		matches = func(relay int) bool { return relay == busiest }
	case event.Select == "busiest_origin":
		publisherCounts := make([]int, len(g.relays))
		for _, live := range g.livePublishers {
			publisherCounts[live.relay]++
		}
		busiest := slices.Index(publisherCounts, slices.Max(publisherCounts))
		matches = func(relay int) bool { return relay == busiest }
	default:
		return nil, g.newKeyError(g.key+".select", "is %q, expected all, gateways, edges, busiest_gateway or busiest_origin, or the key relay or region", event.Select)
	}
	var relays []int
	for index, relay := range g.relays {
		if matches(index) && (event.Region == "" || relay.Region == event.Region) {
			relays = append(relays, index)
		}
	}
	return g.sampleTargets(event, relays)
}

// selectLinks returns events with A, B and Link set, one for each link that event applies to.
func (g *generator) selectLinks(event Event) ([]trace.Event, error) {
	if (event.A != "" || event.B != "") && event.Select == "" && event.Region == "" {
		a, err := g.findRelay(g.key+".a", event.A)
		if err != nil {
			return nil, err
		}
		b, err := g.findRelay(g.key+".b", event.B)
		if err != nil {
			return nil, err
		}
		link := slices.IndexFunc(g.links, func(link trace.Link) bool { return link.A == a && link.B == b || link.A == b && link.B == a })
		if link < 0 {
			return nil, g.newKeyError(g.key+".b", "no link joins %q and %q", event.A, event.B)
		}
		return []trace.Event{{A: a, B: b, Link: link}}, nil
	}
	if event.A != "" || event.B != "" || event.Select != "all" && event.Select != "wan" {
		return nil, g.newKeyError(g.key+".select", "is %q, expected all or wan, or else the keys a and b", event.Select)
	}
	var links []int
	for index, link := range g.links {
		touchesRegion := event.Region == "" || g.relays[link.A].Region == event.Region || g.relays[link.B].Region == event.Region
		if touchesRegion && (event.Select == "all" || g.crossesRegions(link.A, link.B)) {
			links = append(links, index)
		}
	}
	links, err := g.sampleTargets(event, links)
	var events []trace.Event
	for _, link := range links {
		events = append(events, trace.Event{A: g.links[link].A, B: g.links[link].B, Link: link})
	}
	return events, err
}

// sampleTargets applies the event's share (rounded up) or sample to the candidates.
func (g *generator) sampleTargets(event Event, candidates []int) ([]int, error) {
	count := len(candidates)
	if count == 0 {
		return nil, g.newKeyError(g.key, "select=%q region=%q matches nothing", event.Select, event.Region)
	}
	if event.Share != nil {
		count = int(math.Ceil(*event.Share*float64(count) - 1e-9))
	}
	if event.Sample != nil {
		count = min(count, *event.Sample)
	}
	if count < len(candidates) {
		shuffleElements(g.faultRandom, candidates)
	}
	return candidates[:count], nil
}
